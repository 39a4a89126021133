"""A store that is missing, old, damaged, full, slow or failing. No terminal gets a wrong byte."""
import contextlib
import time

import pytest
from harness import expect_reset, wait_until
from terminals import (connect_all, copy_store, exchange_all, start_faulty_gateway, survives,
                       wait_acknowledged)


@pytest.fixture
def serving(rig):
    rig.start_daemon(hold_seconds=25)
    capture = rig.capture()
    gateway = start_faulty_gateway(rig)
    wait_until(lambda: "serving" in gateway.output())
    return gateway, connect_all(rig, 6), capture


def replace_in_logs(rig, old, new):
    """In every log of both copies: just after a checkpoint, both have the same bytes."""
    logs = [log for log in rig.dir.glob("store/store-0/**/log-*") if old in log.read_bytes()]
    assert logs
    for log in logs:
        log.write_bytes(log.read_bytes().replace(old, new))


def send_marked(terminal, announce=lambda mark: None):
    """Sends most of a request, and returns once it is acknowledged, with bytes that it holds."""
    frame = terminal.frame(size=200)
    announce(frame[50:80])
    terminal.socket.sendall(frame[:-1])
    wait_acknowledged(terminal)
    return frame[50:80], frame[-1:]


def stall_behind_a_request(rig, terminal):
    """Returns a request that is written and cannot be synced. The batch that stalls may be an
    earlier one, such as the empty one that follows the last, and then it tries again."""
    logs = list(rig.dir.glob("store/store-0/log-*"))
    for _ in range(10):
        time.sleep(0.3)
        (rig.dir / "stalled").touch()
        frame = terminal.frame()
        terminal.socket.sendall(frame)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: any(frame in log.read_bytes() for log in logs), timeout=2)
            return frame
        (rig.dir / "stalled").unlink()
        terminal.receive_all()
    raise AssertionError("no request was written while syncs stalled")


def test_missing_store_resets_when_the_hold_ends(rig):
    rig.start_daemon(hold_seconds=2)
    gateway = rig.start_gateway()
    terminals = connect_all(rig, 4)
    gateway.kill()
    rig.start_gateway("--accept-loss", store="empty")
    for terminal in terminals:
        assert expect_reset(terminal.socket) == b""
    connect_all(rig, 2)


def test_store_that_turns_up_within_the_hold_is_still_good(rig, serving):
    gateway, terminals, _ = serving
    gateway.kill()
    rig.start_gateway("--accept-loss", store="unmounted").kill()
    rig.start_gateway()
    exchange_all(terminals)


def test_old_copy_resets_exactly_the_sessions_that_moved_on(rig, serving):
    gateway, terminals, _ = serving
    copy_store(rig, gateway, "old")
    exchange_all(terminals[:2])
    gateway.kill()
    rig.start_gateway("--accept-loss", store="old")
    assert [survives(terminal) for terminal in terminals] == [False] * 2 + [True] * 4


def test_acknowledged_tail_that_the_disk_lost_resets_its_session(rig, serving):
    gateway, terminals, _ = serving
    # A batch that a later one has sealed is no tail, and its loss gets the whole store refused.
    mark, _ = send_marked(terminals[0], (rig.dir / "last").write_bytes)
    gateway.kill()
    for log in rig.dir.glob("store/store-0/**/log-*"):  # Just after a checkpoint, both have it.
        log.write_bytes(log.read_bytes().partition(mark)[0])
    rig.start_gateway()
    assert expect_reset(terminals[0].socket) == b""
    exchange_all(terminals[1:])


def test_torn_batch_that_was_never_synced_costs_nothing(rig, serving):
    gateway, terminals, _ = serving
    frame = stall_behind_a_request(rig, terminals[0])
    gateway.kill()
    replace_in_logs(rig, frame, bytes(len(frame)))
    rig.start_gateway()
    exchange_all(terminals)


def test_flipped_bit_resets_its_session_alone(rig, serving):
    gateway, terminals, _ = serving
    mark, _ = send_marked(terminals[0])
    exchange_all(terminals[1:])
    gateway.kill()
    replace_in_logs(rig, mark, bytes([mark[0] ^ 1]) + mark[1:])
    gateway = rig.start_gateway()
    assert expect_reset(terminals[0].socket) == b""
    exchange_all(terminals[1:])
    wait_until(lambda: "the store is damaged" in gateway.output())


def test_unreadable_store_does_not_stop_the_others(rig):
    rig.start_daemon(hold_seconds=15)
    gateway = rig.start_gateway()
    wait_until(lambda: "serving" in gateway.output())
    terminals = connect_all(rig, 40, timeout=60)
    gateway.kill()
    for name in ("identity", "log-0", "log-1"):
        for file in (rig.dir / "store/store-1").rglob(name):
            file.write_bytes(b"\xff" * 5000)
    gateway = rig.start_gateway(workers=1)
    assert {survives(terminal) for terminal in terminals} == {True, False}
    wait_until(lambda: "damaged" in gateway.output())


@pytest.mark.parametrize("condition", ["full", "stalled", "failing"])
def test_nothing_is_acknowledged_or_lost_while_the_disk_is(rig, serving, condition):
    gateway, terminals, capture = serving
    (rig.dir / condition).touch()
    for terminal in terminals:
        terminal.send(size=64)
    if sign := {"failing": "worker 0 exited", "full": "the disk is full"}.get(condition):
        wait_until(lambda: sign in gateway.output(), sign)
    time.sleep(2)
    for terminal in terminals:
        capture.trace(terminal.socket).assert_no_ack_past(terminal.sent - 64)
    assert ("worker 0 exited" in gateway.output()) == (condition == "failing")
    assert ("the disk is full" in gateway.output()) == (condition == "full")
    (rig.dir / condition).unlink()
    exchange_all(terminals)
    for terminal in terminals:
        capture.trace(terminal.socket).assert_only_stalled()


def test_crash_on_a_full_disk_loses_nothing(rig, serving):
    gateway, terminals, _ = serving
    (rig.dir / "full").touch()
    for terminal in terminals:
        terminal.send()
    wait_until(lambda: "the disk is full" in gateway.output())
    gateway.kill()
    rig.start_gateway()
    exchange_all(terminals)


def test_slow_disk_with_a_crash(rig, serving):
    gateway, terminals, _ = serving
    (rig.dir / "slow").touch()
    exchange_all(terminals, size=500_000, reply=500_000)
    for terminal in terminals:
        terminal.send(size=50_000, reply=500_000)
    gateway.kill()
    start_faulty_gateway(rig)
    exchange_all(terminals)

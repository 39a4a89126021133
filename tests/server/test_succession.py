"""Two gateways on one directory: refusal, standby, takeover and the dry run."""
import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import wait_until
from terminals import connect_all, copy_store, exchange_all, start_faulty_gateway


@pytest.fixture
def serving(rig):
    rig.start_daemon()
    gateway = rig.start_gateway()
    wait_until(lambda: "serving" in gateway.output())
    return gateway, connect_all(rig, 10)


def start_standby(rig, **options):
    standby = rig.start_gateway("--standby", wait=False, **options)
    wait_until(lambda: "standing by" in standby.output())
    return standby


def snapshot(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def has_ended(thread):
    try:
        return (thread / "stat").read_text().rsplit(") ")[1][0] in "ZX"
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_second_gateway_is_refused(rig, serving):
    second = rig.start_gateway(wait=False)
    assert second.wait() == 1
    assert "another process is serving from this directory" in second.output()
    exchange_all(serving[1])


def test_gateway_on_a_copy_of_a_live_store_is_refused(rig, serving):
    copy_store(rig, serving[0], "copy")
    assert rig.start_gateway(store="copy", wait=False).wait() == 1
    exchange_all(serving[1])


def test_no_daemon_is_a_clear_error(rig):
    gateway = rig.start_gateway(wait=False)
    assert gateway.wait() == 1
    assert "daemon" in gateway.output()


@pytest.mark.parametrize("ending", ["terminate", "kill"])
def test_standby_takes_over(rig, serving, ending):
    old, terminals = serving
    standby = start_standby(rig, workers=3)
    exchange_all(terminals)
    assert len(standby.children()) == 2 and "taken over" not in standby.output()
    for terminal in terminals:
        terminal.send(reply=500_000)
    assert getattr(old, ending)() in (0, None)
    exchange_all(terminals + connect_all(rig, 5))


def test_standby_can_be_stopped_after_a_worker_has_died(rig, serving):
    old, terminals = serving
    standby = start_standby(rig)
    os.kill(old.children()[0], signal.SIGKILL)
    exchange_all(terminals)
    assert standby.terminate() == 0
    exchange_all(terminals)


@pytest.mark.parametrize("flag", ["--standby", "--take-over"])
@pytest.mark.parametrize("mistake", ["address", "socket"])
def test_successor_that_cannot_start_leaves_the_old_one_serving(rig, serving, flag, mistake):
    old, terminals = serving
    options = ({"address": "198.18.9.9"} if mistake == "address"
               else {"env": {"HOLDFAST_SOCKET": str(rig.dir / "nowhere")}})
    assert rig.start_gateway(flag, wait=False, **options).wait() == 1
    exchange_all(terminals)
    assert old.running()


def test_takeover_from_a_running_gateway(rig, serving):
    old, terminals = serving
    for terminal in terminals:
        terminal.send(reply=2_000_000)
    rig.start_gateway("--take-over")
    assert old.wait() == 1
    exchange_all(terminals)


def test_a_splice_that_fails_once_does_not_wait_for_all_the_others(rig):
    rig.start_daemon()
    old = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 10)
    old.kill()
    new = start_faulty_gateway(rig, no_routes=4)
    exchange_all(terminals)
    wait_until(lambda: "resumed" in new.output(), "the end of the first round")
    assert "resumed 10 sessions" in new.output()


@pytest.mark.parametrize("call,step", [(c, s) for c in ("pwritev", "fdatasync") for s in (2, 3)])
def test_frozen_predecessor_wakes_to_no_effect(rig, call, step):
    rig.start_daemon()
    first = rig.start_gateway(workers=1)
    capture = rig.capture()
    terminals = connect_all(rig, 5)
    first.terminate()
    for terminal in terminals:
        terminal.send()
    old = start_faulty_gateway(rig, call=call, step=step, signal=int(signal.SIGSTOP))
    wait_until(lambda: "(stopped)" in open(f"/proc/{old.pid}/status").read(), "the freeze")
    new = rig.start_gateway("--take-over", workers=1)
    exchange_all(terminals)
    exchange_all(connect_all(rig, 20))  # Some of these land in the frozen listener's queue.

    new.freeze()
    for terminal in terminals:
        terminal.send()
    before = snapshot(rig.dir / "store")
    old.thaw()
    assert old.wait() == 1
    assert snapshot(rig.dir / "store") == before
    for terminal in terminals:
        capture.trace(terminal.socket).assert_no_ack_past(terminal.sent - 64)

    new.kill()
    rig.start_gateway(workers=1)
    exchange_all(terminals)
    for terminal in terminals:
        capture.trace(terminal.socket).assert_only_stalled()


def dry_run(rig, **options):
    process = rig.start_gateway("--dry-run", wait=False, **options)
    assert process.wait() == 0
    return process.output()


def test_dry_run_counts_and_changes_nothing(rig, serving):
    gateway, terminals = serving
    assert "10 of 10 sessions in 2 stores" in dry_run(rig)
    exchange_all(terminals)
    threads = [each for pid in gateway.children() for each in Path(f"/proc/{pid}/task").iterdir()]
    gateway.kill()
    # As a worker's thread ends, the kernel writes its death notice to the lease.
    wait_until(lambda: all(map(has_ended, threads)), "the workers to end")
    before = snapshot(rig.dir / "store")
    assert "10 of 10 sessions" in dry_run(rig)
    assert snapshot(rig.dir / "store") == before
    rig.wait_status(live=0, held=10)
    rig.start_gateway()
    exchange_all(terminals)


def test_dry_run_counts_no_more_sessions_than_there_are_descriptors_for(rig):
    def few_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (134, 134))

    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    connect_all(rig, 80)
    assert "80 of 80 sessions" in dry_run(rig, workers=1)
    assert "70 of 80 sessions" in dry_run(rig, workers=1, preexec_fn=few_descriptors)
    gateway.kill()
    rig.start_gateway(workers=1, preexec_fn=few_descriptors, wait=False)
    rig.wait_status(live=70, held=10)


def test_dry_run_counts_sessions_that_are_busy(rig, serving):
    with ThreadPoolExecutor(1) as pool:
        reports = pool.submit(lambda: [dry_run(rig) for _ in range(10)])
        while not reports.done():
            exchange_all(serving[1])
    assert all("10 of 10 sessions" in report for report in reports.result())


@pytest.mark.parametrize("alive", [False, True])
def test_dry_run_sees_that_a_store_is_old(rig, serving, alive):
    gateway, terminals = serving
    copy_store(rig, gateway, "old")
    exchange_all(terminals[:3])
    if not alive:
        gateway.kill()
    assert rig.start_gateway("--dry-run", store="old", wait=False).wait() == 1
    (rig.dir / "old/accept-loss").touch()
    assert "7 of 10 sessions" in dry_run(rig, store="old")

"""Copies of a store, a damaged store and a moved service: who is served, reset and reported."""
import shutil
import socket
import struct
import sys
import time

import pytest
from harness import HOST, expect_reset, wait_until
from harness.network import PORT, endpoint
from harness.rig import program
from python_programs import HERE, PYTHON
from terminals import copy_store, wait_acknowledged
from testbed import Bed, Client


def wait_listening(rig, port=PORT):
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {port}"), "the listener")


def start(rig, store="store", *flags, address=HOST, port=PORT):
    process = rig.spawn(sys.executable, HERE / "ledger_steps.py", endpoint(address, port),
                        rig.dir / store, *flags, env=PYTHON)
    wait_listening(rig, port)
    return process


def served(rig, **where):
    """Returns a step's number once the store has had a durable batch."""
    return int(Client(rig.connect(**where)).ask("ping"))


def records_file(rig):
    return next(rig.socket_path.parent.glob("*.records"))


def lose_records_file(rig, daemon):
    daemon.kill()
    records_file(rig).unlink()
    for saved in rig.dir.glob("*/*.marks"):
        saved.unlink()
    return rig.start_daemon()


def leave_a_message(rig, client=None):
    client = client or Client(rig.connect())
    client.ask("hello")
    client.say("slow")
    wait_acknowledged(client)
    return client


def test_a_start_on_an_old_copy_costs_the_real_store_no_message(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    idle, early = Client(rig.connect()), Client(rig.connect())
    assert idle.ask("hello") and early.ask("hello")
    copy_store(rig, steps, "old")
    early.say("slow")
    wait_acknowledged(early)
    late = leave_a_message(rig)
    steps.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "twin")

    wrong = start(rig, "old")
    expect_reset(early.socket)
    expect_reset(late.socket)  # Long before its hold time, although this copy has never had it.
    keeps_open = Client(rig.connect())
    keeps_open.ask("hello")
    wrong.kill()
    assert "CLOSED" not in wrong.output() and "slow" not in wrong.output()

    real = start(rig)
    wait_until(lambda: real.output().count("CLOSED") == 2, "the closed steps")
    assert real.output().count("MESSAGE slow") == 2
    assert idle.ask("hello")
    expect_reset(keeps_open.socket)
    real.kill()

    twin = start(rig, "twin")
    served(rig)
    assert "MESSAGE slow" not in twin.output()


def test_the_real_store_may_be_restarted_after_going_back(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    copy_store(rig, steps, "old")
    client = leave_a_message(rig)
    steps.kill()
    serve_once(rig, "old")
    expect_reset(client.socket)
    serve_once(rig, "store", "stall")
    real = start(rig)
    wait_until(lambda: "MESSAGE slow" in real.output(), "the message")


def reset(client):
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.lines.close()
    client.socket.close()


def serve_once(rig, store, *flags):
    """Gives the output of a start that has had a durable batch."""
    steps = start(rig, store, *flags)
    served(rig)
    steps.kill()
    return steps.output()


@pytest.mark.parametrize("others", ["none", "an idle one"])
def test_a_session_that_ended_by_itself_survives_starts_on_old_copies(rig, others):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    idle = Client(rig.connect()) if others != "none" else None
    assert idle is None or idle.ask("hello")
    copy_store(rig, steps, "older")
    client = Client(rig.connect())
    client.ask("hello")
    copy_store(rig, steps, "old")
    client.say("slow")
    wait_acknowledged(client)
    steps.kill()
    reset(client)
    shutil.copytree(rig.dir / "store", rig.dir / "twin")
    for copy in ("old", "older"):
        assert "MESSAGE slow" not in serve_once(rig, copy)
    real = start(rig)
    wait_until(lambda: "MESSAGE slow" in real.output() and "CLOSED" in real.output(), "the steps")
    served(rig)
    real.kill()
    assert "MESSAGE slow" not in serve_once(rig, "twin")


@pytest.mark.parametrize("ends", ["under the old copy", "between its starts", "after it"])
def test_one_copy_closes_a_session_that_both_have(rig, ends):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    shared, idle = Client(rig.connect()), Client(rig.connect())
    assert shared.ask("hello") and idle.ask("hello")
    copy_store(rig, steps, "old")
    own = leave_a_message(rig)
    steps.kill()
    reset(own)

    def serve(store, closes):
        steps = start(rig, store)
        last = Client(rig.connect())  # It stays open, and so has no closed step.
        kept_open.append(last)
        last.ask("hello")
        if store == "old" and ends == "under the old copy":
            reset(shared)
        wait_until(lambda: steps.output().count("CLOSED") >= closes, "the closed steps")
        assert last.ask("hello") and last.ask("hello")
        steps.kill()
        assert steps.output().count("CLOSED") == closes
        return steps.output()

    kept_open = []
    serve("old", closes=int(ends == "under the old copy"))
    if ends != "under the old copy":
        reset(shared)
    if ends == "between its starts":
        serve("old", closes=1)
    assert "MESSAGE slow" in serve("store", closes=1 + (ends == "after it"))


@pytest.mark.parametrize("session", [
    "closed by the old copy", "only in the real store",
    pytest.param("older than the copy", marks=pytest.mark.xfail(
        reason="H3: with its record freed, nothing shows which copy closed it", strict=True))])
def test_going_back_after_an_ended_sessions_record_has_gone(rig, session):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    early = Client(rig.connect()) if session == "older than the copy" else None
    assert early is None or early.ask("hello")
    shared = Client(rig.connect())
    shared.ask("hello")
    copy_store(rig, steps, "old")
    own = leave_a_message(rig, early)
    steps.kill()
    reset(own)
    wrong = start(rig, "old")
    last = Client(rig.connect())
    last.ask("hello")
    reset(shared)
    wait_until(lambda: "CLOSED" in wrong.output(), "the closed step")
    last.ask("hello")
    wrong.kill()
    assert daemon.terminate() == 0
    records_file(rig).unlink()
    rig.start_daemon()
    real = start(rig)
    last = Client(rig.connect())
    assert last.ask("hello") and last.ask("hello")
    if session != "closed by the old copy":
        wait_until(lambda: "MESSAGE slow" in real.output(), "the message", 5 if early else 20)
    else:
        assert real.output().count("CLOSED") == real.output().count("MESSAGE slow")


def test_a_store_that_was_itself_restored_can_be_gone_back_to(rig):
    rig.start_daemon()
    steps = start(rig)
    served(rig)
    steps.kill()
    for copy in ("restored", "mistake"):
        shutil.copytree(rig.dir / "store", rig.dir / copy)
    serve_once(rig, "store")
    steps = start(rig, "restored", "stall")
    client = leave_a_message(rig)
    steps.kill()
    reset(client)
    serve_once(rig, "mistake")
    steps = start(rig, "restored")
    wait_until(lambda: "MESSAGE slow" in steps.output() and "CLOSED" in steps.output(), "the steps")


def test_a_damaged_base_does_not_make_the_store_stale(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    for _ in range(3):
        served(rig)
    steps.kill()
    reset(client)
    marks = struct.iter_unpack("2Q", records_file(rig).read_bytes()[128:4096])
    mark = next(value for _, value in marks if 2**50 < value < 2**60)
    flipped = 0
    for log in rig.dir.glob("store/**/log-*"):
        data = log.read_bytes()
        for base in range(mark - 200, mark + 1):
            flipped += data.count(struct.pack("<Q", base))
            data = data.replace(struct.pack("<Q", base), struct.pack("<Q", base ^ 1 << 40))
        log.write_bytes(data)
    assert flipped
    steps = start(rig)
    wait_until(lambda: "MESSAGE slow" in steps.output(), "the message")
    assert "old copy" not in steps.output()


def test_a_plain_start_does_not_hide_a_restore(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    served(rig)
    copy_store(rig, steps, "backup")
    served(rig)
    steps.kill()
    steps = start(rig, "backup", "plain")
    for _ in range(30):  # More batches than the real store has had.
        served(rig)
    steps.kill()
    assert "old copy" in serve_once(rig, "backup")


def test_the_mark_of_release_0_3_0_is_written_and_obeyed(rig):
    rig.start_daemon()
    serve_once(rig, "store")
    marks = list(struct.iter_unpack("2Q", records_file(rig).read_bytes()[128:4096]))
    (place,) = [i for i, (_, value) in enumerate(marks) if 0 < value < 1000]
    with records_file(rig).open("r+b") as file:  # As if that release had served another copy.
        file.seek(128 + 16 * place + 8)
        file.write(struct.pack("Q", 1000))
    assert "old copy" in serve_once(rig, "store")


@pytest.mark.parametrize("first", ["an older copy", "a new records file"])
def test_a_restore_is_detected_whatever_came_before(rig, first):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    copy_store(rig, steps, "older")
    client = Client(rig.connect())
    for _ in range(20):
        client.ask("hello")
    client.ask("put row")
    client.lines.close()
    client.socket.close()
    wait_until(lambda: "CLOSED" in steps.output(), "the closed step")
    idle = Client(rig.connect())
    idle.ask("hello")
    copy_store(rig, steps, "backup")  # Its one session stays idle, and cannot show it to be old.
    Client(rig.connect()).ask("put another")
    if first == "a new records file":
        lose_records_file(rig, daemon)
        wait_until(lambda: any(records_file(rig).read_bytes()[128:4096]), "the marks")
    steps.kill()
    if first == "an older copy":
        steps = start(rig, "older")
        served(rig)
        steps.kill()
    steps = start(rig, "backup")
    wait_until(lambda: "DUE" in steps.output(), "the due row")
    assert "DUE stale" in steps.output()


@pytest.mark.parametrize("store", ["store", "backup"])
def test_a_restore_is_detected_after_a_reboot(rig, store):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    copy_store(rig, steps, "backup")
    Client(rig.connect()).ask("put row")
    steps.kill()
    rig.cli("reset", "--service", "gateway")
    expect_reset(client.socket)
    assert daemon.terminate() == 0
    records_file(rig).unlink()
    rig.start_daemon()
    steps = start(rig, store)
    served(rig)
    if store == "store":
        wait_until(lambda: steps.output().count("CLOSED") >= 2, "the closed steps")
    assert ("MESSAGE slow" in steps.output()) == (store == "store")


def test_a_fork_with_more_batches_is_still_an_old_copy(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    copy_store(rig, steps, "fork")
    client = Client(rig.connect())
    for _ in range(100):
        client.ask("hello")
    client.ask("put row")
    steps.kill()
    steps = start(rig, "fork")
    served(rig)
    steps.kill()
    steps = start(rig)
    wait_until(lambda: "DUE" in steps.output(), "the due row")
    assert "DUE stale" in steps.output()


@pytest.mark.parametrize("marks", ["kept", "lost"])
def test_step_numbers_do_not_repeat_after_a_restore(rig, marks):
    daemon = rig.start_daemon()
    steps = start(rig)
    served(rig)
    copy_store(rig, steps, "backup")
    steps.kill()
    steps = start(rig)
    before = served(rig)
    assert before < 1_000_000  # A plain restart leaves only a small gap.
    steps.kill()
    if marks == "lost":
        lose_records_file(rig, daemon)
    start(rig, "backup")
    assert served(rig) > before + 1_000_000


def test_records_that_a_restore_loses_are_reported(rig):
    bed = Bed(rig)
    client = bed.client()
    client.say("record taken")
    wait_until(bed.records, "the first record")
    (rig.dir / "store.hold").touch()
    client.ask("record kept", "echo ok")
    for _ in range(3):
        client.ask("count")
    copy_store(rig, bed.process, "old")
    for number in range(10):
        client.ask(f"record lost {number}", "echo ok")
    bed.process.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "old").rename(rig.dir / "store")
    (rig.dir / "store.hold").unlink()
    bed.start()
    bed.client().say("record new")
    wait_until(lambda: "new" in bed.records(), "the new record")
    assert bed.records() == ["taken", "kept", *[""] * 10, "new"]


def test_a_plain_start_hides_no_record_that_a_restore_has_lost(rig):
    bed = Bed(rig)
    (rig.dir / "store.hold").touch()
    copy_store(rig, bed.process, "old")
    assert bed.client().ask(*["record lost"] * 5, "echo ok") == "ok"
    bed.process.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "old").rename(rig.dir / "store")
    bed.start(env={"FLAW": "plain"})
    assert bed.client().ask(*["record plain"] * 3, "echo ok") == "ok"
    bed.process.kill()
    (rig.dir / "store.hold").unlink()
    bed.start()
    bed.client().say("record new")
    wait_until(lambda: "new" in bed.records(), "the new record")
    assert bed.records().count("") == 5


def test_step_numbers_do_not_repeat_after_damage(rig):
    section = struct.pack("<IIQ", 256, 17, 0) + bytes(16)
    rig.start_daemon()
    steps = start(rig)
    before = max(served(rig) for _ in range(10))
    steps.kill()
    for log in rig.dir.glob("store/log-*"):  # The key of the row that reserves them.
        log.write_bytes(log.read_bytes().replace(section + b"n", section + b"o"))
    steps = start(rig)
    assert served(rig) > before
    assert "damaged" in steps.output()


def test_a_session_whose_only_image_is_damaged_is_reset_at_once(rig):
    bed = Bed(rig)
    victim, other = bed.client(), bed.client()
    victim.ask("pair no-other-has-this", "echo ok")
    other.ask("count")

    def only_in_its_image():
        logs = [log.read_bytes() for log in rig.dir.glob("store/store-0/log-*")]
        return [log.count(b"no-other-has-this") for log in logs] == [1, 1]

    wait_until(only_in_its_image, "a checkpoint")
    other.ask("count")
    bed.process.kill()
    for log in rig.dir.glob("store/store-0/log-*"):
        log.write_bytes(log.read_bytes().replace(b"no-other-has-this", b"no-other-has-that"))
    bed.start()
    assert expect_reset(victim.socket) == b""
    assert other.ask("count") == "3"
    wait_until(lambda: "resetting 1 sessions" in bed.process.output())


def test_sessions_end_after_the_service_has_moved_to_another_port(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    steps.kill()
    rig.cli("reset", "--service", "gateway")
    expect_reset(client.socket)
    rig.config_path.write_text(rig.config_path.read_text().replace(str(PORT), str(PORT + 1)))
    wait_until(lambda: rig.cli("reload", check=False).returncode == 0, "the reload")
    steps = start(rig, port=PORT + 1)
    wait_until(lambda: "CLOSED" in steps.output(), "the closed step")
    assert "MESSAGE slow" in steps.output()


def test_sessions_of_an_address_that_is_gone_end_after_a_hold_time(rig):
    daemon = rig.start_daemon(hold_seconds=2)
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    steps.kill()
    expect_reset(client.socket)
    lose_records_file(rig, daemon)
    rig.net.host.run("ip", "address", "flush", "to", f"{HOST}/32")
    steps = start(rig, address="0.0.0.0")
    wait_until(lambda: "CLOSED" in steps.output(), "the closed step")
    assert "MESSAGE slow" in steps.output()


def test_a_start_for_another_service_forgets_no_held_session(rig):
    rig.write_config()
    with rig.config_path.open("a") as config:
        config.write(f'\n[[service]]\nname = "other"\nport = {PORT + 1}\nuser = "root"\n'
                     'hold_seconds = 1\n')
    rig.start_daemon()
    steps = start(rig)
    client = Client(rig.connect())
    client.ask("hello")
    steps.kill()
    wrong = start(rig, port=PORT + 1)
    served(rig, port=PORT + 1)
    time.sleep(2)  # Twice the other service's hold time.
    served(rig, port=PORT + 1)
    wrong.kill()
    start(rig)
    assert client.ask("hello")


def test_a_record_is_offered_again_if_what_on_records_did_was_lost(rig):
    def echo(mode):
        return rig.spawn(program("holdfast-record-echo"), endpoint(HOST), rig.dir / "store", mode)

    rig.start_daemon()
    server = echo("hold")
    wait_listening(rig)
    client = Client(rig.connect())
    client.say("payment")
    wait_until(lambda: list(rig.dir.glob("store/records-*")), "a records file")
    client.say("second")
    wait_acknowledged(client)
    server.kill()
    assert echo("fail").wait() == 3
    echo("take")
    assert [client.hear(), client.hear()] == ["payment", "second"]


def test_inherited_steps_survive_a_second_mistake(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    idle = Client(rig.connect())
    idle.ask("hello")
    early = Client(rig.connect())
    early.ask("hello")
    copy_store(rig, steps, "old")
    leave_a_message(rig, early)
    steps.kill()
    for store in ("old", "store", "old"):
        serve_once(rig, store, "stall")
    real = start(rig)
    wait_until(lambda: "MESSAGE slow" in real.output(), "the message")

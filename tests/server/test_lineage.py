"""Copies of a store, a damaged store and a moved service: who is served, reset and reported."""
import shutil
import struct
import sys

import pytest
from harness import HOST, expect_reset, wait_until
from harness.network import PORT, endpoint
from harness.rig import program
from python_programs import HERE, PYTHON
from refusals import accept_loss, expect_refusal
from terminals import copy_store, wait_acknowledged
from testbed import Bed, Client


def wait_listening(rig, port=PORT):
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {port}"), "the listener")


def spawn(rig, store="store", *flags, address=HOST, port=PORT):
    return rig.spawn(sys.executable, HERE / "ledger_steps.py", endpoint(address, port),
                     rig.dir / store, *flags, env=PYTHON)


def start(rig, store="store", *flags, address=HOST, port=PORT):
    process = spawn(rig, store, *flags, address=address, port=port)
    wait_listening(rig, port)
    return process


def refused(rig, store, *flags, cause="an old copy", **where):
    return expect_refusal(rig.dir / store, cause, lambda: spawn(rig, store, *flags, **where))


def start_accepted(rig, store, *flags, cause="an old copy", **where):
    """The store must be refused at first."""
    refused(rig, store, *flags, cause=cause, **where)
    accept_loss(rig.dir / store)
    return start(rig, store, *flags, **where)


def stranger(rig, **where):
    """From another address, so that its input waits for no stalled step of the terminal's."""
    return Client(rig.connect(namespace=rig.net.router, **where))


def served(rig, **where):
    """Returns a step's number once the store has had a durable batch."""
    return int(stranger(rig, **where).ask("ping"))


def records_file(rig):
    return next(rig.socket_path.parent.glob("*.records"))


def head_of_records(rig):
    """The header and the marks, but for the four words that the daemon moves as time passes."""
    head = records_file(rig).read_bytes()[:4096]
    return head[:96] + head[128:]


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


def test_a_start_on_an_old_copy_costs_the_real_store_nothing(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    idle, early = Client(rig.connect()), Client(rig.connect())
    assert idle.ask("hello") and early.ask("hello")
    copy_store(rig, steps, "old")
    early.say("slow")
    wait_acknowledged(early)
    late = leave_a_message(rig, stranger(rig))
    steps.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "twin")
    marks = head_of_records(rig)

    assert f"touch {rig.dir}/old/accept-loss" in refused(rig, "old")
    assert head_of_records(rig) == marks

    real = start(rig)
    assert early.hear() and late.hear()
    assert all(each.ask("hello") for each in (idle, early, late))
    real.kill()
    assert real.output().count("MESSAGE slow") == 2 and "CLOSED" not in real.output()
    refused(rig, "twin")


def test_an_acceptance_is_final_and_serves_one_start(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    idle = Client(rig.connect())
    assert idle.ask("hello") and served(rig)
    copy_store(rig, steps, "old")
    client = leave_a_message(rig)
    steps.kill()
    steps = start_accepted(rig, "old")
    expect_reset(client.socket)  # Long before its hold time, although this copy has never had it.
    assert idle.ask("hello")
    steps.kill()
    assert not (rig.dir / "old/accept-loss").exists()
    refused(rig, "store")
    start(rig, "old")
    assert idle.ask("hello")


def stop_with_no_session(rig):
    steps = start(rig)
    steps.wait_for("READY")
    assert steps.terminate() == 0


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
    client.reset()
    shutil.copytree(rig.dir / "store", rig.dir / "twin")
    for copy in ("old", "older"):
        refused(rig, copy)
    real = start(rig)
    wait_until(lambda: "MESSAGE slow" in real.output() and "CLOSED" in real.output(), "the steps")
    served(rig)
    real.kill()
    refused(rig, "twin")


def test_a_start_on_an_old_copy_costs_nothing_although_the_records_then_go(rig):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    own, shared = Client(rig.connect()), Client(rig.connect())
    assert own.ask("hello") and shared.ask("hello")
    copy_store(rig, steps, "old")
    leave_a_message(rig, own)
    steps.kill()
    own.reset()
    refused(rig, "old")
    assert daemon.terminate() == 0
    records_file(rig).unlink()
    rig.start_daemon()
    real = start(rig)
    wait_until(lambda: real.output().count("CLOSED") == 2, "the closed steps")
    assert real.output().count("MESSAGE slow") == 1


def test_a_damaged_base_does_not_make_the_store_stale(rig):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    for _ in range(3):
        served(rig)
    steps.kill()
    client.reset()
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


def test_a_plain_start_without_the_daemon_does_not_hide_a_restore(rig):
    rig.start_daemon()
    stop_with_no_session(rig)
    shutil.copytree(rig.dir / "store", rig.dir / "later")
    serve_once(rig, "later")
    # No service has that port.
    steps = start_accepted(rig, "store", "plain", cause="no daemon answers", port=PORT + 1)
    for _ in range(30):  # More batches than the other copy has had.
        served(rig, port=PORT + 1)
    steps.kill()
    refused(rig, "store")


def test_the_mark_of_release_0_3_0_is_written_and_obeyed(rig):
    rig.start_daemon()
    serve_once(rig, "store")
    marks = list(struct.iter_unpack("2Q", records_file(rig).read_bytes()[128:4096]))
    (place,) = [i for i, (_, value) in enumerate(marks) if 0 < value < 1000]
    with records_file(rig).open("r+b") as file:  # As if that release had served another copy.
        file.seek(128 + 16 * place + 8)
        file.write(struct.pack("Q", 1000))
    refused(rig, "store")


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
        steps = start_accepted(rig, "older")
        served(rig)
        steps.kill()
    steps = start_accepted(rig, "backup")
    wait_until(lambda: "DUE" in steps.output(), "the due row")
    assert "DUE stale" in steps.output()


@pytest.mark.parametrize("store", ["store", "backup"])
def test_a_restore_is_detected_after_a_reboot(rig, store):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    copy_store(rig, steps, "backup")
    stranger(rig).ask("put row")
    steps.kill()
    rig.cli("reset", "--service", "gateway")
    expect_reset(client.socket)
    assert daemon.terminate() == 0
    records_file(rig).unlink()
    rig.start_daemon()
    steps = start(rig) if store == "store" else start_accepted(rig, store)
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
    steps = start_accepted(rig, "fork")
    served(rig)
    steps.kill()
    steps = start_accepted(rig, "store")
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
    start_accepted(rig, "backup")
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
    accept_loss(rig.dir / "store")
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
    accept_loss(rig.dir / "store")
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
    for log in rig.dir.glob("store/**/log-*"):  # The key of the row that reserves them.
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
    for log in rig.dir.glob("store/**/log-*"):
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

"""A session that fails the handler costs only itself, and a bad release costs none."""
import contextlib
import sys
import time
from pathlib import Path

import pytest
from harness import expect_reset, wait_until
from terminals import wait_acknowledged
from testbed import UPSTREAM, Bed, Client, listen_upstream

sys.path.append(str(Path(__file__).parents[1] / "engine"))
from blame_file import skip_time_for_rollback  # noqa: E402


def stored_clients(bed, count):
    clients = [bed.client() for _ in range(count)]
    assert [each.ask("count") for each in clients] == ["1"] * count
    return clients


def use_up_its_tries(bed, **options):
    """A request that is set aside gets another try at each restart, until its time is over."""
    for is_last in (False, False, False, False, True):
        assert "resetting" not in bed.process.wait_for(" minute")
        bed.process.kill()
        if is_last:
            skip_time_for_rollback(bed.rig.dir / "store")
        bed.spawn(**options)
    wait_until(lambda: "resetting" in bed.process.output(), "the verdict")


@pytest.mark.parametrize("poison", ["crash", "timer 300"])
def test_a_session_that_crashes_the_worker_is_found_although_each_life_greets_it(rig, poison):
    bed = Bed(rig)
    guilty, other = stored_clients(bed, 2)
    assert guilty.ask("tick-on-resume", "echo stored") == "stored"
    bed.process.kill()
    bed.start(env={"FLAW": "crashes on timers"})
    assert guilty.hear() == "tick"
    guilty.say(poison)
    use_up_its_tries(bed, env={"FLAW": "crashes on timers"})
    expect_reset(guilty.socket)
    assert other.ask("count") == "2"


def test_an_upstreams_messages_do_not_vouch_for_a_release_that_fails_every_terminal(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    far, clients = Client(listener.accept()[0]), stored_clients(bed, 10)
    assert far.ask("echo stored") == "stored"
    bed.process.kill()
    far.say(*["cancel"] * 200)
    for each in clients:
        each.say("count")
    bed.spawn(env={"FLAW": "terminals"})
    wait_until(lambda: "held for a rollback" in bed.process.output(), "the worker to give up")
    # Its successor keeps them too, and serves whoever it can.
    assert far.ask("echo alive") == "alive"
    bed.crash()
    assert [each.hear() for each in clients] == ["2"] * 10


def test_a_bad_release_with_few_requests_loses_neither_stored_nor_new_sessions(rig):
    bed = Bed(rig)
    stored, _ = stored_clients(bed, 2)
    bed.process.kill()
    bed.start(env={"FLAW": "on_input"})
    new = Client(rig.connect(namespace=rig.net.router))  # It would wait behind its own address.
    for each in (stored, new):
        each.say("count")
        wait_acknowledged(each)
    time.sleep(2.5)  # Longer than a probation's first round.
    bed.crash()
    assert (stored.hear(), new.hear()) == ("2", "1")


@pytest.mark.parametrize("how,line", [("throw", "tried again"), ("crash", "waits a minute")])
def test_a_due_row_that_always_fails_stops_no_session(rig, how, line):
    bed = Bed(rig)
    client, = stored_clients(bed, 1)
    client.say(f"row 0 {how}")
    wait_until(lambda: line in bed.process.output(), "the verdict")
    assert client.ask("count") == "2"


def test_a_reader_of_records_that_always_throws_stops_no_session(rig):
    bed = Bed(rig)
    client, = stored_clients(bed, 1)
    bed.process.kill()
    bed.start(env={"FLAW": "on_records"})
    workers = bed.process.children()
    client.say("record kept")
    wait_until(lambda: "a flaw of this release" in bed.process.output(), "the exception")
    assert client.ask("count") == "2"
    assert bed.process.children() == workers
    bed.crash()
    assert wait_until(bed.records) == ["kept"]


def test_a_session_that_is_reset_for_crashing_gets_on_resume_before_on_close(rig):
    bed = Bed(rig)
    guilty = bed.client()
    assert guilty.ask("tick-on-resume", "echo stored") == "stored"
    guilty.say("crash")
    use_up_its_tries(bed)
    expect_reset(guilty.socket)
    wait_until(lambda: "closed" in "".join(bed.records()), "on_close")
    assert bed.records()[0] == "it was resumed"


def test_a_row_waits_for_sessions_that_a_mistaken_start_cannot_resume(rig):
    bed = Bed(rig)
    client = bed.client()
    assert client.ask("row 2000 say", "echo set") == "set"
    bed.process.kill()
    time.sleep(2.5)  # The row is due by then.
    bed.spawn(env={"FLAW": "plain"})
    assert bed.process.wait() == 1 and "protected sessions" in bed.process.output()
    bed.start()
    assert client.hear() == "due"


def test_an_upstream_that_throws_after_a_restart_gets_nothing_more_and_is_dialled_again(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    far, (client,) = Client(listener.accept()[0]), stored_clients(bed, 1)
    assert far.ask("echo stored") == "stored"
    bed.crash()
    far.say("throw")
    wait_until(lambda: "aside" in bed.process.output(), "the exception")
    client.say("forward payment")
    assert Client(listener.accept()[0]).hear().endswith(" payment")
    assert expect_reset(far.socket) == b""


def test_a_record_that_keeps_crashing_its_reader_stops_no_session(rig):
    bed = Bed(rig)
    client, = stored_clients(bed, 1)
    bed.process.kill()
    bed.start(env={"FLAW": "crashes on records"})
    client.say("record poison")
    wait_until(lambda: "waits a minute" in bed.process.output(), "the verdict")
    assert client.ask("count") == "2"
    bed.crash()  # The mended release does not wait.
    wait_until(lambda: "poison" in bed.records(), "the record")


def open_under_a_bad_release(rig):
    bed = Bed(rig)
    stored = stored_clients(bed, 2)
    assert bed.process.terminate() == 0
    bed.start(env={"FLAW": "on_open"})
    with contextlib.suppress(ConnectionResetError):  # The reset may overtake connect().
        stored.append(bed.client())
    wait_until(lambda: "the handler threw" in bed.process.output(), "the exception")
    return bed, stored


@pytest.mark.xfail(reason="K40: a release whose on_open throws resets each new session",
                   strict=True)
def test_a_session_that_opens_under_a_bad_release_is_there_after_the_rollback(rig):
    bed, (_first, _second, new) = open_under_a_bad_release(rig)
    wait_until(lambda: rig.status()["resets"] or "aside" in bed.process.output(), "the verdict")
    bed.crash()
    assert new.ask("count") == "1"  # Only on_open can have given it a count.


def test_a_session_whose_on_open_fails_is_not_left_waiting(rig):
    bed, clients = open_under_a_bad_release(rig)
    assert "aside" not in bed.process.wait_for("resetting")
    rig.wait_status(live=2, held=0)
    for new in clients[2:]:
        assert expect_reset(new.socket) == b""
    assert [each.ask("count") for each in clients[:2]] == ["2"] * 2


def test_acknowledged_input_behind_an_exception_is_kept_if_there_is_no_on_close(rig):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env={"FLAW": "has no on_close"})
    at_once, waiting, other = stored_clients(bed, 3)
    at_once.say("throw", "record never acknowledged")
    expect_reset(at_once.socket)
    session = waiting.ask("id", "pause")
    waiting.say("throw", "record payment")
    wait_acknowledged(waiting)
    other.say(f"unpause {session}")
    expect_reset(waiting.socket)
    wait_until(lambda: other.ask(f"undelivered {session}/") == "1", "the row")
    assert other.ask("undelivered") == "1"

"""The server's own stalls are not taken for its peers' silence."""
import time

import pytest
from harness import wait_until
from terminals import wait_acknowledged
from testbed import Bed

DEADLINES = [("timer {}", "tick"), ("row {} say", "due")]


@pytest.mark.parametrize("disk", ["stalled", "full"])
@pytest.mark.parametrize("command,expiry", DEADLINES)
def test_a_deadline_that_passes_while_the_disk_stands_still_waits_for_input(rig, disk, command,
                                                                            expiry):
    bed = Bed(rig, faulty=True)
    waiter, speaker = bed.client(), bed.client()
    waiter_id = waiter.ask("id")
    assert waiter.ask(command.format(2000), "echo set") == "set"
    (rig.dir / disk).touch()
    speaker.say("echo question")
    time.sleep(2.5)
    (rig.dir / disk).unlink()
    assert speaker.hear() == "question"
    speaker.say(f"tell {waiter_id} answer")
    assert [waiter.hear(), waiter.hear()] == ["answer", expiry]


@pytest.mark.parametrize("command,expiry", DEADLINES)
def test_a_deadline_set_in_a_stall_counts_from_when_the_question_leaves(rig, command, expiry):
    bed = Bed(rig, faulty=True)
    waiter = bed.client()
    assert waiter.ask("count") == "1"
    (rig.dir / "stalled").touch()
    waiter.say(command.format(2000), "echo question")
    time.sleep(2.5)
    released = time.monotonic()
    (rig.dir / "stalled").unlink()
    assert [waiter.hear(), waiter.hear()] == ["question", expiry]
    assert time.monotonic() - released >= 2


def test_a_timer_waits_for_input_that_the_backlog_keeps_back(rig):
    bed, hold = Bed(rig), rig.dir / "store.hold"
    waiter, filler, clock = bed.client(), bed.client(), bed.client()
    hold.touch()
    assert waiter.ask("timer 3000", "echo set") == "set"
    assert clock.ask("timer 3200", "echo set") == "set"
    filler.say("record " + "x" * 800_000)
    wait_acknowledged(filler)
    filler.say("record " + "x" * 800_000)
    wait_until(lambda: "input waits" in bed.process.output(), "a full backlog")
    waiter.say("cancel", "echo first")
    assert clock.hear() == "tick"
    hold.unlink()
    assert waiter.hear() == "first"


def test_timers_run_although_every_sync_is_a_stall(rig):
    bed = Bed(rig, faulty=True)
    waiter, busy = bed.client(), bed.client()
    waiter.say("timer 1000")
    waiter.socket.setblocking(False)

    def has_ticked():
        (rig.dir / "stalled").touch()
        busy.say("cancel")
        time.sleep(0.4)
        (rig.dir / "stalled").unlink()
        return waiter.hear() == "tick"

    wait_until(has_ticked, "the timer")


@pytest.mark.parametrize("command,expiry", DEADLINES)
def test_a_deadline_keeps_what_a_stall_gave_it_across_a_restart(rig, command, expiry):
    bed = Bed(rig, faulty=True)
    waiter = bed.client()
    assert waiter.ask("count") == "1"
    (rig.dir / "stalled").touch()
    waiter.say(command.format(4000), "echo question")
    time.sleep(4)
    released = time.monotonic()
    (rig.dir / "stalled").unlink()
    assert waiter.hear() == "question"
    assert bed.process.terminate() == 0
    bed.start()
    assert waiter.hear() == expiry
    assert time.monotonic() - released >= 4

"""A message that ends the process costs only its connection, and a failure of all costs none."""
import signal

from harness import expect_reset, wait_until
from script_bed import (CRASHES_APPLICATION, Gate, ScriptBed, closed_step_of, undelivered,
                        wait_acknowledged)

PARKED = "keeps ending the process, and waits"


def restart_until(bed, condition, most):
    """Gives how many times it has ended."""
    for ends in range(most + 1):
        wait_until(lambda: condition() or not bed.process.running(), "an end or the goal")
        if condition():
            return ends
        bed.process = bed.spawn()
    raise AssertionError("the process keeps ending")


def test_a_message_that_ends_the_process_by_an_exception_costs_only_its_connection(rig):
    bed = ScriptBed(rig)
    guilty, other = bed.client(), bed.client()
    guilty.say("throw /nowhere")
    assert restart_until(bed, lambda: PARKED in bed.process.output(), 11) == 11
    for is_last in (False, True):
        bed.process.wait_for(PARKED)
        assert other.ask("echo served") == "served"
        assert bed.process.wait(20) == 0
        if is_last:
            bed.skip_time_for_rollback()
        bed.start()
    expect_reset(guilty.socket)
    assert closed_step_of(guilty, other).startswith(f"{CRASHES_APPLICATION}|")
    assert undelivered(guilty, other) == ["throw /nowhere"]


def test_exceptions_that_end_the_process_for_every_message_cost_no_connection(rig):
    bed, database = ScriptBed(rig, "threads=1"), rig.dir / "database"
    clients, late = [bed.client(), bed.client()], bed.client()
    for client in clients:
        client.say(f"throw {database};add booked")
    restart_until(bed, lambda: bed.process.output().count(PARKED) == 2, 22)
    database.touch()
    assert late.ask(f"throw {database}") == "ok"
    assert [client.hear() for client in clients] == ["ok;ok"] * 2
    assert late.ask("get booked") == "2"


def test_an_exception_that_nobody_catches_is_no_crash(rig):
    bed, database = ScriptBed(rig, "threads=1"), rig.dir / "database"
    client, late = bed.client(), bed.client()
    client.say(f"uncaught {database};add booked")
    assert bed.process.wait(20) == -signal.SIGABRT
    assert restart_until(bed, lambda: ", and waits" in bed.process.output(), 11) == 11
    assert PARKED in bed.process.output()
    database.touch()
    assert late.ask(f"uncaught {database}") == "ok"
    assert client.hear() == "ok;ok"


def test_a_step_is_not_convicted_by_the_deaths_that_others_cause_beside_it(rig):
    bed = ScriptBed(rig)
    innocent, killer, gate = bed.client(), bed.client(), Gate(bed)
    innocent.say(f"{gate};echo spared")
    for _ in range(9):
        gate.wait_reached()
        bed.crash()
    gate.wait_reached()
    killer.say("die 3")
    wait_acknowledged(killer)
    assert bed.process.running()
    gate.open()
    assert innocent.hear() == "ok;spared"
    for _ in range(3):
        assert bed.process.wait(20) == -signal.SIGKILL
        bed.process = bed.spawn()
    assert (killer.hear(), innocent.ask("echo still")) == ("ok", "still")

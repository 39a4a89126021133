"""A store that is sealed does nothing for its idle sessions ahead of the waiting ones."""
import shutil
import signal
import socket
import sys
import time
from pathlib import Path

import pytest
from early_bed import CROWD, kill_when_acknowledged, wait_for_input
from harness import wait_until
from harness.rig import program
from sealed_bed import SealedBed

sys.path.append(str(Path(__file__).parents[1] / "steps"))
from script_bed import Gate, ScriptBed  # noqa: E402

# The filter allows a session 5 s without its socket.
pytestmark = pytest.mark.races_a_clock


@pytest.fixture
def bed(rig):
    rig.start_daemon()
    return SealedBed(rig)


def test_only_those_that_speak_are_judged(rig, bed):
    terminal = bed.meet_outage()
    bed.answer(terminal)
    assert bed.verdicts() == 1
    bed.crowd[0].exchange()
    assert bed.verdicts() == 2
    # The seal passes on, although most sessions have had no verdict.
    bed.gateway.kill()
    rig.wait_status(live=0)
    bed.crowd[1].send()
    bed.answer(bed.crowd[1])
    assert bed.verdicts() <= 3
    bed.finish(terminal, *bed.crowd[:2])
    assert bed.verdicts() == CROWD + 1


@pytest.mark.parametrize("doubt", ["copy", "unfinished-start"])
def test_any_other_store_is_judged_in_full(rig, bed, doubt):
    terminal, store = bed.meet_outage(), rig.dir / "store"
    if doubt == "copy":
        shutil.copytree(store.rename(rig.dir / "original"), store)
    else:
        bed.start(call="call-33", step=0)  # At its first question about a session.
        assert bed.gateway.wait() == -signal.SIGKILL
    bed.answer(terminal)
    assert bed.verdicts() == CROWD + 1
    bed.finish(terminal)


def test_a_stored_session_that_has_never_spoken_is_not_taken_for_a_new_one(rig, bed):
    silent = [rig.terminal() for _ in range(20)]
    terminal = bed.meet_outage()  # Its exchange stores those too.
    unstored = rig.terminal()  # The daemon offers this one together with them.
    unstored.send()
    bed.answer(terminal)
    bed.halt.unlink()
    unstored.receive_all()
    bed.finish(*silent)


def test_stored_output_goes_on_though_its_peer_says_nothing(rig, bed):
    reader = rig.terminal()
    reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    reader.send(64, 4_000_000)
    reader.socket.recv(1, socket.MSG_PEEK)

    def busy_sockets():
        return sum(line.split()[2] != "0" for line in rig.net.host.run("ss", "-Htn").splitlines())

    wait_until(lambda: busy_sockets() == 1, "the crowd's last ACKs")
    bed.gateway.kill()
    rig.wait_status(live=0)
    bed.before = bed.states()
    bed.start()
    rig.wait_status(live=1)
    assert bed.verdicts() == 1
    bed.halt.unlink()
    reader.receive_all()


def halting_steps(rig):
    halt = rig.dir / "halt"
    return halt, ScriptBed(rig, spawn=lambda *rest: rig.spawn(
        program("steps-script-halting"), *rest, env={"HALTED_CLOCK": str(halt)}))


def test_a_step_reaches_a_sleeper_while_there_is_no_table(rig):
    halt, bed = halting_steps(rig)
    sender, sleeper, *others = [bed.client() for _ in range(CROWD)]
    before, after = Gate(bed, "before"), Gate(bed, "after")
    kill_when_acknowledged(rig, bed.process)
    sender.say(f"{before};send {sleeper.id} across;{after}")
    wait_for_input(rig, 1)
    halt.touch()
    bed.process = bed.spawn()
    before.wait_reached()
    bed.process.freeze()  # Or it would join the new table.
    rig.drop_state()
    bed.daemon.freeze()
    before.open()
    bed.process.thaw()
    after.wait_reached()
    bed.daemon.thaw()
    halt.unlink()
    after.open()
    assert sleeper.hear() == "across"
    assert others[0].ask("id") == others[0].id


def test_a_step_reaches_sleepers_and_their_requests_are_not_as_old_as_the_outage(rig):
    halt, bed = halting_steps(rig)
    waiting, late, *others = [bed.client() for _ in range(CROWD)]
    kill_when_acknowledged(rig, bed.process)
    waiting.say("age")
    time.sleep(1)  # The outage's least length.
    halt.touch()
    bed.process = bed.spawn()
    assert int(waiting.hear()) >= 1000
    asked_at = time.monotonic()
    age_ms = int(late.ask("age"))
    assert age_ms < 1000 * (time.monotonic() - asked_at) + 500  # However slow the host is.
    halt.unlink()
    for each in others:
        assert waiting.ask(f"send {each.id} across") == "1"
    assert {each.hear() for each in others} == {"across"}


def test_sleepers_outlast_a_lost_table(rig, bed):
    terminal = bed.meet_outage()
    bed.answer(terminal)
    rig.drop_state()
    bed.finish(terminal, *bed.crowd[:3])


def test_a_sleeper_whose_record_is_damaged_is_reset_alone(rig, bed):
    kill_when_acknowledged(rig, bed.gateway)
    bed.crowd[0].send()
    wait_for_input(rig, 1)
    bed.answer(bed.crowd[0])
    idle = next(number for number, (old, new) in enumerate(zip(bed.before, bed.states()))
                if old == new != bytes(16))
    with next(rig.socket_path.parent.glob("*.records")).open("r+b") as records:
        records.seek(4096 + 160 * idle)
        records.write(b"\xff" * 16)
    bed.halt.unlink()
    rig.wait_status(held=0, live=CROWD - 1)
    resets = 0
    for each in bed.crowd:
        try:
            each.exchange()
        except (ConnectionResetError, BrokenPipeError):
            resets += 1
    assert resets == 1

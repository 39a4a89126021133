"""A table loss forgets neither whose input waits nor since when."""
import time

import pytest
from harness import wait_until
from harness.rig import Rig
from test_connections import both_kinds, every_kind, send_reversal
from tills_and_book import Tills


@pytest.mark.parametrize("ending", ["none", "reset", "same_port"])
def test_a_reversal_waits_for_an_acknowledged_step(rig: Rig, ending: str) -> None:
    tills = Tills(rig, "steps")
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0, 4000), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    first.wait_for("holding")
    payer.wait_acknowledged()
    if ending != "none":
        payer.reset()
    if ending == "same_port":
        tills.call(0, 4000)
    early = send_reversal(tills)
    rig.wait_status(live=1 if ending == "reset" else 2)
    rig.drop_state()
    late = send_reversal(tills)
    hold.unlink()
    early.hear()
    late.hear()
    assert tills.verbs() == ["hold", "payment", "reversal", "reversal"]


@every_kind
@pytest.mark.parametrize("worker", ["dead", "frozen", "frozen_before_accepting"])
def test_input_that_no_worker_has_read_keeps_its_place_and_age(rig: Rig, kind: str,
                                                               worker: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    opened, payer = time.monotonic(), tills.call(0)
    payer.ask("hello")
    if worker == "dead":
        first.kill()
    else:
        first.freeze()
    if worker == "frozen_before_accepting":
        payer = tills.call(0)
        time.sleep(0.05)  # Its socket tells its age only to a tick of the kernel.
    payer.say("payment")
    early = send_reversal(tills)
    rig.drop_state()
    late = send_reversal(tills)
    if worker == "dead":
        tills.start(0)
    else:
        first.thaw()
    early.hear()
    late.hear()
    assert tills.verbs() == ["hello", "payment", "reversal", "reversal"]
    assert 900 <= int(tills.wait_for("payment")[1]) <= 1000 * (time.monotonic() - opened) + 25


def test_a_reset_connection_that_owes_nothing_holds_nobody_back(rig: Rig) -> None:
    tills = Tills(rig, "steps", hold_seconds=600)
    tills.start(0)
    tills.start(1)
    (gone := tills.call(0)).ask("hello")
    gone.reset()
    rig.wait_status(live=0)
    rig.drop_state()
    assert tills.call(1).ask("later")[0] == "later"


@pytest.mark.xfail(raises=ConnectionError, reason="BX6: a race at the thaw can reset the session")
@both_kinds
def test_a_socket_that_times_out_before_its_adoption_is_resumed(rig: Rig, kind: str) -> None:
    rig.env["KEEP_ALIVE"] = "1"
    tills = Tills(rig, kind)
    till, caller = tills.start(), tills.call()
    caller.ask("hello")
    till.freeze()
    rig.drop_state()
    wait_until(lambda: not rig.net.host.run("ss", "-Htn", "state", "established"), "the time-out")
    till.thaw()
    assert caller.ask("payment")[0] == "payment"

"""Cases in which a later connection's input still overtakes input that was waiting."""
import select

import pytest
from harness.rig import Rig
from tills_and_book import Tills


@pytest.mark.xfail(reason="AA2: only the table knows whose input waits", strict=False,
                   raises=pytest.fail.Exception)
def test_a_reversal_waits_for_its_payment_although_the_table_is_lost(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    first.wait_for("holding")
    payer.wait_acknowledged()
    rig.drop_state()
    rig.wait_status(live=1)
    reverser = tills.call(1)
    reverser.say("reversal")
    select.select([reverser.socket], [], [], 3)
    hold.unlink()
    reverser.hear()
    tills.wait_for("payment")
    if tills.verbs() != ["hold", "payment", "reversal"]:
        pytest.fail("the reversal came first")

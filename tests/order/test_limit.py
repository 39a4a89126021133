"""A wait for earlier input ends unfinished only at the service's limit, and never in silence."""
import pytest
from harness import wait_until
from harness.rig import Rig
from test_connections import send_reversal
from tills_and_book import Tills


def test_a_reversal_waits_for_a_payment_behind_a_long_reply(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    tills.start(0)
    tills.start(1)
    payer = tills.call(0)
    payer.say("download", "payment")
    tills.wait_for("download")
    reverser = send_reversal(tills)
    payer.socket.makefile("rb").readline()
    reverser.hear()
    assert tills.verbs() == ["download", "payment", "reversal"]


@pytest.mark.parametrize("worker", [0, 1], ids=["same_worker", "other_worker"])
@pytest.mark.parametrize("crashes", [False, True], ids=["no_fault", "crashes"])
def test_both_are_marked_at_the_limit(rig: Rig, worker: int, crashes: bool) -> None:
    rig.env["ORDER_LIMIT_MS"] = "300"
    tills = Tills(rig, "steps")
    workers = [tills.start(0), tills.start(1)]
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    payer.wait_acknowledged()
    reverser = tills.call(worker)
    assert reverser.ask("hello")[0] == "hello+ahead"
    if crashes:
        for each in workers:
            each.kill()
        tills.start(0)
        tills.start(1)
    assert reverser.ask("reversal")[0] == "reversal+ahead"
    hold.unlink()
    payer.hear()
    assert payer.hear()[0] == "payment+late"
    assert payer.ask("next")[0] == "next"
    wait_until(lambda: reverser.ask("later")[0] == "later", "the end of the marks")

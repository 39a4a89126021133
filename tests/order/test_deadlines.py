"""A time-out never overtakes an answer that came in time."""
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.rig import Rig
from tills_and_book import Tills

# Longer than the wait for a terminal that is held up. tests/engine/waits_test.cpp goes further.
LONG_STALL = 7.5


@pytest.mark.parametrize("where", ["in_a_step", "behind_a_shut_window", "in_the_store"])
def test_a_row_outwaits_any_stall_of_an_upstreams_steps(rig: Rig, where: str) -> None:
    tills = Tills(rig, "steps")
    (till, issuer), hold = tills.start_with_issuer(), tills.make_hold()
    filling = ["other " + "x" * 1000] * (3000 if where == "behind_a_shut_window" else 0)
    with ThreadPoolExecutor() as pool:
        pool.submit(issuer.say, f"hold {hold}", *filling, "answer")
        till.wait_for("holding")
        tills.call().ask("row 500")
        if where == "in_the_store":
            issuer.wait_acknowledged()
            till.kill()
            tills.start()
        time.sleep(LONG_STALL)
        hold.unlink()
    tills.wait_for("answer")
    assert not any(verb.startswith("timed-out") for verb in tills.verbs())
    tills.call().ask("row 10")
    tills.wait_for("timed-out")


def test_it_waits_until_the_limit_for_another_terminals_step(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "5000"
    tills = Tills(rig, "steps")
    till, slow, payer = tills.start(), tills.call(), tills.call()
    payer.ask("hello")
    slow.say(f"hold {tills.make_hold()}")
    till.wait_for("holding")
    put = time.monotonic()
    payer.ask("row 10")
    tills.wait_for("timed-out+ahead")
    assert time.monotonic() - put >= 5 and "hold" not in tills.verbs()


def test_paused_input_holds_back_a_row_but_not_its_own_timer(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    _, issuer = tills.start_with_issuer()
    issuer.say("row 200", "timer 400", "pause", "other")
    tills.wait_for("tick+ahead")
    assert tills.call().ask("unpause")[0] == "unpause"
    tills.wait_for("timed-out")
    assert tills.verbs()[3:] == ["tick+ahead", "unpause", "other+late", "timed-out"]


@pytest.mark.parametrize("kind", ["handler", "steps"])
def test_half_an_answer_holds_nothing_back(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    _, issuer = tills.start_with_issuer()
    issuer.socket.sendall(b"row 200\nansw")
    tills.wait_for("timed-out")

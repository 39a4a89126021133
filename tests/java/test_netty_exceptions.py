"""An exception undoes its step, wherever it is thrown. Tasks.java has most of the commands."""
import pytest
from harness import expect_reset

from tills import Tills, expect, send

threads = pytest.mark.parametrize("variant", ["inline", "group"])


@threads
@pytest.mark.parametrize("lines", [
    ["listener nonsense", "unencodable", "add,unencodable", "submit"],
    ["later nonsense", "failed nonsense", "await inline", "await books", "await no-source",
     "await never", "forget books", "forget sound"]], ids=["netty", "futures"])
def test_an_exception_that_nobody_takes_undoes_its_step(rig, variant, lines):
    site = Tills(rig, variant)
    peer = site.connect()
    for line in lines:
        culprit = site.connect()
        send(culprit, f"count,all undone,{line}")
        assert expect_reset(culprit) == b"", line
        send(peer, "own-rows")
        expect(peer, "rows 0")


@threads
def test_a_handler_that_takes_an_exception_commits_nothing_of_the_call_that_threw(rig, variant):
    """The codec before it has still counted the message."""
    peer = Tills(rig, variant, "apologizes", "remembers", "numbering").connect()
    send(peer, "count,remember,say approved,nonsense", "remember,rows")
    expect(peer, "1/1 sorry", "2/2 remembered 1", "3/2 rows 0")


@threads
def test_nor_does_a_listener_that_takes_the_exception_of_a_submitted_task(rig, variant):
    peer = Tills(rig, variant).connect()
    for how in ["listen", "wait"] if variant == "group" else ["listen"]:
        send(peer, f"submit {how}", "rows")
        expect(peer, "declined", "rows 0")


@threads
def test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step(rig, variant):
    peer = Tills(rig, variant).connect()
    for kind, outcome in [("sound", "approved"), ("recovers", "declined"),
                          ("no-source", "IOException"), ("books", "IllegalStateException"),
                          ("never", "TimeoutException"), ("stand-in", "stand-in")]:
        send(peer, f"answer {kind}", "rows")
        expect(peer, outcome, "rows 0")

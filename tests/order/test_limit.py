"""A wait for earlier input ends unfinished only at the service's limit, and never in silence."""
import json
import socket
import time

import pytest
from harness import HOST, PORT, TERMINAL, wait_until
from harness.network import endpoint
from harness.rig import Rig, program
from test_backlogs import mend, wait_for_retransmission
from test_connections import send_reversal
from tills_and_book import Caller, Tills

NEIGHBOUR = "198.18.0.9"


def test_a_reversal_waits_for_a_payment_behind_a_long_reply(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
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


def lose_all_from(rig: Rig, caller: Caller) -> None:
    port = caller.socket.getsockname()[1]
    rig.net.router.run("nft", "add table inet loss; add chain inet loss data "
                       "{ type filter hook forward priority 0; }; "
                       f"add rule inet loss data tcp sport {port} drop")


def test_both_are_marked_if_the_earlier_peer_cannot_be_heard(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    first, _ = tills.start(0), tills.start(1)
    payer = tills.call(0)
    payer.ask("hello")
    first.freeze()
    payer.say("heartbeat")
    wait_for_retransmission(payer)
    lose_all_from(rig, payer)
    payer.say("payment")
    reverser = send_reversal(tills)
    first.thaw()
    assert reverser.hear()[0] == "reversal+ahead"
    mend(rig)
    payer.socket.settimeout(120)
    assert [payer.hear()[0], payer.hear()[0]] == ["heartbeat", "payment+late"]
    wait_until(lambda: reverser.ask("later")[0] == "later", "the end of the marks", 60)


def test_a_time_out_is_marked_if_the_upstream_cannot_be_heard(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    till, issuer = tills.start_with_issuer()
    issuer.ask("hello")
    till.freeze()
    issuer.say("row 1")
    wait_for_retransmission(issuer)
    lose_all_from(rig, issuer)
    issuer.say("answer")
    till.thaw()
    tills.wait_for("timed-out+ahead")
    mend(rig)
    wait_until(lambda: "answer+late" in tills.verbs(), "the answer", 120)


def test_the_operator_sees_an_address_that_is_held_back(rig: Rig) -> None:
    def story() -> list[str]:
        events = json.loads(rig.cli("why", TERMINAL, "--json").stdout)["events"]
        return [each["kind"] for each in events]

    tills = Tills(rig, "handler")
    tills.start(0)
    operator = tills.call(0)
    operator.ask("hello")
    tills.call(0).say("pause", "payment")
    tills.wait_for("pause")
    reverser = send_reversal(tills, 0)
    wait_until(lambda: "held_back" in story(), "the event")
    assert rig.status()["health"]["held_back_address"] == TERMINAL
    assert f"a new connection from {TERMINAL} has waited" in rig.cli("status").stdout
    operator.say("unpause")
    reverser.hear()
    wait_until(lambda: rig.status()["health"]["held_back_address"] is None, "the end of the wait")


def start_with_96_places(rig: Rig) -> Tills:
    """A paused payment waits there."""
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    till = rig.spawn("prlimit", "--nofile=160", program("order-till"), "handler", endpoint(HOST),
                     rig.dir / "store", tills.book)
    till.wait_for("ready")
    wait_until(lambda: f"pid={till.pid}," in rig.net.host.run("ss", "-Hltnp"), "the listener")
    tills.call().say("pause", "payment")
    tills.wait_for("pause")
    rig.net.terminal.ip(f"addr add {NEIGHBOUR}/24 dev eth0")
    return tills


def greet_as_neighbour(rig: Rig) -> Caller:
    connection = rig.cleanup.enter_context(rig.net.terminal.open_socket(socket.AF_INET))
    connection.settimeout(20)
    connection.bind((NEIGHBOUR, 0))
    connection.connect((HOST, PORT))
    (caller := Caller(connection)).ask("hello")
    return caller


def reversals(tills: Tills) -> int:
    return sum(each.startswith("reversal") for each in tills.verbs())


def test_those_that_have_been_served_do_not_count_as_waiting(rig: Rig) -> None:
    tills = start_with_96_places(rig)
    for _ in range(86):
        greet_as_neighbour(rig)
    tills.call().say("reversal")
    for _ in range(20):
        greet_as_neighbour(rig).socket.close()
    time.sleep(6)  # Those that fill a worker go ahead after 5 s.
    greet_as_neighbour(rig)
    assert reversals(tills) == 0


def test_nor_do_their_turns_count_as_progress(rig: Rig) -> None:
    tills = start_with_96_places(rig)
    for _ in range(44):
        tills.call().say("reversal")
        greet_as_neighbour(rig)
    wait_until(lambda: reversals(tills) >= 20, "most of them, and not one in each 5 s", 60)


def test_connections_that_wait_do_not_fill_their_worker(rig: Rig) -> None:
    tills = start_with_96_places(rig)
    for _ in range(90):
        caller = tills.call()
        caller.say("reversal")
        caller.socket.close()
    wait_until(lambda: tills.verbs()[1:], "the first of them", 60)
    assert tills.verbs()[1] in ("reversal+ahead", "reversal+ahead+late")


def test_the_mark_outlasts_the_limit(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "300"
    tills = Tills(rig, "steps")
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    payer.wait_acknowledged()
    assert tills.call(1).ask("reversal")[0] == "reversal+ahead"
    first.kill()
    hold.unlink()
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills.start(0)
    payer.hear()
    assert payer.hear()[0] == "payment+late"


@pytest.mark.parametrize("ending", ["none", "reset"])
def test_a_paused_stream_holds_its_address_only_until_the_limit(rig: Rig, ending: str) -> None:
    rig.env["ORDER_LIMIT_MS"] = "300"
    tills = Tills(rig, "streams")
    tills.start(0)
    second = tills.start(1)
    (operator := tills.call(0)).ask("hello")
    payer = tills.call(0)
    payer.say("pause", "payment")
    payer.hear()
    if ending == "reset":
        payer.reset()
    reverser = tills.call(1)
    assert reverser.ask("hello")[0] == "hello+ahead"
    second.kill()
    tills.start(1)
    assert reverser.ask("reversal")[0] == "reversal+ahead"
    operator.ask("unpause")
    operator.ask("next")
    tills.wait_for("payment+late")
    wait_until(lambda: reverser.ask("later")[0] == "later", "the end of the marks")


def test_nothing_waits_for_input_that_came_just_after_it_opened(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    tills.start(0)
    operator = tills.call(0)
    operator.ask("hello")
    for _ in range(20):
        earlier = tills.call(0)
        earlier.ask("pause")
        later = tills.call(0)
        earlier.say("payment")  # Usually in the millisecond of that opening.
        assert later.ask("other")[0] == "other"
        operator.ask("unpause")
        earlier.hear()

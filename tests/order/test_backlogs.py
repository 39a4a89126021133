"""Nothing overtakes input that Holdfast has kept in its sender's own buffer."""
import select
import socket
import struct
import time

import pytest
from harness import ScriptedPeer, wait_until
from harness.rig import Rig
from test_connections import both_kinds, every_kind, send_reversal
from tills_and_book import QUIET_SECONDS, Caller, Tills

# Longer than a deadline of half a second, and than the second that an absence adds to it.
OVERDUE_SECONDS = 2
SO_SNDBUFFORCE = 32


def cut_off(rig: Rig, caller: Caller, match: str = "") -> None:
    port = caller.socket.getsockname()[1]
    rig.net.router.run("nft", "add table inet loss; add chain inet loss data "
                       "{ type filter hook forward priority 0; }; "
                       f"add rule inet loss data tcp sport {port} {match} drop")


def cut_off_data(rig: Rig, caller: Caller) -> None:
    """The path loses that caller's data, and still carries its empty segments."""
    cut_off(rig, caller, "tcp flags & psh != 0")


def mend(rig: Rig) -> None:
    rig.net.router.run("nft", "delete table inet loss")


def resize(rig: Rig) -> None:
    rig.config_path.write_text(rig.config_path.read_text().replace("max_sessions = ",
                                                                   "max_sessions = 1"))
    rig.cli("reload")


def assert_row_waits_for_answer(tills: Tills, since: float, skipped: int) -> None:
    """It waits 5 s for a terminal, which a slow machine can outlast. Both are then marked."""
    def entries() -> list[str]:
        found = [each for each in tills.verbs()[skipped:] if each.startswith(("answer", "timed"))]
        assert not found or found[0].startswith("answer") or time.monotonic() - since >= 5
        return found if any(each.startswith("answer") for each in found) else []

    assert wait_until(entries, "the answer", 60) in (["answer"], ["timed-out+ahead", "answer+late"])


def wait_for_retransmission(caller: Caller) -> None:
    # This is tcpi_total_retrans.
    wait_until(lambda: any(caller.socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 104)[100:]),
               "a retransmission")


def empty_segments_sent(caller: Caller) -> int:
    info = caller.socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 160)
    segs_out, data_segs_out = struct.unpack_from("I16xI", info, 136)
    return int(segs_out - data_segs_out)


@every_kind
@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_reversal_waits_for_a_payment_behind_a_heartbeat(rig: Rig, kind: str, fault: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    payer = tills.call(0)
    payer.ask("hello")
    getattr(first, fault)()
    payer.say("heartbeat")
    wait_for_retransmission(payer)
    cut_off_data(rig, payer)
    payer.say("payment")
    reverser = send_reversal(tills)
    if fault == "kill":
        tills.start(0)
    else:
        first.thaw()
    assert payer.hear()[0] == "heartbeat"
    send_reversal(tills)
    mend(rig)
    reverser.hear()
    assert tills.verbs()[:4] == ["hello", "heartbeat", "payment", "reversal"]


@every_kind
def test_and_so_it_does_if_that_connection_opened_in_the_outage(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    tills.call(0).ask("hello")
    first.kill()
    payer = tills.call(0)
    payer.say("heartbeat")
    wait_for_retransmission(payer)
    cut_off_data(rig, payer)
    payer.say("payment")
    reverser = send_reversal(tills)
    tills.start(0)
    assert payer.hear()[0] == "heartbeat"
    send_reversal(tills)
    mend(rig)
    reverser.hear()
    assert tills.verbs()[:4] == ["hello", "heartbeat", "payment", "reversal"]


def test_a_reversal_waits_for_a_payment_that_a_move_may_have_dropped(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    tills.start(0)
    payer = tills.call(0)
    payer.ask("hello")
    cut_off_data(rig, payer)
    payer.say("payment")
    resize(rig)
    reverser = send_reversal(tills, 0)
    mend(rig)
    reverser.socket.settimeout(60)
    reverser.hear()
    assert tills.verbs() == ["hello", "payment", "reversal"]


@every_kind
def test_it_goes_on_waiting_while_its_worker_has_yet_to_join_a_new_table(rig: Rig,
                                                                         kind: str) -> None:
    tills = Tills(rig, kind)
    till, payer = tills.start(), tills.call()
    payer.ask("hello")
    till.kill()
    payer.say("heartbeat")
    wait_for_retransmission(payer)
    time.sleep(0.25)  # The first retransmission can come before the ACK counts as late.
    cut_off_data(rig, payer)
    payer.say("payment")
    till = tills.start()
    assert payer.hear()[0] == "heartbeat"
    reverser = send_reversal(tills, 0)
    till.freeze()
    rig.drop_state()
    tills.daemon.freeze()
    till.thaw()
    select.select([reverser.socket], [], [], QUIET_SECONDS)
    tills.daemon.thaw()
    mend(rig)
    reverser.socket.settimeout(60)
    reverser.hear()
    assert tills.verbs() == ["hello", "heartbeat", "payment", "reversal"]


def test_a_payment_that_had_to_be_sent_again_is_as_old_as_its_peer_has_shown(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    tills.start(0)
    payer = tills.call(0)
    payer.ask("hello")
    cut_off_data(rig, payer)
    sent = time.monotonic()
    payer.say("payment")
    resize(rig)
    before = empty_segments_sent(payer)
    reverser = send_reversal(tills, 0)
    wait_until(lambda: empty_segments_sent(payer) > before + 1, "the answers to two probes")
    shown = time.monotonic()
    time.sleep(1)
    lost_for = time.monotonic() - shown
    mend(rig)
    payer.socket.settimeout(60)
    age = int(payer.hear()[1]) / 1000
    assert lost_for <= age <= time.monotonic() - sent
    reverser.hear()
    sent = time.monotonic()
    assert int(payer.ask("next")[1]) / 1000 <= time.monotonic() - sent + 0.025


def test_a_reversal_waits_for_a_payment_on_a_connection_without_an_entry(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    first, _ = tills.start(0), tills.start(1)
    first.freeze()
    payer = tills.call(0)
    rig.drop_state()
    time.sleep(1)  # The daemon lists such connections meanwhile.
    payer.say("payment")
    reverser = send_reversal(tills)
    first.thaw()
    reverser.hear()
    assert tills.verbs() == ["payment", "reversal"]


@both_kinds
def test_a_row_waits_for_an_answer_behind_a_late_ack(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    till, issuer = tills.start_with_issuer()
    issuer.ask("hello")
    till.freeze()
    issuer.say("row 500")
    wait_for_retransmission(issuer)
    cut_off_data(rig, issuer)
    issuer.say("answer")
    till.thaw()
    issuer.hear()
    time.sleep(OVERDUE_SECONDS)
    mend(rig)
    tills.wait_for("answer")
    assert "timed-out" not in tills.verbs()
    issuer.say("row 10")
    tills.wait_for("timed-out")


@both_kinds
@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_row_waits_for_a_terminals_answer_too(rig: Rig, kind: str, fault: str) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, kind)
    till, caller = tills.start(), tills.call()
    caller.ask("hello")
    getattr(till, fault)()
    caller.say("row 500")
    wait_for_retransmission(caller)
    cut_off_data(rig, caller)
    caller.say("answer")
    time.sleep(0.5)  # A shorter freeze is no stall.
    back_at = time.monotonic()
    if fault == "kill":
        tills.start()
    else:
        till.thaw()
    caller.hear()
    time.sleep(OVERDUE_SECONDS)
    mend(rig)
    assert_row_waits_for_answer(tills, back_at, 0)
    before = len(tills.verbs())
    caller.say("row 10")
    wait_until(lambda: any(each.startswith("timed-out") for each in tills.verbs()[before:]),
               "the next row")


def test_a_timer_waits_for_its_terminals_answer_behind_a_late_ack(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    till, caller = tills.start(), tills.call()
    caller.ask("hello")
    till.freeze()
    caller.say("timer 500")
    wait_for_retransmission(caller)
    cut_off_data(rig, caller)
    caller.say("answer")
    time.sleep(0.25)  # The first retransmission can come before the ACK counts as late.
    till.thaw()
    caller.hear()
    time.sleep(OVERDUE_SECONDS)
    mend(rig)
    tills.wait_for("tick")
    assert tills.verbs() == ["hello", "timer", "answer", "tick"]


@pytest.mark.parametrize("flags", [0, socket.MSG_EOR], ids=["merged", "apart"])
def test_a_row_is_marked_if_it_passes_a_writer_that_we_have_blocked(rig: Rig, flags: int) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    till, issuer = tills.start_with_issuer()
    issuer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32_768)
    till.freeze()
    issuer.say("row 1")
    wait_for_retransmission(issuer)
    issuer.socket.setblocking(False)
    with pytest.raises(BlockingIOError):
        while True:
            issuer.socket.send(b"other " + b"x" * 1000 + b"\n", flags)
    issuer.socket.settimeout(20)
    time.sleep(0.25)  # The first retransmission can come before the ACK counts as late.
    till.thaw()
    wait_until(lambda: any(each.startswith("timed-out") for each in tills.verbs()), "the row")
    assert "timed-out+ahead" in tills.verbs()
    issuer.say("", "answer")
    tills.wait_for("answer+late")


def test_a_row_waits_for_a_terminals_answer_that_a_move_may_have_dropped(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    tills.start()
    caller = tills.call()
    caller.ask("row 10")  # Every terminal is asked once after the start.
    tills.wait_for("timed-out")
    setter = tills.call()
    setter.ask("hello")
    cut_off_data(rig, caller)
    caller.say("answer")
    resize(rig)
    put_at = time.monotonic()
    setter.ask("row 10")
    time.sleep(OVERDUE_SECONDS)
    mend(rig)
    assert_row_waits_for_answer(tills, put_at, 2)


def test_both_are_marked_if_a_crowd_is_not_asked(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    till = tills.start()
    tills.call().ask("hello")
    till.kill()
    payer, *others = (tills.call() for _ in range(40))
    for each in payer, *others:
        each.say("heartbeat")
    wait_for_retransmission(payer)
    time.sleep(0.25)  # The first retransmission can come before the ACK counts as late.
    cut_off_data(rig, payer)
    payer.say("payment")
    (reverser := tills.call()).say("reversal")
    tills.start()
    assert reverser.hear()[0].startswith("reversal+ahead")
    mend(rig)
    wait_until(lambda: "payment+late" in tills.verbs(), "the marked payment", 60)


def test_a_redial_that_is_slow_to_speak_is_marked_for_a_silent_terminal(rig: Rig) -> None:
    def handled_before() -> float:
        """The daemon's word in the file of version records."""
        with open(rig.dir / "control.sock.gateway.records", "rb") as records:
            return int.from_bytes(records.read(128)[120:], "little") / 1000

    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    tills.start()
    payer = tills.call()
    payer.ask("hello")
    cut_off(rig, payer)
    payer.say("payment")
    resize(rig)
    assert tills.call().ask("reversal")[0] == "reversal+ahead"
    slow, opened = tills.call(), time.monotonic()
    wait_until(lambda: handled_before() > opened, "a sweep")
    assert slow.ask("reversal")[0] == "reversal+ahead"


def test_a_row_waits_for_an_answer_behind_a_second_pause(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"
    tills = Tills(rig, "handler")
    tills.start()
    issuer, other = tills.call(), tills.call()
    other.ask("row 10")  # Every terminal is asked once after the start.
    tills.wait_for("timed-out")
    issuer.socket.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 8 << 20)
    issuer.ask("pause")
    advices = ["other " + "x" * 1000] * 500
    issuer.say(*advices, "pause", *advices * 2, "answer")
    put_at = time.monotonic()
    other.ask("row 10")
    time.sleep(0.5)
    other.ask("unpause")
    wait_until(lambda: sum(each.startswith("pause") for each in tills.verbs()) == 2, "the pause")
    time.sleep(OVERDUE_SECONDS)
    other.ask("unpause")
    assert_row_waits_for_answer(tills, put_at, 2)


def test_a_late_newcomer_is_probed_ahead_of_its_reply(rig: Rig) -> None:
    """No probe leaves while output is on its way, and this peer may answer that with a request."""
    link = rig.link()
    till = Tills(rig, "handler").start()
    till.freeze()
    peer = ScriptedPeer(link).connect()
    peer.send(b"payment\n")
    peer.listen(QUIET_SECONDS)
    till.thaw()
    peer.expect(seq=-1, ack=8)
    wait_until(lambda: peer.stream.endswith(b"\n"), "the reply")

"""Open bugs of the Netty channel. The mark is that of tests/known, whose README.md explains it."""
import contextlib

import pytest
from harness import PORT, wait_until

from tills import Tills, expect, read_line, send

PROMPTLY = 3


def known_issue(bug, summary):
    return pytest.mark.xfail(reason=f"{bug}: {summary}", strict=True)


def expect_unless_reset(peer, line, *answers):
    with contextlib.suppress(ConnectionError):
        send(peer, line)
        for answer in answers:
            assert read_line(peer) == answer


@known_issue("K11", "the fields of a handler that is no decoder are lost")
def test_a_session_does_not_go_on_without_its_handlers_fields(rig):
    site = Tills(rig)
    peer = site.connect()
    send(peer, "remember")
    expect(peer, "remembered 1")
    site.crash()
    expect_unless_reset(peer, "remember", "remembered 2")


@known_issue("K11", "input that a decoder answers and also keeps is lost")
def test_a_batch_whose_items_are_answered_does_not_go_on_without_them(rig):
    site = Tills(rig, "batches")
    peer = site.connect()
    send(peer, "say one,ack,")
    expect(peer, "ack")
    site.crash()
    expect_unless_reset(peer, "say two", "one", "two")


@known_issue("B12", "a carried task that is never run keeps its step open")
def test_a_handler_that_catches_the_refusal_of_a_carried_task_can_answer(rig):
    peer = Tills(rig).connect()
    peer.settimeout(PROMPTLY)
    send(peer, "full-pool carry-and-catch")
    expect(peer, "busy")


@known_issue("J8", "a step commits although a listener threw")
def test_an_exception_in_a_listener_undoes_its_step(rig):
    site = Tills(rig)
    culprit = site.connect()
    with contextlib.suppress(ConnectionError):
        send(culprit, "listener count+nonsense")
        read_line(culprit)
    peer = site.connect()
    send(peer, "rows")
    expect(peer, "rows 0")


@known_issue("L8", "a failure resets its session if it comes before the stage that handles it")
def test_a_chain_on_a_complete_future_can_recover(rig):
    peer = Tills(rig).connect()
    send(peer, "chain early")
    expect(peer, "declined")


@known_issue("L10", "channelInactive waits for a peer that cannot be reached")
def test_closing_an_unreachable_terminal_brings_its_closed_step(rig):
    site = Tills(rig)
    gone, other = site.connect(), site.connect()
    send(gone, "name gone,say named")
    expect(gone, "named")
    with rig.net.dropping(f"tcp dport {gone.getsockname()[1]} tcp sport {PORT}"):
        send(other, "kick gone,say kicked")
        expect(other, "kicked")
        wait_until(lambda: "closed, and lost" in site.server.output(), "the closed step", 10)


@known_issue("L11", "after a kill, a program that does not know the rows drops their writes")
def test_a_committed_write_is_sent_by_a_successor_that_does_not_know_its_row(rig):
    """Plain steps stand in for 0.3.0's channel."""
    site = Tills(rig, "group", "upstream")
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(first, "tell a,wait first")
    site.wait("at first")
    send(second, "tell b,say accepted")
    expect(second, "accepted")
    site.crash("plain-steps")
    send(second, "c")
    expect(upstream, "b")


@known_issue("U3", "a heartbeat that a decoder passes on seems to end its batch")
def test_a_batch_does_not_go_on_without_the_items_before_a_heartbeat(rig):
    site = Tills(rig, "batches")
    peer = site.connect()
    send(peer, "say one,", "say beat")
    expect(peer, "beat")
    site.crash()
    expect_unless_reset(peer, "say two", "one", "two")


@known_issue("U7, L3", "a decoder seems to hold a message that it has dropped")
def test_a_dropped_keep_alive_costs_no_session(rig):
    site = Tills(rig, "filter")
    peer = site.connect()
    send(peer, "till 7", "ping", "pay")
    expect(peer, "welcome", "paid")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


def replace_a_pipeline_slowly(site):
    """Returns the loser and the winner of a race, while the loser's new pipeline is being built."""
    loser, winner = site.connect(), site.connect()
    send(loser, "say one,", "count,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("slow-active")
    site.open("gate")
    site.wait("at active")
    return loser, winner


@known_issue("U2", "a running step's broadcast misses a pipeline that is being built again")
def test_a_broadcast_reaches_a_terminal_whose_pipeline_is_being_replaced(rig):
    site = Tills(rig, "group", "saves")
    sender = site.connect()
    send(sender, "wait news,all news")
    site.wait("at news")
    loser, _ = replace_a_pipeline_slowly(site)
    site.open("news")
    expect(sender, "news")
    site.open("active")
    assert "news" in {read_line(loser), read_line(loser)}


# The wait ends after 10 s, which a busy machine may have used up.
@pytest.mark.xfail(reason="U9: all steps wait for a live connection's new pipeline", strict=False)
def test_a_pipeline_that_is_being_replaced_holds_up_no_other_session(rig):
    site = Tills(rig, "group", "saves")
    _, winner = replace_a_pipeline_slowly(site)
    winner.settimeout(PROMPTLY)
    send(winner, "say served")
    expect(winner, "served")


@known_issue("Y1", "a write to a replaced pipeline undoes its step, which can undo another in turn")
def test_a_write_to_a_replaced_pipeline_does_not_undo_its_step(rig):
    site = Tills(rig, "group", "saves", "by-pipeline")
    loser, winner, writer = (site.connect() for _ in range(3))
    send(writer, f"notify {loser.getsockname()[1]},say done")
    site.wait("at notify")
    send(loser, "count,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    expect(loser, "count 2")
    site.open("notify")
    expect(writer, "done")
    assert site.server.output().count("at notify") == 1

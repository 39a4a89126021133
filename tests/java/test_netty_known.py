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

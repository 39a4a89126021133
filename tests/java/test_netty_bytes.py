"""What a Netty pipeline reads and writes, in races and crashes. Tills.java has the commands."""
import pytest
from harness import PORT, expect_reset

from tills import Tills, expect, read_line, reset, send

threads = pytest.mark.parametrize("variant", ["inline", "group"])


def overtake(site, first, second, second_goes_on="say done"):
    """The second writes to the upstream between two writes of the first, whose step stays open."""
    send(first, "tell a,wait first,tell c,say done")
    site.wait("at first")
    send(second, f"tell b,{second_goes_on}")


@pytest.mark.parametrize("commits_first, order", [("first", "acb"), ("second", "bac")])
def test_writes_are_numbered_and_sent_in_the_order_of_their_commits(rig, commits_first, order):
    site = Tills(rig, "group", "upstream", "numbers")
    upstream, peers = site.accept(), {"first": site.connect(), "second": site.connect()}
    expect(upstream, "1 sign-on")
    overtake(site, *peers.values(), "wait second,say done")
    site.wait("at second")
    for gate in sorted(peers, key=lambda name: name != commits_first):
        site.open(gate)
        expect(peers[gate], "done")
    expect(upstream, *(f"{number} {text}" for number, text in enumerate(order, 2)))


def test_a_committed_write_waits_for_no_other_step_and_needs_no_netty_after_a_kill(rig):
    site = Tills(rig, "group", "upstream")
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    overtake(site, first, second)
    expect(second, "done")
    site.crash("plain-steps")
    send(second, "c")
    expect(upstream, "b", "c")


def test_a_step_comes_again_if_a_link_ends_while_its_write_waits_for_the_encoder(rig):
    site = Tills(rig, "group", "upstream", "numbers")
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "1 sign-on")
    send(first, "forward a,wait first")
    site.wait("at first")
    site.listener.close()
    reset(upstream)
    while send(second, "forward x") or read_line(second) == "sent":
        pass
    site.open("first")
    expect(first, "declined")


def test_what_another_thread_flushes_together_is_listed_as_one_message(rig):
    site = Tills(rig, "group")
    peer = site.connect()
    send(peer, "write head,say body,say next,wait gate")
    site.wait("at gate")
    with rig.net.dropping(f"tcp dport {peer.getsockname()[1]} tcp sport {PORT}"):
        site.open("gate")
        site.wait("past gate")
        site.sync()
        reset(peer)
        site.wait("closed, and lost")
    assert "head\nbody|next]" in site.server.output()


def test_a_buffer_that_is_written_twice_is_sent_twice(rig):
    peer = Tills(rig).connect()
    send(peer, "end,end", "end")
    expect(peer, ";", ";", ";")


@threads
@pytest.mark.parametrize("queue", ["plain", "chunked"])
def test_unflushed_writes_are_sent_to_any_channel_and_before_a_close(rig, variant, queue):
    site = Tills(rig, variant, queue)
    peer, other = site.connect(), site.connect()
    send(peer, "write-all news")
    expect(peer, "news")
    expect(other, "news")
    send(peer, "write approved,close")
    expect(peer, "approved")
    assert peer.recv(1) == b""


@pytest.mark.parametrize("queue, then",
                         [("chunked", "commit"), ("chunked", "crash"), ("eager", "crash")])
def test_a_queued_write_stays_with_its_step_when_another_step_flushes(rig, queue, then):
    site = Tills(rig, "group", "upstream", queue)
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(first, "queue a,wait first,queue c,say done")
    site.wait("at first")
    send(second, "tell b,say done")
    expect(second, "done")
    if then == "crash":
        site.server.kill()
    site.open("first")
    if then == "crash":
        site.start()
    expect(first, "done")
    send(second, "tell last")
    expect(upstream, *"bac", "last")


def test_a_queued_write_stays_with_its_step_when_a_read_empties_the_queue(rig):
    site = Tills(rig, "group", "upstream", "eager")
    upstream, peer = site.accept(), site.connect()
    expect(upstream, "sign-on")
    send(peer, "queue a,wait gate")
    site.wait("at gate")
    send(upstream, "ping")
    site.wait("emptied", 2)
    site.sync()
    site.server.kill()
    site.open("gate")
    site.start()
    send(peer, "tell last")
    expect(upstream, "a", "last")


def test_an_io_exception_of_an_encoder_that_channel_active_added_undoes_the_writers_step(rig):
    site = Tills(rig, "late-encoder")
    culprit = site.connect()
    send(culprit, "count,unencodable")
    expect_reset(culprit)
    site.wait("closed, and lost")
    culprit, peer = site.connect(), site.connect()
    send(culprit, f"count,unencodable {peer.getsockname()[1]}")
    expect_reset(culprit)
    send(peer, "own-rows")
    expect(peer, "rows 0")


@pytest.mark.parametrize("decoder", ["codec", "combined"])
def test_any_decoder_that_keeps_part_of_a_message_resets_its_session(rig, decoder):
    site = Tills(rig, decoder)
    for line in ("say part", "say whole;say part"):
        peer = site.connect()
        send(peer, "say sound;")
        expect(peer, "sound")
        send(peer, line)
        expect_reset(peer)


def test_a_decoder_that_saves_its_input_has_it_once_after_a_crash(rig):
    site = Tills(rig, "saves")
    peer = site.connect()
    send(peer, "say one,", "say two,")
    site.wait("saved say one,say two,")
    site.sync()
    site.crash()
    send(peer, "say three")
    expect(peer, "one", "two", "three")


def test_a_decoder_that_took_the_sign_on_keeps_its_session(rig):
    site = Tills(rig, "filter")
    peer = site.connect()
    send(peer, "till 7")
    expect(peer, "welcome")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


@pytest.mark.parametrize("variant", ["filter", "shared-filter"])
def test_a_payment_that_follows_a_dropped_heartbeat_is_not_handled_again(rig, variant):
    site = Tills(rig, variant)
    peer = site.connect()
    send(peer, "till 7", "say first", "ping", "pay")
    expect(peer, "welcome", "first", "paid")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")
    site.sync()
    assert "booked" not in site.server.output()


def test_heartbeats_that_a_decoder_has_answered_cost_no_session(rig):
    site = Tills(rig, "batches", "concurrent")
    peer = site.connect()
    send(peer, "ping")
    expect(peer, "pong")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


def test_a_batch_that_a_timer_has_finished_is_not_gathered_again(rig):
    site = Tills(rig, "batches")
    peer, other = site.connect(), site.connect()
    send(peer, "count,")
    site.wait("gathered 1")
    send(other, "finish-batch")
    expect(peer, "count 1")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")

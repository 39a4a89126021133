"""What a Netty pipeline reads and writes, in races and crashes. Tills.java has the commands."""
import zlib

import pytest
from harness import PORT, expect_reset

from tills import Tills, expect, read_line, reset, send

threads = pytest.mark.parametrize("variant", ["inline", "group"])


def overtake(site, first, second, second_goes_on="say done"):
    """The second writes to the upstream between two writes of the first, whose step stays open."""
    send(first, "tell a,wait first,tell c,say done")
    site.wait("at first")
    send(second, f"tell b,{second_goes_on}")


@pytest.mark.parametrize("commits_first", ["first", "second"])
def test_interleaved_writes_leave_in_the_order_of_the_pipeline(rig, commits_first):
    site = Tills(rig, "group", "upstream", "numbers")
    upstream, peers = site.accept(), {"first": site.connect(), "second": site.connect()}
    expect(upstream, "1 sign-on")
    overtake(site, *peers.values(), "wait second,say done")
    site.wait("at second")
    for gate in sorted(peers, key=lambda name: name != commits_first):
        site.open(gate)
        expect(peers[gate], "done")
    expect(upstream, "2 a", "3 b", "4 c")
    send(peers["first"], "notes")
    expect(peers["first"], "notes 0")


def test_a_committed_write_that_awaits_its_turn_is_sent_once_after_a_crash(rig):
    site = Tills(rig, "group", "upstream")
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    overtake(site, first, second, "rows,notes")
    expect(second, "rows 0", "notes 0")
    send(second, "rows,notes")
    expect(second, "rows 0", "notes 1")
    site.server.kill()
    site.open("first")
    site.start()
    expect(upstream, "b", "a", "c")
    site.crash()
    send(second, "tell last")
    expect(upstream, "last")


def test_a_stop_leaves_no_write_for_a_successor_that_does_not_know_its_row(rig):
    """Plain steps stand in for 0.3.0's channel."""
    site = Tills(rig, "group", "upstream")
    upstream, first, second, third = site.accept(), *(site.connect() for _ in range(3))
    expect(upstream, "sign-on")
    overtake(site, first, second)
    expect(second, "done")
    send(third, "stop")
    site.wait("server closed")
    site.crash("plain-steps")
    send(second, "c")
    expect(upstream, "b", "c")


def test_a_trial_without_protection_leaves_the_notes_and_writes_of_held_sessions(rig):
    site = Tills(rig, "group", "upstream", "batches")
    upstream, halfway, first, second = site.accept(), *(site.connect() for _ in range(3))
    expect(upstream, "sign-on")
    send(halfway, "say one,ack,")
    expect(halfway, "ack")
    overtake(site, first, second)
    expect(second, "done")
    site.crash("plain-trial")
    site.sync()
    site.crash()
    expect_reset(halfway)
    expect(upstream, "b")


def test_writes_whose_turn_never_came_are_listed_in_the_closed_step(rig):
    site = Tills(rig, "group", "upstream")
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(first, "tell a,wait first")
    site.wait("at first")
    send(second, "tell b,say done")
    expect(second, "done")
    site.listener.close()
    reset(upstream)
    while send(second, "forward x") or read_line(second) == "sent":
        pass
    site.open("first")
    site.wait("a|b")


def test_a_compressed_stream_is_whole_under_load_and_is_reset_by_a_restart(rig):
    site = Tills(rig, "group", "upstream", "zlib")
    upstream, inflater, got = site.accept(), zlib.decompressobj(), b""
    while b"sign-on" not in got:
        got += inflater.decompress(upstream.recv(4096))
    peers = [site.connect() for _ in range(8)]
    lines = [[f"pay {i} {n} {part}" for n in range(30) for part in "ab"] for i in range(8)]
    for peer, own in zip(peers, lines):
        send(peer, *(f"tell {a},tell {b}" for a, b in zip(own[::2], own[1::2])))
    while got.count(b"\n") < 1 + 8 * 60:
        got += inflater.decompress(upstream.recv(4096))
    for i, own in enumerate(lines):
        assert [line for line in got.decode().splitlines() if line.startswith(f"pay {i}")] == own
    site.crash()
    expect_reset(upstream)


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
    expect(upstream, *("bac" if then == "crash" else "abc"), "last")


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
    send(peer, "rows")
    expect(peer, "rows 0")


@threads
def test_an_exception_in_a_submitted_task_undoes_its_step_unless_it_is_handled(rig, variant):
    site = Tills(rig, variant)
    culprit, peer = site.connect(), site.connect()
    send(culprit, "submit")
    expect_reset(culprit)
    send(peer, "rows", "submit listen")
    expect(peer, "rows 0", "count 1", "declined")
    if variant == "group":
        send(peer, "submit wait")
        assert {read_line(peer), read_line(peer)} == {"count 2", "declined"}


def test_an_exception_of_run_async_on_a_group_undoes_its_step_unless_a_stage_is_given_it(rig):
    site = Tills(rig)
    culprit, peer = site.connect(), site.connect()
    send(culprit, "supply")
    expect_reset(culprit)
    send(peer, "rows", "supply listen")
    expect(peer, "rows 0", "count 1", "nonsense")


def test_so_does_that_of_any_later_stage_on_a_group(rig):
    site = Tills(rig)
    peer = site.connect()
    kinds = ["run", "apply", "accept", "handle", "when", "combine", "compose", "minimal", "supply"]
    for number, kind in enumerate(kinds):
        culprit = site.connect()
        send(culprit, f"stage {kind}")
        expect_reset(culprit)
        send(peer, f"stage {kind} listen", f"stage {kind} sound")
        expect(peer, f"count {2 * number + 1}", "nonsense", f"count {2 * number + 2}", "approved")


@pytest.mark.parametrize("where", ["same", "later"])
def test_a_stage_that_throws_after_a_time_out_has_answered_undoes_nothing(rig, where):
    peer = Tills(rig).connect()
    send(peer, f"too-late {where}")
    expect(peer, "declined")


@pytest.mark.parametrize("command", ["too-late same saves", "too-late later saves",
                                     "too-late skipped saves", "supply timed"])
def test_a_time_out_does_not_commit_half_the_work_of_a_stage_that_throws(rig, command):
    site = Tills(rig)
    culprit, peer = site.connect(), site.connect()
    send(culprit, command)
    assert expect_reset(culprit) == b""
    send(peer, "rows")
    expect(peer, "rows 0")


def test_a_stage_that_only_throws_its_given_failure_again_undoes_nothing(rig):
    peer = Tills(rig).connect()
    send(peer, "rethrow")
    expect(peer, "count 1", "declined")


@threads
def test_an_exception_that_a_future_or_a_promise_takes_undoes_its_step(rig, variant):
    site = Tills(rig, variant)
    for line in ("later count+nonsense", "failed count+nonsense", "count,unencodable"):
        culprit = site.connect()
        send(culprit, line)
        expect_reset(culprit)
    peer = site.connect()
    send(peer, "rows", "failed say declined")  # This callback deals with its future's failure.
    expect(peer, "rows 0", "declined")


@threads
def test_a_failure_resets_no_session_if_a_later_stage_recovers_from_it(rig, variant):
    site = Tills(rig, variant)
    peer = site.connect()
    send(peer, "chain handled")
    expect(peer, "declined")
    send(peer, "chain unhandled")
    expect_reset(peer)


@pytest.mark.parametrize("decoder", ["codec", "combined"])
def test_any_decoder_that_keeps_part_of_a_message_resets_its_session(rig, decoder):
    site = Tills(rig, decoder)
    for line in ("say part", "say whole;say part"):
        peer = site.connect()
        send(peer, "say sound;")
        expect(peer, "sound")
        send(peer, line)
        expect_reset(peer)


@pytest.mark.parametrize("variant", ["inline", "group", "concurrent"])
def test_a_crash_resets_only_the_session_whose_decoder_holds_input(rig, variant):
    site = Tills(rig, variant, "batches")
    whole, halfway = site.connect(), site.connect()
    send(whole, "say one,", "say two")
    expect(whole, "one", "two")
    send(whole, "say three")
    expect(whole, "three")
    send(halfway, "say one,", "ping")  # The answer to this does not cover the line before.
    expect(halfway, "pong")
    site.crash()
    expect_reset(halfway)
    send(whole, "say four")
    expect(whole, "four")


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


def lose_a_race(site):
    loser, winner = site.connect(), site.connect()
    send(loser, "say one,", "count,", "wait gate,say three")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    return loser, winner


def test_a_saved_batch_that_loses_a_race_is_read_again_whole(rig):
    loser, _ = lose_a_race(Tills(rig, "group", "saves"))
    expect(loser, "one", "count 2", "three")


def test_an_unsaved_batch_that_loses_a_race_is_reset_and_not_booked(rig):
    loser, winner = lose_a_race(Tills(rig, "group", "batches"))
    expect_reset(loser)
    send(winner, "count")
    expect(winner, "count 2")

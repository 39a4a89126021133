"""Steps of a Netty server that get in each other's way. Tills.java has the commands."""
import select
import socket

import pytest
from harness import expect_reset, wait_until

from tills import Tills, expect, send, unacknowledged

THREADS = 8  # Of the group, which gives them to new pipelines in turn.


def port(peer):
    return peer.getsockname()[1]


def assert_nobody_waited(site, peer):
    """The log has a thread of its own, so only a later warning shows that it is up to date."""
    send(peer, "nonsense")
    site.wait("IllegalArgumentException: nonsense")
    assert "channelActive has not finished" not in site.server.output()


def end_a_batch_and_lose_a_race(site, loser, winner):
    """Its step is undone once the gate is opened."""
    send(loser, "count,wait gate,say end")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")


@pytest.mark.parametrize("loads", ["loads-when-active", "loads-when-added"])
def test_a_batch_that_was_loaded_and_not_yet_saved_again_is_whole_after_a_lost_race(rig, loads):
    site = Tills(rig, "group", "saves", loads)
    loser, winner = site.connect(), site.connect()
    send(loser, "say one,")
    site.wait("saved say one,")
    site.sync()
    site.crash()
    end_a_batch_and_lose_a_race(site, loser, winner)
    site.open("gate")
    expect(loser, "one", "count 2", "end")


@pytest.mark.parametrize("how", ["by-channel", "by-pipeline", "by-event"])
def test_a_write_reaches_a_terminal_that_lost_a_race_after_it_was_found(rig, how):
    site = Tills(rig, "group", "saves", how)
    loser, winner, writer = (site.connect() for _ in range(3))
    send(writer, f"notify {port(loser)},say done")
    site.wait("at notify")
    send(loser, "say one,")
    end_a_batch_and_lose_a_race(site, loser, winner)
    site.open("gate")
    expect(loser, "one", "count 2", "end")
    site.open("notify")
    expect(writer, "done")
    send(loser, "say last")
    expect(loser, "notice", "last")
    assert site.server.output().count("at notify") == 1  # Or two such steps could undo each other.


def test_a_loser_whose_thread_is_blocked_holds_up_nobody_and_misses_no_broadcast(rig):
    site = Tills(rig, "group", "saves")
    loser, winner, sender, *_, neighbour = (site.connect() for _ in range(THREADS + 1))
    send(sender, "wait news,all news")
    site.wait("at news")
    send(loser, "say one,")
    end_a_batch_and_lose_a_race(site, loser, winner)
    send(neighbour, "wait neighbour")
    site.wait("passed wait neighbour")
    site.open("gate")
    site.wait("passed say one,count", 2)
    site.open("news")
    expect(winner, "news")
    site.open("neighbour")
    expect(loser, "news", "one", "count 2", "end")
    assert "inactive" not in site.server.output()
    assert_nobody_waited(site, winner)


def test_a_message_waits_for_its_own_channel_active_however_long_that_takes(rig):
    site = Tills(rig, "loads")
    peer = site.connect()
    site.crash("gated")
    send(peer, "say served")
    site.wait("channelActive has not finished")
    assert select.select([peer], [], [], 1)[0] == []
    site.open("load")
    expect(peer, "served")
    assert "not loaded" not in site.server.output()


def test_a_step_that_removes_a_handler_and_loses_a_race_is_not_read_without_it(rig):
    site = Tills(rig, "group", "ignores")
    loser, winner = site.connect(), site.connect()
    send(winner, "remove,say removed")
    expect(winner, "removed")
    send(loser, "count,remove,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    expect_reset(loser)


def test_a_closed_step_that_loses_a_race_holds_up_no_other_session(rig):
    site = Tills(rig, "group", "inactive-counts")
    blocked, leaves, winner, *_ = (site.connect() for _ in range(THREADS))
    send(blocked, "wait blocked")
    leaves.close()
    site.wait("at blocked")
    site.wait("at inactive")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("inactive")
    site.wait("building", THREADS + 1)
    send(winner, "say served")
    expect(winner, "served")
    site.open("blocked")
    site.wait("past inactive", 2)
    assert_nobody_waited(site, winner)
    assert "could not be built" not in site.server.output()


def test_a_half_close_does_not_overtake_a_reply_that_awaits_its_turn(rig):
    site = Tills(rig, "group", "numbering")
    peer, other = site.connect(), site.connect()
    send(other, "wait gate")
    site.wait("at gate")
    send(peer, "all paid")
    peer.shutdown(socket.SHUT_WR)
    assert select.select([peer], [], [], 1)[0] == []
    site.open("gate")
    expect(peer, "1/1 paid")
    assert peer.recv(1) == b""
    site.wait("closed, and lost []")


def test_an_abort_ends_a_paused_channel_whose_message_waits(rig):
    site = Tills(rig)
    paused, other = site.connect(), site.connect()
    send(paused, "pause,say ok", "say never")
    expect(paused, "ok")
    site.sync()
    send(other, f"abort {port(paused)}")
    expect_reset(paused)
    site.wait("closed, and lost")


def test_closed_steps_that_throw_after_a_restart_do_not_stop_the_server(rig):
    site = Tills(rig, "inactive-throws")
    stays, *leave = (site.connect() for _ in range(5))
    site.crash()
    for peer in leave:
        peer.close()
    site.wait("a bad handler", len(leave))
    assert select.select([stays], [], [], 3)[0] == []  # Their fate is first weighed after 2 s.
    assert "seems unfit" not in site.server.output()
    send(stays, "say served")
    expect(stays, "served")


def test_a_message_that_is_between_two_handlers_outlasts_their_replacement(rig):
    site = Tills(rig, "concurrent", "dialect")
    loser, winner = site.connect(), site.connect()
    send(loser, "pool wait pass+refire say passed", "count,pool wait gate")
    site.wait("at pass")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    expect(loser, "count 2")
    site.open("pass")
    expect(loser, "passed")


@pytest.mark.parametrize("how", ["passes", "books"])
def test_a_saved_batch_that_a_timer_ends_is_whole_after_a_lost_race(rig, how):
    site = Tills(rig, "group", "saves", "timed", how)
    loser, winner = site.connect(), site.connect()
    send(loser, "say timed,count,wait gate,")
    site.wait("saved say timed")
    site.sync()
    send(winner, "ring")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    expect(loser, "timed", "count 2")


@pytest.mark.parametrize("line", ["say second,", "say second"])
def test_an_item_is_not_saved_over_a_batch_whose_step_is_still_open(rig, line):
    site = Tills(rig, "saves", "timed")
    peer, other = site.connect(), site.connect()
    send(peer, "say first,pool wait gate,")
    site.wait("saved say first")
    send(other, "ring")
    site.wait("at gate")
    send(peer, line)
    wait_until(lambda: not unacknowledged(peer), "the acknowledgment", 60)
    site.sync()
    site.server.kill()
    site.open("gate")
    site.start()
    send(peer, "say end")
    expect(peer, "first", "second", "end")


def test_pipelined_items_stay_in_their_batches_although_their_steps_are_undone(rig):
    """Each step that is given out beside an earlier one loses the race for the state."""
    peer = Tills(rig, "group", "concurrent", "saves").connect()
    for batch in range(5):
        send(peer, *(f"say {batch}.{item}," for item in range(6)), "say end")
    for batch in range(5):
        expect(peer, *(f"{batch}.{item}" for item in range(6)), "end")


def test_a_closed_step_that_comes_again_waits_for_its_pipeline_to_load(rig):
    site = Tills(rig, "group", "inactive-counts", "loads")
    leaves, winner = site.connect(), site.connect()
    leaves.close()
    site.wait("at inactive")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("inactive")
    site.wait("past inactive", 2)
    assert "not loaded" not in site.server.output()


def test_timers_that_fail_after_a_restart_cost_neither_their_sessions_nor_the_server(rig):
    site = Tills(rig)
    peers = [site.connect() for _ in range(4)]
    for peer in peers:
        send(peer, "name till,say ok")
        expect(peer, "ok")
    site.crash("bad-timer")
    site.wait("a bad timer", len(peers))
    for _ in peers:
        site.connect().close()
    site.wait("closed, and lost", len(peers))
    assert select.select(peers, [], [], 3)[0] == []  # Their fate is first weighed after 2 s.
    assert "seems unfit" not in site.server.output()
    site.crash()
    for peer in peers:
        send(peer, "say served")
        expect(peer, "served")


def test_a_session_is_held_if_a_submitted_task_fails_to_load_it(rig):
    site = Tills(rig)
    peer = site.connect()
    site.crash("bad-load")
    site.wait("IllegalArgumentException: nonsense")
    send(peer, "say served")
    assert select.select([peer], [], [], 0.5)[0] == []
    site.crash()
    expect(peer, "served")


def test_a_due_row_does_not_wait_for_the_message_of_a_paused_upstream(rig):
    site = Tills(rig, "upstream", "deaf")
    upstream, till = site.accept(), site.connect()
    expect(upstream, "sign-on")
    send(upstream, "approved")
    wait_until(lambda: not unacknowledged(upstream), "the acknowledgment", 60)
    send(till, "remind")
    site.wait("a step is DUE")

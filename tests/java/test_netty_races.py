"""Steps of a Netty server that get in each other's way. Tills.java has the commands."""
import select
import socket

from harness import expect_reset, wait_until

from tills import Tills, expect, send

THREADS = 8  # Of the group, which gives them to new pipelines in turn.


def port(peer):
    return peer.getsockname()[1]


def end_a_batch_and_lose_a_race(site, loser, winner):
    """Its step is undone once the gate is opened."""
    send(loser, "count,wait gate,say end")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")


def test_a_batch_that_was_loaded_and_not_yet_saved_again_is_whole_after_a_lost_race(rig):
    site = Tills(rig, "group", "saves")
    loser, winner = site.connect(), site.connect()
    send(loser, "say one,")
    site.wait("saved say one,")
    site.sync()
    site.crash()
    end_a_batch_and_lose_a_race(site, loser, winner)
    site.open("gate")
    expect(loser, "one", "count 2", "end")


def test_a_write_reaches_a_terminal_whose_channel_was_replaced_after_it_was_found(rig):
    site = Tills(rig, "group", "saves")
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


def test_a_message_waits_for_its_new_pipeline_however_long_the_old_one_takes(rig):
    site = Tills(rig, "group", "saves")
    loser, winner, *_, neighbour = (site.connect() for _ in range(THREADS + 1))
    send(loser, "say one,")
    end_a_batch_and_lose_a_race(site, loser, winner)
    send(neighbour, "wait neighbour")
    site.wait("passed wait neighbour")
    site.open("gate")
    site.wait("channelActive has not finished")
    site.sync()
    site.open("neighbour")
    expect(loser, "one", "count 2", "end")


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
    assert "channelActive has not finished" not in site.server.output()
    site.open("blocked")
    site.wait("past inactive", 2)
    assert "could not be built" not in site.server.output()


def test_a_half_close_does_not_overtake_a_reply_that_awaits_its_turn(rig):
    site = Tills(rig, "group")
    peer, other = site.connect(), site.connect()
    send(other, "all notice,wait gate")
    site.wait("at gate")
    send(peer, "say paid")
    peer.shutdown(socket.SHUT_WR)
    assert select.select([peer], [], [], 1)[0] == []
    site.open("gate")
    expect(peer, "notice", "paid")
    assert peer.recv(1) == b""
    site.wait("closed, and lost []")


def test_a_chain_that_passes_its_held_stage_by_does_not_hold_up_the_upstream(rig):
    site = Tills(rig, "upstream", "ignores")
    upstream, culprit, other = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(culprit, "tell a,chain no-source")
    expect_reset(culprit)
    site.wait("closed, and lost")
    send(other, "tell b")
    expect(upstream, "gone ", "logoff ", "b")


def test_a_step_whose_task_can_no_longer_come_ends_in_a_reset(rig):
    site = Tills(rig)
    culprit, other = site.connect(), site.connect()
    send(culprit, "full-pool carry-and-catch")
    wait_until(lambda: send(other, "collect,say ok") or expect(other, "ok")
               or "never given its task" in site.server.output(), "the collector", 60)
    expect_reset(culprit)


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


def test_a_crash_resets_a_session_whose_last_handler_is_a_decoder_that_holds_input(rig):
    site = Tills(rig, "last")
    whole, halfway = site.connect(), site.connect()
    send(whole, "one,", "two")
    expect(whole, "one,two")
    send(halfway, "half,")
    site.wait("has half,")
    site.sync()
    site.crash()
    expect_reset(halfway)
    send(whole, "three")
    expect(whole, "three")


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


def test_a_saved_batch_that_a_timer_ends_is_whole_after_a_lost_race(rig):
    site = Tills(rig, "group", "saves", "timed")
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

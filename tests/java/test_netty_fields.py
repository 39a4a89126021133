"""What the channel learns from a decoder's fields. Keepers.java has most of the decoders."""
import contextlib

import pytest
from harness import expect_reset

from tills import Tills, expect, read_line, send


@pytest.mark.parametrize("lines, answer", [(["say one,ack,"], "ack"),
                                           (["say one,", "say beat"], "beat")])
def test_a_batch_is_held_although_its_decoder_has_answered_or_passed_on(rig, lines, answer):
    site = Tills(rig, "batches")
    whole, halfway = site.connect(), site.connect()
    send(whole, *lines, "say two")
    expect(whole, answer, "one", "two")
    send(halfway, *lines)
    expect(halfway, answer)
    site.crash()
    expect_reset(halfway)
    send(whole, "say three")
    expect(whole, "three")


def test_a_decoder_of_bytes_that_is_the_last_handler_can_hold_input(rig):
    site = Tills(rig, "sums")
    whole, halfway = site.connect(), site.connect()
    send(whole, "1", "2", "")
    expect(whole, 3)
    send(halfway, "7")
    site.wait("kept 7")
    site.sync()
    site.crash()
    expect_reset(halfway)
    send(whole, "4", "")
    expect(whole, 4)


def test_keep_alives_that_a_decoder_of_bytes_skips_cost_no_session(rig):
    site = Tills(rig, "skips")
    peers = [site.connect(), site.connect()]
    for peer in peers:
        send(peer, "")
    site.wait("skipped 1", len(peers))
    site.sync()
    site.crash()
    for peer in peers:
        send(peer, "say next")
        expect(peer, "next")


def test_a_session_does_not_go_on_without_a_sum_that_was_kept_beside_another_batch(rig):
    site = Tills(rig, "sum-and-note")
    whole, halfway = site.connect(), site.connect()
    for peer in (whole, halfway):
        send(peer, "10", "20", "say one,", "say two")
        expect(peer, "one", "two")
    send(whole, "sum")
    expect(whole, 30)
    site.crash()
    expect_reset(halfway)
    send(whole, "5", "sum")
    expect(whole, 5)


@pytest.mark.parametrize("place", ["attribute", "static-map", "service", "shared-map", "writer",
                                   "delays", "holder", "task", "slow-task", "embedded"])
def test_a_decoder_whose_fields_show_no_change_may_hold_input_elsewhere(rig, place):
    site = Tills(rig, place)
    idle, halfway = site.connect(), site.connect()
    send(halfway, "say one,")
    site.wait("kept say one,")
    if place == "holder":
        send(halfway, "ping")
        site.wait("dropped")
    site.wait_until_held()
    site.crash()
    expect_reset(halfway)
    send(idle, "say served")
    expect(idle, "served")


def test_a_message_comes_again_if_a_crash_precedes_the_task_that_would_keep_it(rig):
    site = Tills(rig, "stuck-task")
    peer = site.connect()
    send(peer, "say one,")
    site.wait("kept say one,")
    site.sync()
    site.variants = ("task",)
    site.crash()
    send(peer, "say two")
    expect(peer, "one", "two")


def test_a_batch_that_a_timer_hands_to_a_second_decoder_is_held_there(rig):
    site = Tills(rig, "saves", "timed", "string")
    peer, other = site.connect(), site.connect()
    send(peer, "say one,")
    site.wait("saved say one,")
    send(other, "ring")
    site.wait("kept say one,")
    site.wait_until_held()
    site.crash()
    expect_reset(peer)


def lose_a_race(site, *lines):
    loser, winner = site.connect(), site.connect()
    send(loser, *lines)
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    return loser


def test_a_batch_in_a_string_is_set_back_after_a_lost_race_although_it_is_not_saved(rig):
    site = Tills(rig, "group", "string")
    loser = lose_a_race(site, "say one,", "count,wait gate")
    expect(loser, "one", "count 2")


def test_a_list_is_loaded_again_and_its_decoder_keeps_one_timer_and_one_listener(rig):
    site = Tills(rig, "group", "list")
    loser = lose_a_race(site, "say one,", "count,wait gate")
    expect(loser, "one", "count 2")
    loser.close()
    site.wait("closed, and lost")
    site.wait("inactive")
    assert site.server.output().count("list closed") == 1
    assert "list closed, with a timer true" in site.server.output()


def test_a_list_that_is_not_the_same_after_it_is_loaded_again_resets_its_session(rig):
    site = Tills(rig, "group", "list", "adds")
    expect_reset(lose_a_race(site, "say one,", "now count,wait gate"))
    site.wait("does not have its earlier [items] again")


def test_a_timer_that_channel_active_restarts_goes_on_after_a_lost_race(rig):
    site = Tills(rig, "group", "reports")
    loser = lose_a_race(site, "count,wait gate")
    expect(loser, "count 2")
    send(loser, "say more")
    expect(loser, "more")
    site.wait("reports 2")


def test_a_restarted_timer_in_a_transient_field_goes_on_after_a_lost_race(rig):
    site = Tills(rig, "group", "transient-timer")
    loser = lose_a_race(site, "count,wait gate")
    expect(loser, "count 2")
    send(loser, "say a", "say b", "say c")
    expect(loser, "a", "b", "c")
    site.wait("reports 4")


def test_a_watchdog_in_a_transient_field_can_be_cancelled_after_a_lost_race(rig):
    loser = lose_a_race(Tills(rig, "group", "transient-watchdog"), "count,wait gate")
    expect(loser, "count 2")
    send(loser, "cancel")
    expect(loser, "cancelled true")


def test_a_session_does_not_go_on_while_a_timer_has_its_decoders_old_list(rig):
    site = Tills(rig, "group", "reports", "captures")
    expect_reset(lose_a_race(site, "count,wait gate"))
    site.wait("may have the old one")


def test_a_codec_is_not_set_back_behind_a_number_that_another_step_has_committed(rig):
    site = Tills(rig, "numbering")
    loser, winner = site.connect(), site.connect()
    send(loser, "count,pool wait gate")
    site.wait("at gate")
    send(winner, "count,all news")
    expect(winner, "1 count 1", "2 news")
    site.open("gate")
    expect(loser, "2 news", "3 count 2")


def test_a_batch_that_came_whole_in_one_step_needs_no_setting_back(rig):
    site = Tills(rig, "concurrent", "halves", "string")
    peer = site.connect()
    send(peer, "count,pool wait gate")
    site.wait("at gate")
    send(peer, "count,pool wait second")
    site.open("second")
    site.wait("past second")
    site.sync()
    site.open("gate")
    counts = [line for line in (read_line(peer) for _ in range(4)) if line.startswith("count")]
    assert counts == ["count 1", "count 2"]


def test_a_codec_loads_a_number_again_that_its_step_changed_on_another_thread(rig):
    site = Tills(rig, "group", "numbering")
    loser, winner = site.connect(), site.connect()
    send(loser, "count,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "1 count 1")
    site.open("gate")
    expect(loser, "1 count 2")


def test_a_message_that_comes_again_is_not_dropped_as_a_repeat(rig):
    expect_reset(lose_a_race(Tills(rig, "group", "bits"), "count,wait gate"))


def test_steps_that_pass_two_decoders_in_different_orders_do_not_wait_for_each_other(rig):
    peer = Tills(rig, "concurrent", "two-counts").connect()
    send(peer, "say first", "say second")
    expect(peer, "second", "first")


def test_a_message_that_lost_a_race_is_not_taken_for_a_repeat_by_a_large_set(rig):
    loser = lose_a_race(Tills(rig, "group", "many-seen"), "count,wait gate")
    with contextlib.suppress(ConnectionError):
        assert read_line(loser) == "count 2"

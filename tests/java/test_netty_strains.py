"""Stops, closes and steps that reach into other channels. See Strains.java."""
import contextlib
import itertools

import pytest
from harness import expect_reset, wait_until

from tills import Tills, expect, read_line, reset, send, unacknowledged


@pytest.mark.parametrize("how", ["fail-and-stop", "fail-to-be-caught"])
def test_a_message_whose_exception_stops_the_server_is_left_for_the_successor(rig, how):
    site = Tills(rig, "strains")
    peer = site.connect()
    send(peer, f"{how},say booked")
    site.wait("server closed")
    site.open("database")
    site.crash()
    expect(peer, "booked")


def test_a_message_that_also_shuts_the_loop_down_does_not_come_again(rig):
    site = Tills(rig, "strains", "group")
    peer = site.connect()
    send(peer, "count,shut-down")
    site.wait("server closed")
    site.crash()
    send(peer, "count")
    expect(peer, "count 1", "count 2")


def test_a_step_is_undone_in_a_channel_whose_closed_step_waits_for_another(rig):
    site = Tills(rig, "strains", "apologizes", "group")
    leaver, busy, rival = site.connect(), site.connect(), site.connect()
    send(leaver, "sell,say sold")
    expect(leaver, "sold")
    send(busy, "wait busy")
    site.wait("at busy")
    reset(leaver)
    site.wait("leaving")
    send(rival, "settle-leaver,nonsense")
    expect(rival, "sorry")
    site.open("busy")
    site.wait(" unsettled")
    assert "left with 1 unsettled" in site.server.output()


@pytest.mark.parametrize("variant", ["group", "concurrent"])
def test_messages_that_are_out_when_their_channel_closes_are_kept_as_rows(rig, variant):
    site = Tills(rig, variant)
    peer, other, waiting = site.connect(), site.connect(), [f"say {each}" for each in range(6)]
    send(peer, "name till,pause,say paused")
    expect(peer, "paused")
    send(peer, *waiting)
    wait_until(lambda: not unacknowledged(peer), "the acknowledgment", 60)
    send(other, "kick till")
    assert peer.recv(1) == b""
    peer.close()
    assert site.undelivered() == waiting


def test_a_time_out_that_another_channels_step_adds_costs_only_its_own_session(rig):
    site = Tills(rig, "strains")
    silent, adder = site.connect(), site.connect()
    send(adder, "guard")
    expect_reset(silent)
    send(adder, "say served")
    expect(adder, "served")


def test_a_timer_that_an_undone_step_has_set_in_another_channel_is_undone(rig):
    site = Tills(rig, "strains", "-Dholdfast.rehearse=true")
    armed, other = site.connect(), site.connect()
    send(other, "arm-other")
    expect(armed, "attempt 2 finds none")


def test_an_exception_counts_in_the_end_although_its_step_always_loses_a_race(rig):
    site = Tills(rig, "strains", "group", "apologizes")
    slow, busy = site.connect(), site.connect()
    send(slow, "contend")
    for attempt in range(1, 6):
        site.wait(f"at call-{attempt}")
        send(busy, "count")
        expect(busy, f"count {attempt}")
        site.open(f"call-{attempt}")
    expect(slow, "sorry")


def test_terminals_that_have_gone_do_not_speak_against_the_release(rig):
    site = Tills(rig, "attempts", "group")
    idle, *gone = (site.connect() for _ in range(6))
    for peer in gone:
        send(peer, "wait gate,sync")
        wait_until(lambda peer=peer: not unacknowledged(peer), "the acknowledgment", 60)
    site.server.kill()
    for peer in gone:
        reset(peer)
    site.start()
    site.open("gate")
    site.wait("closed, and lost", len(gone))
    send(idle, "say served")
    expect(idle, "served")


def test_a_pipeline_that_cannot_be_rebuilt_does_not_hold_up_the_step_that_needs_it(rig):
    site = Tills(rig, "attempts")
    odd, asker = site.connect(), site.connect()
    send(odd, "name till,sign-on,id")
    connection = read_line(odd)
    site.crash("other-limit")
    asker.settimeout(30)  # With nobody waiting, it would be held for a minute.
    send(asker, f"find {connection}")
    expect(asker, "false")


def test_more_unacknowledged_output_than_the_heap_holds_stops_no_other_session(rig):
    site = Tills(rig, "strains", "-Xmx48m")
    deaf, pusher = site.connect(), site.connect()
    for _ in range(64):
        send(pusher, "flood,say ok")
        expect(pusher, "ok")
    send(pusher, f"abort {deaf.getsockname()[1]}")
    site.wait(" bytes")
    assert int(site.server.output().rsplit("lost ", 1)[1].split()[0]) > 48 << 20
    send(pusher, "say served")
    expect(pusher, "served")


def test_an_address_whose_junk_fills_the_rows_is_refused_until_they_are_taken(rig):
    site = Tills(rig, "group")
    asker = site.connect()
    for number in range(19):
        stranger = site.connect()
        send(stranger, f"wait {number},junk", "x" * 900_000)
        wait_until(lambda peer=stranger: not unacknowledged(peer), "the acknowledgment", 60)
        site.open(str(number))
        site.wait("closed, and lost", number + 1)

    def is_greeted():
        with contextlib.suppress(ConnectionResetError), rig.connect(timeout=60) as peer:
            return peer.recv(1) == b"h"

    wait_until(lambda: not is_greeted(), "a refusal", 60)
    site.wait("wait to be settled, and its address left many")
    send(asker, "rows")
    expect(asker, "rows 38")
    send(asker, "settle")
    wait_until(is_greeted, "a greeting", 60)


def test_undoing_the_first_attempt_at_every_step_changes_no_byte_and_no_row(rig):
    """Its store keeps the table, so the second round starts by taking every row."""
    site = Tills(rig, "attempts", "group", "upstream", "numbers", "remembers", "object")
    upstream, lines = site.accept(), ["count,remember", "sell,sales,", "arm,armed", "disarm,armed",
                                      "tell pay,say told", "later count", "pool count", "rows"]
    expect(upstream, "1 sign-on")
    numbers, heard = itertools.count(2), []
    for flags in [], ["-Dholdfast.rehearse=true"]:
        site.crash(*flags)
        peer = site.connect()
        send(peer, *lines * 5, "say end")
        heard.append(list(iter(lambda peer=peer: read_line(peer), "end")))
        expect(upstream, *(f"{next(numbers)} pay" for _ in range(5)))
        send(peer, "settle,say settled")
        expect(peer, "settled")
    assert heard[0] == heard[1] and len(heard[0]) == 45

"""What a step does in memory takes effect once, however often it runs. See Attempts.java."""
import pytest
from harness import expect_reset

from tills import Tills, expect, lose_a_race, read_line, reset, send


def test_a_hang_up_does_not_keep_a_timers_step_from_being_undone(rig):
    site = Tills(rig, "attempts", "group", "settles", "outlasts")
    peer = lose_a_race(site, "sell")
    reset(peer)
    site.wait(" unsettled")
    assert "left with 1 unsettled" in site.server.output()


def test_a_message_is_kept_if_its_handler_syncs_a_write_to_an_ended_connection(rig):
    site = Tills(rig, "attempts", "group")
    peer = site.connect()
    send(peer, "close,sync")
    expect_reset(peer)
    assert site.undelivered() == ["close,sync"]


def test_a_handler_that_uses_its_initializers_fields_is_refused(rig):
    site = Tills(rig, "attempts", "inner")
    with pytest.raises(ConnectionResetError):
        rig.connect(timeout=60).recv(1)
    site.wait("the Attempts$Outer that it has captured")


def test_a_close_listener_that_a_message_adds_is_refused(rig):
    site = Tills(rig, "attempts", "ignores")
    peer = site.connect()
    send(peer, "listen,say welcome,close")
    assert expect_reset(peer) == b""
    site.wait("a listener of closeFuture() that a message adds")


@pytest.mark.parametrize("variant, lines, replies", [
    ("", ["insist,say sold"], ["sold"]),
    ("", ["pause-if-first", "say one", "say two"], ["one", "two"]),
    ("", [",".join(["sell"] * 12), "sell,count,wait gate", "sales"], ["count 2", "sales 13"]),
    ("", ["armed,arm,count,wait gate"], ["armed false", "count 2"]),
    ("", ["arm", "armed,disarm,armed,count,wait gate", "armed"],
     ["armed true", "armed false", "count 2", "armed false"]),
    ("flow", ["count,wait gate"], ["count 2"]),
    ("settles", ["sell"], ["count 2"]),
    ("first-idle", ["sell"], ["count 2", "first true"]),
], ids=["exception", "pause", "grown-map", "set-timer", "cancel", "flow", "last-run", "idle"])
def test_an_attempt_that_loses_a_race_leaves_nothing_behind(rig, variant, lines, replies):
    site = Tills(rig, "attempts", "group", variant)
    expect(lose_a_race(site, *lines), *replies)


def test_a_change_outside_a_step_stops_no_other_sessions_write(rig):
    site = Tills(rig, "attempts")
    faulty, sound = [site.connect() for _ in range(4)], site.connect()
    site.crash()
    for peer in faulty:
        send(peer, "stray,say ok")
        expect(peer, "ok")
    site.open("stray")
    site.wait("strayed", len(faulty))
    for peer in faulty:
        send(peer, "say no")
    site.wait("was changed outside", len(faulty))
    send(sound, "all news")
    expect(sound, "news")


def test_a_step_that_was_refused_a_turn_gets_it_before_that_channels_next_message(rig):
    site = Tills(rig, "attempts", "group")
    busy, other = site.connect(), site.connect()
    send(busy, "wait gate", *["dawdle"] * 100)
    site.wait("at gate")
    send(other, "peek,say seen")
    site.wait("peeking")
    site.open("gate")
    expect(other, "seen")
    assert site.server.output().count("peeking") <= 2


def test_a_timer_of_a_handler_that_a_message_adds_may_write(rig):
    peer = Tills(rig, "attempts").connect()
    send(peer, "greet")
    expect(peer, "welcome")


def test_a_message_that_closes_the_server_channel_does_not_come_again(rig):
    site = Tills(rig, "attempts")
    peer = site.connect()
    send(peer, "count,shut-down")
    site.wait("server closed")
    site.crash()
    send(peer, "count")
    expect(peer, "count 1", "count 2")


def test_a_standbys_timer_waits_for_the_takeover_and_then_reaches_everyone(rig):
    site = Tills(rig, "notices")
    peer, first = site.connect(), site.server
    last = int(read_line(peer))
    site.start("standby")
    site.wait("standing by")
    first.kill()
    send(peer, "say mark")
    numbers = [int(line) for line in iter(lambda: read_line(peer), "mark")]
    numbers += [int(read_line(peer)) for _ in range(3)]
    assert numbers == list(range(last + 1, last + 1 + len(numbers)))


def test_a_field_that_a_release_adds_is_stored_for_the_sessions_that_it_inherits(rig):
    site = Tills(rig, "attempts")
    peer = site.connect()
    keys = set()
    for _ in range(2):
        site.crash("keyed")
        send(peer, "key")
        keys.add(read_line(peer))
    assert len(keys) == 1


@pytest.mark.parametrize("change", ["renamed", "other-limit"])
def test_a_release_that_cannot_rebuild_the_signed_on_sessions_stops_for_a_rollback(rig, change):
    site = Tills(rig, "attempts")
    peers = [site.connect() for _ in range(9)]
    for peer in peers[:4]:
        send(peer, "name till,sign-on,sell,sales")
        expect(peer, "sales 1")
    site.crash(change)
    site.wait("server closed")
    site.crash()
    for peer in peers[:4]:
        send(peer, "sales")
        expect(peer, "sales 1")


def test_pipelines_that_no_release_can_rebuild_stop_only_one_start(rig):
    site = Tills(rig, "attempts")
    *odd, sound = (site.connect() for _ in range(5))
    for peer in odd:
        send(peer, "sign-on,say ok")
        expect(peer, "ok")
    site.crash()
    site.wait("server closed")
    site.crash()
    send(sound, "dawdle", "dawdle", "dawdle", "say served")  # They outlast the review.
    expect(sound, "served")
    send(sound, "say still")
    expect(sound, "still")

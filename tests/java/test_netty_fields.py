"""What handlers keep, and what is refused. Keepers.java has most of the handlers."""
import select

import pytest
from harness import expect_reset

from jvm import java, wait_for
from tills import Tills, expect, lose_a_race, read_line, send

places = pytest.mark.parametrize("place", ["string", "batches", "object", "attribute", "saves"])


@pytest.mark.parametrize("rule", ["stock", "declarations", "snapshots", "fingerprints", "turns"])
def test_the_rules_that_need_no_store(rig, rule):
    wait_for(java(rig, "holdfast.netty.Rules", rule, native=False), "passed")


@places
def test_half_a_batch_outlives_crashes_and_leaves_with_its_session(rig, place):
    site = Tills(rig, place)
    peer = site.connect()
    for item in ("say one,", "say two,"):
        send(peer, item)
        site.wait({"batches": "gathered", "saves": "saved"}.get(place, "kept"))
        site.sync()
        site.crash()
    send(peer, "say three", "notes")
    expect(peer, "one", "two", "three")
    notes = read_line(peer)
    peer.close()
    site.wait("closed, and lost")
    successor = site.connect()
    send(successor, "say four,", "say five", "notes")
    expect(successor, "four", "five", notes)


@places
def test_a_batch_is_whole_after_its_last_step_loses_a_race(rig, place):
    site = Tills(rig, "group", "parser", place)
    loser = lose_a_race(site, "say one,", "count,", "wait gate", "say next")
    expect(loser, "one", "count 2", "next")


def test_the_count_of_a_handler_that_is_no_decoder_follows_races_and_crashes(rig):
    site = Tills(rig, "group", "remembers")
    peer = lose_a_race(site, "remember,count,wait gate")
    expect(peer, "remembered 1", "count 2")
    site.crash()
    send(peer, "remember")
    expect(peer, "remembered 2")


@pytest.mark.parametrize("variant, before, answer, after, then", [
    ("lags", ["say one", "say two"], "one", "say three", "two"),
    ("sums", ["1", "", "7", "8"], "1", "", "15"),
    ("parser", ["ping", "sign-on"], "welcome", "say next", "next"),
    ("json", ['{"a":1}', ""], "ok", '{"a":2}', "ok")])
def test_a_decoder_goes_on_after_a_crash(rig, variant, before, answer, after, then):
    site = Tills(rig, variant)
    peer = site.connect()
    send(peer, *before)
    expect(peer, answer)
    site.sync()
    site.crash()
    send(peer, after)
    expect(peer, then)


def test_a_field_may_be_larger_than_a_row_and_then_shrink(rig):
    site = Tills(rig, "batches")
    peer, texts = site.connect(), [letter * 900_000 for letter in "abc"]
    send(peer, *(f"say {text}," for text in texts), "ping")
    expect(peer, "pong")
    site.crash()
    send(peer, "say end", "notes")
    expect(peer, *texts, "end", "notes 2")


def test_a_timer_sees_a_field_set_back(rig):
    site = Tills(rig, "group", "reports")
    loser = lose_a_race(site, "count,wait gate", "say a", "say b")
    expect(loser, "count 2", "a", "b")
    site.wait("reports 3")


def test_a_codec_numbers_each_committed_write_once_whatever_channel_active_does(rig):
    site = Tills(rig, "group", "numbering")
    peer = lose_a_race(site, "count,wait gate")
    expect(peer, "1/1 count 2")
    site.crash()
    send(peer, "say next,close")
    expect(peer, "2/2 next")
    assert peer.recv(1) == b""


def test_steps_that_write_to_each_others_codecs_both_commit(rig):
    site = Tills(rig, "group", "numbering")
    peers = [site.connect(), site.connect()]
    for number, peer in enumerate(peers):
        send(peer, f"all from-{number},wait gate")
    site.wait("at gate", 2)
    site.open("gate")
    for peer in peers:
        lines = [read_line(peer), read_line(peer)]
        assert [line[0] for line in lines] == ["1", "2"]
        assert {line.split()[1] for line in lines} == {"from-0", "from-1"}


def test_a_message_that_waits_for_an_encoder_is_as_it_was_written_and_precedes_a_close(rig):
    site = Tills(rig, "numbering")
    writer, reader = site.connect(), site.connect()
    send(reader, "name reader,say ok")
    expect(reader, "1/1 ok")
    send(writer, "reuse,kick reader,all late")
    expect(reader, "2/1 first")
    assert reader.recv(1) == b""


def test_contended_payments_are_numbered_without_a_gap_or_a_repeat_through_kills(rig):
    site = Tills(rig, "group", "upstream", "numbers", "remembers")
    upstream, peers, each = site.accept(), [site.connect() for _ in range(8)], 60
    expect(upstream, "1 sign-on")
    payments = [[f"pay-{till}-{n}" for n in range(each)] for till in range(len(peers))]
    got = []
    for start in range(0, each, 20):
        for peer, own in zip(peers, payments):
            send(peer, *(f"tell {payment},remember,count" for payment in own[start:start + 20]))
        while len(got) <= start * len(peers):
            got.append(read_line(upstream).split())
        site.crash()
    while len(got) < each * len(peers):
        got.append(read_line(upstream).split())
    assert [int(number) for number, _ in got] == list(range(2, 2 + len(got)))
    counts = set()
    for peer, own in zip(peers, payments):
        assert [payment for _, payment in got if payment in own] == own
        for number in range(each):
            expect(peer, f"remembered {number + 1}")
            counts.add(read_line(peer))
    assert counts == {f"count {number + 1}" for number in range(len(got))}


@pytest.mark.parametrize("variant, message", [
    ("undeclared", "Keepers$Undeclared.forgotten"), ("zlib", "JdkZlibEncoder.deflater"),
    ("unstorable", "Keepers$Unstorable.writer cannot be kept"),
    ("mutable-at-first", "Keepers$MutableAtFirst.lines cannot be kept"),
    ("mutable-when-active", "Keepers$MutableWhenActive.lines cannot be kept")])
def test_a_release_with_a_refused_handler_stops_and_the_sessions_stay_held(rig, variant, message):
    site = Tills(rig)
    peer = site.connect()
    site.server.kill()
    send(peer, "say served")
    site.start(variant)
    site.wait(message)
    site.wait("server closed")
    site.crash()
    expect(peer, "served")


def test_a_refused_handler_is_found_with_no_crash(rig):
    site = Tills(rig, "undeclared")
    with pytest.raises(ConnectionResetError):
        rig.connect(timeout=60).recv(1)
    site.wait("Keepers$Undeclared.forgotten")


def test_an_undeclared_attribute_is_refused_even_if_a_handler_takes_the_exception(rig):
    site = Tills(rig, "undeclared-attribute", "ignores")
    peer = site.connect()
    send(peer, "say one,")
    expect_reset(peer)
    site.wait("the attribute batch is refused")


def test_a_step_that_keeps_a_mutable_object_commits_nothing(rig):
    site = Tills(rig, "mutable-later")
    peer = site.connect()
    send(peer, "say mutable")
    assert expect_reset(peer) == b""
    site.wait("Keepers$MutableLater.lines cannot be kept, since a java.util.Collections$Unmod")


def test_a_change_that_no_step_has_made_resets_its_session(rig):
    site = Tills(rig, "exposed")
    peer = site.connect()
    send(peer, "meddle,say one")
    expect(peer, "one")
    site.open("meddle")
    site.wait("meddled")
    send(peer, "say two")
    assert expect_reset(peer) == b""
    site.wait("Keepers$Exposed.line was changed outside")


def test_a_release_may_discard_a_stored_field_only_if_it_says_so(rig):
    site = Tills(rig, "string")
    peer = site.connect()
    site.variants = ()
    site.crash()
    site.wait("no handler keeps [Keepers$InString.batch]")
    site.wait("server closed")
    site.crash("drops-string", "remembers")
    send(peer, "remember")
    expect(peer, "remembered 1")


def test_a_session_is_held_if_its_new_pipeline_has_a_handler_that_a_step_removed(rig):
    site = Tills(rig)
    peer = site.connect()
    send(peer, "name till,remove,say removed")
    expect(peer, "removed")
    site.crash()
    site.wait("added or removed a Codecs$FirstOfList")
    send(peer, "say served")
    assert select.select([peer], [], [], 0.5)[0] == []
    site.crash("stays-removed")
    expect(peer, "served")


def test_so_it_is_if_a_step_has_made_a_handler_with_other_constants(rig):
    site = Tills(rig)
    peer = site.connect()
    send(peer, "latin,say replaced")
    expect(peer, "replaced")
    site.crash()
    site.wait("added or removed a io.netty.handler.codec.string.StringDecoder")

"""Packets that are damaged, oddly built or oddly laid out in memory."""
import os
import socket

import pytest

from harness import LEGACY, Stage, packet, pattern
from support import NO_DELAY, answer, carries_on, ignore_output, say, spliced

WHEN = pytest.mark.parametrize("held", [False, True], ids=["live", "held"])
HOP_BY_HOP, DESTINATION_OPTIONS = 0, 60


@pytest.fixture
def stage(rig, address):
    return Stage(rig, address)


def crash_if(held, stage):
    if held:
        stage.crash()
        stage.rig.wait_status(held=1)


def resume_and_carry_on(stage, peer, session, **position):
    peer.listen(0.1)
    session = stage.replace(session, **position)
    peer.expect_open_window()
    assert session.try_read() is None
    carries_on(peer, session)


@WHEN
def test_damaged_data_is_not_kept(link, stage, held):
    peer, session = stage.script(link)
    say(peer, session, 100)
    crash_if(held, stage)
    peer.inject(peer.segment(b"?" * 1000), damaged=True)
    resume_and_carry_on(stage, peer, session, input=100)


@WHEN
@pytest.mark.parametrize("flags", ["R.", "F."])
def test_a_damaged_reset_or_fin_ends_nothing(tun, stage, held, flags):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    crash_if(held, stage)
    peer.inject(peer.segment(flags=flags), damaged=True)
    resume_and_carry_on(stage, peer, session, input=100)


@WHEN
def test_a_damaged_ack_releases_no_output(tun, stage, held):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    ignore_output(peer, session, 100)
    crash_if(held, stage)
    peer.inject(peer.segment(ack=100), damaged=True)
    assert stage.replace(session, input=100, output_end=100).output_start == 0


@WHEN
@pytest.mark.parametrize("seq", [2**30, -2**30, 2**31, 50_000_000])
def test_a_segment_outside_the_window_moves_nothing(tun, stage, held, seq):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    ignore_output(peer, session, 100)
    crash_if(held, stage)
    peer.inject(peer.segment(b"?" * 100, seq=seq, flags="F.", ack=100))
    stage.crash()
    assert stage.restart().dry_run(session.ticket, input=101, output_end=100) == "input_ahead"
    session = stage.replace(session, input=100, output_end=100)
    assert session.output_start == 0
    peer.attentive = True
    carries_on(peer, session)


@WHEN
def test_data_with_an_impossible_ack_is_not_kept(tun, stage, held):
    """The kernel drops it, so the copy must not hold it either."""
    peer, session = stage.script(tun)
    say(peer, session, 100)
    crash_if(held, stage)
    peer.inject(peer.segment(b"?" * 100, ack=2**30))
    resume_and_carry_on(stage, peer, session, input=100)


def test_padding_is_not_data(tap, stage):
    peer, session = stage.script(tap, LEGACY)
    peer.padding = b"\xaa" * 6
    say(peer, session, 1)
    peer.send(pattern(1, 2))
    stage.crash()
    stage.rig.wait_status(held=1)
    peer.send()
    peer.send(pattern(2, 3))
    peer.expect(ack=1, window=0)
    session = stage.replace(session, input=1)
    assert session.read(2) == pattern(1, 3)
    assert session.try_read() is None
    carries_on(peer, session)


def test_truncated_packets_move_nothing(tap, stage):
    peer, session = spliced(stage, tap)
    whole = packet.build(peer.segment(b"?" * 20, flags="F."))
    for held in (False, True):
        crash_if(held, stage)
        for length in range(1, len(whole)):
            tap.send(whole[:length])
    resume_and_carry_on(stage, peer, session, input=100, output_end=100)


@pytest.mark.parametrize("extras", [(HOP_BY_HOP,), (DESTINATION_OPTIONS,),
                                    (HOP_BY_HOP, DESTINATION_OPTIONS)], ids=str)
def test_ip_options_and_extension_headers_are_passed_over(link, stage, extras):
    peer, session = spliced(stage, link)
    for begin in (100, 200):
        crash_if(begin == 200, stage)
        segment = peer.segment(pattern(begin, begin + 100))
        peer.transmit(segment, packet.build(segment, extras))
        if begin == 100:
            assert session.read(100) == pattern(100, 200)
    peer.expect(ack=100, window=0)
    session = stage.replace(session, input=100, output_end=100)
    assert session.read(200) == pattern(100, 300)
    peer.trace().assert_no_ack_past(100)
    carries_on(peer, session)


@WHEN
@pytest.mark.parametrize("first_size", [8, 24, 400])
@pytest.mark.parametrize("order", [1, -1], ids=["in-order", "reversed"])
def test_fragments_break_no_promise(tun, stage, held, first_size, order):
    peer, session = spliced(stage, tun)
    crash_if(held, stage)
    segment = peer.segment(pattern(100, 1100))
    peer.transmit(segment, *packet.fragments(segment, first_size)[::order])
    peer.listen()
    session = stage.replace(session, input=100, output_end=100)
    peer.send(pattern(100, 1100), seq=100)
    assert session.read(1000) == pattern(100, 1100)
    peer.listen()
    peer.trace().assert_no_ack_past(100)
    carries_on(peer, session)
    peer.expect_open_window()  # If the input has waited for long, only a commit reopens it.


@pytest.mark.parametrize("damaged", [False, True], ids=["intact", "damaged"])
def test_a_request_that_came_in_fragments_reaches_the_replacement(tun, stage, damaged):
    """The peer's timer has backed off, so it does not send the request again."""
    peer, session = stage.script(tun)
    crash_if(True, stage)
    request = peer.segment(pattern(0, 1200))
    first, last = packet.fragments(request, 1000)
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cpus)})  # A network card gives one CPU all of a peer's fragments.
    try:
        if damaged:
            peer.transmit(request, first, last[:-1] + bytes([last[-1] ^ 1]))
        peer.transmit(request, first, last)
    finally:
        os.sched_setaffinity(0, cpus)
    assert stage.replace(session).read(1200) == request.data


def test_headers_split_across_buffers_are_translated(rig, address):
    link = rig.link(ethernet=True, scatter=True)
    stage = Stage(rig, address)
    peer, session = spliced(stage, link)
    cuts = range(2, 90, 3)
    for cut in cuts:
        peer.attentive = False
        session.write(pattern(peer.rcv_nxt, peer.rcv_nxt + 1))
        peer.stream += peer.expect(seq=peer.rcv_nxt, length=1).data
        peer.rcv_nxt += 1
        data = pattern(peer.snd_nxt, peer.snd_nxt + 100)
        peer.transmit(peer.segment(data), split_at=cut)
        assert session.read(100) == data
        session.wait_pumped(write_to=peer.rcv_nxt)
    crash_if(True, stage)
    peer.listen()
    for cut in cuts:
        peer.transmit(peer.segment(pattern(peer.snd_nxt, peer.snd_nxt + 100)), split_at=cut)
        peer.expect(ack=100, window=0)
    peer.attentive = True
    session = stage.replace(session, input=100, output_end=peer.rcv_nxt)
    assert session.read(peer.snd_nxt - 100) == pattern(100, peer.snd_nxt)
    carries_on(peer, session)


@WHEN
def test_a_commit_point_and_a_fin_inside_a_merged_packet(link, stage, held):
    peer, session = spliced(stage, link)
    crash_if(held, stage)
    peer.transmit(peer.segment(pattern(100, 40_100), flags="F."), merged_mss=1400)
    if held:
        peer.expect(ack=100, window=0, length=0)
        session = stage.replace(session, input=100, output_end=100)
    assert session.read(40_001) == pattern(100, 40_100)
    session.commit(20_001)
    peer.expect(ack=20_001)
    session = stage.replace(session, input=20_001, output_end=100)
    assert session.read(30_000) == pattern(20_001, 40_100)
    peer.trace().assert_no_ack_past(20_001)
    session.commit(40_100, input_ended=True)
    peer.expect(ack=40_101)
    answer(peer, session, 100)


def test_urgent_data_keeps_its_place_in_the_stream(stage):
    talk = stage.open(options=[NO_DELAY])
    for crash in (False, True, False, True):
        for _ in range(2):
            talk.peer_sends(10)
            talk.peer.send(pattern(talk.sent, talk.sent + 5), socket.MSG_OOB)
            talk.sent += 5
        talk.app_reads(20)
        talk.app_commits(talk.read - 7)
        if crash:
            stage.suffer()
        talk.verify()

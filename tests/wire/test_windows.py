"""Closed windows, scale factors and queued output across a crash."""
import socket

import pytest

from harness import Offer, PuppetError, Stage, pattern, wait_until
from support import (SMALL_RECEIVE_BUFFER, STATES, carries_on, peer_window_closed, reset_by, say,
                     set_tcp_options)

SMALL_BUFFERS, LARGE_BUFFERS = "4096 32768 32768", "4096 1000000 200000000"


@pytest.mark.parametrize("state", STATES)
@pytest.mark.parametrize("options", [("window_scaling", "sack", "timestamps"), ()],
                         ids=["modern", "legacy"])
def test_both_directions_finish_after_a_crash(rig, address, options, state):
    set_tcp_options(rig.net.terminal, options)
    stage = Stage(rig, address)
    talk = stage.open(options=[SMALL_RECEIVE_BUFFER])
    talk.exchange()
    state(talk)
    stage.suffer("crash", 0.5)
    talk.verify()


def test_a_paused_session_stays_closed_across_a_crash(tun, stage):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    session.pause()
    edge = max(each.ack + peer.window_of(each) for each in peer.trace().to_peer)
    stage.crash()
    stage.rig.wait_status(held=1)
    peer.send(pattern(99, 100), seq=99)  # A keep-alive without a byte can leave the window open.
    peer.expect(window=0)
    session = stage.replace(session, input=100, input_paused=True)
    for each in peer.listen(1):
        assert each.ack + peer.window_of(each) <= edge
    session.pause(False)
    peer.expect_open_window()
    carries_on(peer, session)


def test_a_new_socket_takes_a_burst_into_the_window_of_the_old_one(rig, tun):
    rig.net.host.sysctl("ipv4.tcp_rmem", "4096 65536 8000000")
    stage = Stage(rig)
    peer, session = stage.script(tun, Offer(scale=7))

    def burst(session, begin, end):
        for at in range(begin, end, 1400):
            peer.send(pattern(at, min(at + 1400, end)))
        assert session.read(end - begin) == pattern(begin, end)

    def room():
        return max(each.ack + peer.window_of(each) for each in peer.trace().to_peer) - sent

    sent = 0
    while sent < 280_000:  # One large commit makes the window grow.
        burst(session, sent, sent + 14_000)
        sent += 14_000
    session.commit(sent)
    while room() < 280_000:
        assert sent < 4_000_000
        burst(session, sent, sent + 14_000)
        sent += 14_000
        session.commit(sent)
    session = stage.replace(session, input=sent)
    burst(session, sent, sent + 280_000)  # This peer repeats nothing.


@pytest.mark.parametrize("scale", [None, 0, 7, 14])
@pytest.mark.parametrize("buffers",
                         [(SMALL_BUFFERS, LARGE_BUFFERS), (LARGE_BUFFERS, SMALL_BUFFERS)],
                         ids=["growing", "shrinking"])
def test_windows_mean_the_same_after_a_splice(rig, tun, scale, buffers):
    rig.net.host.sysctl("ipv4.tcp_rmem", buffers[0])
    stage = Stage(rig)
    peer, session = stage.script(tun, Offer(scale=scale))
    peer.room_until = peer.offered = 200_000
    say(peer, session, 100)
    peer.offered = 0
    peer.send()
    stage.crash()
    rig.wait_status(held=1)
    peer.send(pattern(99, 100), seq=99)  # A keep-alive without a byte can leave the window open.
    peer.expect(window=0)
    rig.net.host.sysctl("ipv4.tcp_rmem", buffers[1])
    session = stage.replace(session, input=100)

    # All that our window invites is taken.
    window = peer.expect_open_window()
    assert 8192 <= window <= 1_000_000
    for begin in range(100, 100 + window, 1400):
        peer.send(pattern(begin, min(begin + 1400, 100 + window)))
    assert session.read(window) == pattern(100, 100 + window)

    # The peer's window is filled, and never passed.
    session.pump(write_to=1 << 20)
    wait_until(lambda: peer.rcv_nxt >= 200_000 - (1 << (scale or 0)) - 1460, "a full window")
    peer.listen()
    assert max(each.end for each in peer.trace().to_peer if each.length) <= peer.offered


def test_a_new_socket_takes_all_that_the_old_ones_window_allowed(rig, tun):
    rig.net.host.sysctl("ipv4.tcp_rmem", LARGE_BUFFERS)
    stage = Stage(rig)
    peer, session = stage.script(tun, Offer(scale=7))
    while peer.snd_nxt < 400_000 and peer.expect_open_window() < 210_000:
        say(peer, session, 1400)
    start = peer.snd_nxt
    assert peer.expect_open_window() >= 210_000
    stage.crash()
    rig.net.host.sysctl("ipv4.tcp_rmem", "4096 32768 200000000")
    session = stage.replace(session, input=start)
    for begin in range(start, start + 210_000, 1400):  # Each is sent once.
        peer.send(pattern(begin, begin + 1400))
    assert session.read(210_000) == pattern(start, start + 210_000)


def test_a_small_mss_is_kept_after_a_splice(tun, stage):
    peer, session = stage.script(tun, Offer(mss=200))
    say(peer, session, 100)
    session = stage.replace(session, input=100)
    session.pump(write_to=10_000)
    peer.expect_stream(pattern(0, 10_000))
    assert max(each.length for each in peer.trace().to_peer) <= 200 - 12


@pytest.fixture
def backlog(stage):
    """A session with far more unacknowledged output than a send buffer holds, and a bystander."""
    talk, bystander = stage.open(options=[SMALL_RECEIVE_BUFFER]), stage.open()
    talk.exchange()
    bystander.exchange()
    peer_window_closed(talk, 16 << 20)
    yield talk
    bystander.verify()


def test_a_large_backlog_is_replayed(stage, backlog):
    stage.suffer()
    backlog.peer_reads(5 << 20)
    stage.suffer()
    backlog.verify()


def test_a_large_backlog_is_replayed_to_a_half_closed_peer(stage, backlog):
    backlog.peer.shutdown(socket.SHUT_WR)
    backlog.app_reads_end()
    backlog.app_commits_end()
    stage.suffer()
    backlog.verify(up=0)


def test_a_peer_that_resets_during_the_replay_ends_only_its_session(stage, backlog):
    stage.suffer()
    backlog.peer_reads(1 << 20)
    reset_by(backlog.peer)
    with pytest.raises(PuppetError, match="ECONNRESET|EPIPE|reset_by_peer"):
        backlog.session.wait_pumped(write_to=backlog.written)
    assert backlog.session.end_reason() == "reset_by_peer"
    backlog.session.abort()
    stage.rig.wait_status(live=1, held=0)


@pytest.mark.parametrize("fault", ["crash", "table-lost"])
def test_a_lost_window_update_is_found_by_our_probes(tun, stage, fault):
    peer, session = stage.script(tun, Offer(scale=0))
    peer.room_until = 65_535
    session.pump(write_to=100_000)
    wait_until(lambda: peer.rcv_nxt == 65_535, "a full window")
    if fault == "crash":
        session = stage.replace(session, output_end=100_000)
        session.pump(write_to=100_000)
    else:
        stage.rig.drop_state()
    peer.listen(1)
    peer.room_until = 200_000
    peer.expect_stream(pattern(0, 100_000))


def test_input_that_the_copy_has_no_room_for_is_sent_again(rig):
    stage = Stage(rig, top="input_copy_mib = 1")
    talks = [stage.open() for _ in range(8)]
    for talk in talks:
        talk.exchange(20 << 20, 0)
    for talk in talks:
        talk.peer_sends(500_000)
        talk.app_reads(1000)
    stage.suffer("crash", 1)
    for talk in talks:
        talk.verify()

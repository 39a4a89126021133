"""Sessions that meet a crash before the application knows them."""
import socket
import struct

import pytest

from harness import (HOST, LEGACY, PORT, Offer, ScriptedPeer, Stage, expect_reset, packet, pattern,
                     receive, wait_until)
from harness.link import PEER
from harness.segment import MSS, SACK_PERMITTED, SCALE, TIMESTAMPS, Segment
from support import carries_on, set_tcp_options

FAST_OPEN, MPTCP, EXPERIMENT = 34, 30, 253


@pytest.mark.parametrize("accepted", [False, True], ids=["accept-queue", "no-ticket-saved"])
@pytest.mark.parametrize("crashes", [1, 2])
def test_unknown_sessions_reach_the_replacement_as_new(rig, address, accepted, crashes):
    stage = Stage(rig, address)
    peers = [rig.connect(address) for _ in range(20)]
    for number, peer in enumerate(peers):
        peer.sendall(b"%03d" % number)
    peers[0].shutdown(socket.SHUT_WR)
    for _ in peers if accepted else ():
        stage.app.accept().read(3)
    for _ in range(crashes):
        stage.suffer()
        sessions = [stage.app.accept() for _ in peers]
    for session in sessions:
        session.write(session.read(3))
    for number, peer in enumerate(peers):
        assert receive(peer, 3) == b"%03d" % number
        stage.capture.trace(peer).assert_only_stalled()
        stage.capture.trace(peer).assert_no_ack_past(0)
    assert stage.app.try_accept() is None


@pytest.mark.parametrize("back_first", [False, True], ids=["during-outage", "after-return"])
def test_a_handshake_is_finished_across_a_crash(link, stage, back_first):
    peer = ScriptedPeer(link)
    stage.rig.witnesses.append(peer.trace)
    peer.send_syn()
    peer.expect("S.")
    stage.crash()
    if back_first:
        stage.restart()
    peer.send()
    peer.send(pattern(0, 100))
    if not back_first:
        peer.expect(ack=0, window=0)
        stage.restart()
    session = stage.app.accept()
    assert session.read(100) == pattern(0, 100)
    carries_on(peer, session)


def test_a_successor_answers_a_repeated_syn_as_its_predecessor_did(link, stage):
    peer = ScriptedPeer(link)
    stage.rig.witnesses.append(peer.trace)
    peer.send_syn()
    first = peer.expect("S.")
    stage.suffer()
    peer.send_syn()
    assert peer.expect("S.").seq == first.seq
    peer.send(pattern(0, 100))
    session = stage.app.accept()
    peer.send(pattern(0, 100), seq=0)  # As a TCP would, if the first copy met the splice.
    assert session.read(100) == pattern(0, 100)
    carries_on(peer, session)


def test_a_peer_that_missed_the_syn_ack_connects_after_the_crash(rig, stage):
    stage.open().exchange()  # With no session to wait for, a repeated SYN would be refused.
    earlier = len(stage.capture.segments())
    peer = rig.net.terminal.open_socket()
    peer.setblocking(False)
    with rig.net.dropping(f"tcp sport {PORT}"):
        peer.connect_ex((HOST, PORT))
        wait_until(lambda: any(each.flags == "S." for each in stage.capture.segments()[earlier:]))
        stage.crash()
    stage.restart()
    peer.settimeout(20)
    peer.sendall(b"hello")
    session = stage.app.accept()
    assert session.read(5) == b"hello"
    session.write(b"welcome")
    assert receive(peer, 7) == b"welcome"


def test_a_syn_during_the_outage_is_answered_and_its_connection_is_offered(rig, tun, address):
    stage = Stage(rig, address)
    stage.open().exchange()
    stage.crash()
    peer = ScriptedPeer(tun, address).connect()
    stage.restart()
    carries_on(peer, stage.app.accept())


def test_a_syn_is_answered_although_the_last_sweep_missed_the_only_session(rig, link, stage):
    first = ScriptedPeer(link)
    first.send_syn()
    first.expect("S.")
    rig.cli("reload")  # Asks for a sweep, which finds no session yet.
    first.listen(0.7)
    stage.daemon.freeze()
    first.send()
    stage.app.accept()
    stage.crash()
    rig.connect()
    stage.daemon.thaw()
    rig.wait_status(held=2)


def test_accept_works_while_the_daemon_is_dead(stage):
    stage.daemon.kill()
    talk = stage.open()
    talk.exchange()
    talk.peer_sends(100)
    stage.suffer("crash-without-daemon")
    talk.verify()


def test_options_that_cannot_be_carried_are_not_agreed(rig, link):
    rig.net.host.sysctl("ipv4.tcp_ecn", 1)
    rig.net.host.sysctl("ipv4.tcp_fastopen", 0x603)  # On every listener, and with no cookie.
    stage = Stage(rig)
    peer = ScriptedPeer(link, offer=Offer(sack=False))
    peer.send_syn("SEW", {FAST_OPEN: b"", MPTCP: b"\x01\x01", EXPERIMENT: b"\x12\x34"})
    syn_ack = peer.expect("S.")
    assert syn_ack.flags == "S." and set(syn_ack.options) == {MSS, SCALE, TIMESTAMPS}
    peer.send()
    carries_on(peer, stage.replace(stage.app.accept()))


@pytest.mark.parametrize("asked", [False, True], ids=["default", "turned-on"])
def test_sack_is_agreed_only_if_the_service_turns_it_on(rig, tun, asked):
    stage = Stage(rig, ask_for_sack=asked)
    peer, session = stage.script(tun)
    assert peer.agreed(SACK_PERMITTED) == asked
    carries_on(peer, stage.replace(session))


def test_sack_is_not_agreed_without_timestamps(rig, tun):
    stage = Stage(rig, ask_for_sack=True)
    peer, session = stage.script(tun, Offer(timestamps=False))
    assert not peer.agreed(SACK_PERMITTED)
    carries_on(peer, stage.replace(session))


@pytest.mark.parametrize("fast_open", [1, 0x603], ids=["default", "without-cookies"])
def test_data_on_a_syn_is_not_acknowledged(rig, tun, fast_open):
    rig.net.host.sysctl("ipv4.tcp_fastopen", fast_open)
    Stage(rig)
    peer = ScriptedPeer(tun, offer=LEGACY)
    tun.send(packet.build(Segment(peer.local, peer.remote, "S", peer.offer.isn, 0, 1000, {},
                                  b"debit;", 6)))
    assert peer.expect("S.").ack == 0


@pytest.mark.parametrize("options", [("window_scaling", "sack", "timestamps"),
                                     ("window_scaling", "sack"), ()], ids=len)
def test_a_session_made_with_a_syn_cookie_survives(rig, address, options):
    rig.net.host.sysctl("ipv4.tcp_syncookies", 2)
    set_tcp_options(rig.net.terminal, options)
    stage = Stage(rig, address)
    cookies = rig.net.host.counters()["TcpExtSyncookiesRecv"]
    talk = stage.open()
    talk.exchange(300_000, 300_000)
    assert rig.net.host.counters()["TcpExtSyncookiesRecv"] == cookies + 1
    talk.peer_sends(100)
    stage.suffer()
    talk.verify(300_000, 300_000)


def test_a_syn_cookie_takes_the_place_of_a_refilled_tombstone(rig):
    """Neither has a socket, which does not make the SYN-ACK the old session's."""
    rig.net.host.sysctl("ipv4.tcp_syncookies", 2)
    rig.start_daemon()
    app = rig.start_puppet()
    old = rig.connect(source_port=41000)
    app.accept().abort()
    expect_reset(old)
    old.close()
    rig.drop_state()
    new = rig.connect(source_port=41000, timeout=10)
    new.sendall(b"again")
    assert app.accept().read(5) == b"again"


def test_half_open_connections_crowd_out_nobody(rig, tun):
    rig.net.host.sysctl("core.somaxconn", 128)
    stage = Stage(rig)
    old = stage.open()
    old.exchange()
    options = {MSS: struct.pack("!H", 1460), SACK_PERMITTED: b""}
    for port in range(1024, 9024):
        tun.send(packet.build(Segment((PEER, port), (HOST, PORT), "S", port, 0, 1000, options,
                                      b"", 0)))
    new = stage.open()
    new.exchange()
    stage.suffer()
    for talk in (old, new, stage.open()):
        talk.verify()
    assert stage.app.try_accept() is None
    rig.wait_status(live=3, held=0)

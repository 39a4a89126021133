"""Connections that the application has yet to accept when the table or the listener is lost."""
import socket
from fcntl import ioctl
from termios import TIOCOUTQ

import pytest

from harness import (HOST, LEGACY, Offer, ScriptedPeer, Stage, expect_reset, pattern, receive,
                     wait_until)
from harness.network import endpoint
from operating import SMALL, ask, reload


def connect(stage, count):
    """Peers that have each sent 1,000 bytes, and wait in the accept queue."""
    peers = [stage.rig.connect(stage.address) for _ in range(count)]
    for peer in peers:
        peer.sendall(pattern(0, 1000))
    wait_until(lambda: stage.rig.status()["uncommitted_bytes"] == 1000 * count, "their input")
    return peers


def accept(stage, peer):
    talk = stage.accept(peer, lambda: stage.capture.trace(peer))
    talk.sent = 1000
    return talk


def half_open(stage, link, offer=Offer()):
    """A peer that believes itself connected, although its final ACK was lost."""
    peer = ScriptedPeer(link, stage.address, offer)
    stage.rig.witnesses.append(peer.trace)
    peer.attentive = False
    peer.send_syn()
    peer.expect("S.")
    return peer


@pytest.mark.parametrize("options", [(), ("sack", "timestamps", "window_scaling")], ids=len)
@pytest.mark.parametrize("then", ["crash", "table-lost", "crash-then-table-lost"])
def test_the_accept_queue_outlives_the_table(rig, address, options, then):
    for option in ("sack", "timestamps", "window_scaling"):
        rig.net.terminal.sysctl(f"ipv4.tcp_{option}", int(option in options))
    stage = Stage(rig, address, top=SMALL)
    [peer] = connect(stage, 1)
    rig.drop_state()
    talk = accept(stage, peer)
    assert talk.session.protected
    talk.app_reads(1000)
    talk.assert_only_commits_acknowledged()
    talk.app_commits(600)
    wait_until(lambda: talk.trace().acknowledged() == 600, "the commit's ACK")
    stage.suffer(then)
    talk.app_commits()
    talk.verify(200_000, 200_000)


def test_a_queued_connection_that_has_ended_its_input_outlives_the_table(rig, stage):
    peer = rig.connect(stage.address)
    # In one segment, since a retransmission meets a zero window that would hold the FIN back.
    peer.sendall(pattern(0, 1000), socket.MSG_MORE)
    peer.shutdown(socket.SHUT_WR)
    wait_until(lambda: "CLOSE-WAIT" in rig.net.host.run("ss", "-Htn"), "the FIN")
    rig.drop_state()
    talk = accept(stage, peer)
    talk.app_reads(1000)
    talk.app_reads_end()
    talk.assert_only_commits_acknowledged()
    talk.app_commits_end()
    wait_until(lambda: talk.trace().acknowledged() == 1001, "the FIN's ACK")
    stage.suffer()
    talk.app_writes(100)
    talk.peer_reads()
    talk.trace().assert_only_stalled()


def test_a_connection_waits_for_its_owner_to_rejoin(rig, stage):
    [peer] = connect(stage, 1)
    stage.app.process.freeze()
    rig.drop_state()
    stage.daemon.kill()
    stage.app.process.thaw()
    assert stage.app.try_accept() is None
    stage.daemon = rig.start_daemon()
    talk = accept(stage, peer)
    talk.verify()
    stage.suffer()
    talk.verify()


def test_a_connection_that_was_to_be_left_alone_stays_unprotected(rig):
    stage = Stage(rig, top=SMALL, service="drain = true")
    peer = rig.connect()
    peer.sendall(b"hello")
    rig.wait_status(unprotected=1)
    rig.drop_state()
    session = stage.app.accept()
    assert not session.protected and session.read(5) == b"hello"
    session.write(b"welcome")
    assert receive(peer, 7) == b"welcome"


def acknowledged_at_once(rig, address=HOST):
    peer = rig.connect(address)
    peer.sendall(b"hello")
    wait_until(lambda: ioctl(peer, TIOCOUTQ, bytes(4)) == bytes(4), "the kernel's ACK")
    return peer


@pytest.mark.parametrize("opened", ["draining", "detached"])
def test_input_that_was_acknowledged_at_once_is_never_protected_later(rig, address, opened):
    stage = Stage(rig, address, top=SMALL, service="drain = true")
    if opened == "draining":
        peer = acknowledged_at_once(rig, address)
        reload(rig)
        rig.drop_state()
    else:
        rig.cli("detach")
        assert stage.daemon.wait() == 0
        peer = acknowledged_at_once(rig, address)
        rig.start_daemon(top=SMALL)
    session = stage.app.accept()
    assert not session.protected and session.read(5) == b"hello"
    session.write(b"welcome")
    assert receive(peer, 7) == b"welcome"


def test_input_that_may_have_been_acknowledged_is_reset(rig):
    """With a SYN cookie the socket cannot say how it opened."""
    rig.net.host.sysctl("ipv4.tcp_syncookies", 2)
    stage = Stage(rig, top=SMALL, service="drain = true")
    peer, silent = acknowledged_at_once(rig), rig.connect()
    rig.wait_status(unprotected=2)
    reload(rig)
    rig.drop_state()
    session = stage.app.accept()
    assert expect_reset(peer) == b""
    silent.sendall(b"later")
    assert session.protected and session.read(5) == b"later"


@pytest.mark.parametrize("offer", [Offer(mss=700), LEGACY], ids=["modern", "legacy"])
@pytest.mark.parametrize("speaks", [True, False], ids=["speaks", "silent"])
def test_a_handshake_outlives_the_table(rig, link, stage, offer, speaks):
    peer = half_open(stage, link, offer)
    rig.drop_state()
    peer.attentive = True  # It answers the probe that the kernel's next SYN-ACK becomes.
    if speaks:
        peer.send(pattern(0, 100))
    session = stage.replace(stage.app.accept())
    peer.send(pattern(0, 100), seq=0)
    assert session.read(100) == pattern(0, 100)
    peer.trace().assert_no_ack_past(0)
    session.write(pattern(0, 5000))
    peer.expect_stream(pattern(0, 5000))
    assert max(each.length for each in peer.trace().to_peer) <= offer.mss


def test_a_gateway_loses_no_queued_connection_with_the_table(rig):
    rig.start_daemon(top=SMALL)
    gateway = rig.start_gateway()
    gateway.freeze()
    terminals = [rig.terminal() for _ in range(150)]
    for each in terminals:
        each.send()
    rig.drop_state()
    gateway.thaw()
    for each in terminals:
        each.receive()
    gateway.kill()
    rig.start_gateway()
    for each in terminals:
        each.exchange()
    assert ask(rig, "resets") == []


@pytest.mark.parametrize("fault", ["crash", "crash-without-daemon"])
def test_a_silent_peer_whose_final_ack_was_lost_is_found_after_a_crash(rig, link, address, fault):
    stage = Stage(rig, address, top=SMALL)
    peer = half_open(stage, link)
    stage.suffer(fault)
    peer.attentive = True  # It answers a SYN-ACK, as any connected peer does, and no more.
    session = stage.app.accept(40)
    session.write(pattern(0, 100))
    peer.expect_stream(pattern(0, 100))
    assert len({each.seq for each in peer.trace().to_peer if "S" in each.flags}) == 1


def test_an_offer_is_taken_between_the_resumes_of_other_sessions(rig, stage):
    talk = stage.open()
    talk.exchange()
    stage.crash()
    connect(stage, 1)
    stage.app = rig.start_puppet(listen=None)
    stage.app.call("take_turn")
    talk.resume(stage.app)
    stage.app.finish_recovery()
    stage.app.listen(endpoint(stage.address))

    def turn():
        stage.app.call("take_turn")
        talk.session.drop()
        talk.resume(stage.app)
        return stage.app.try_accept()

    assert wait_until(turn, "the connection from the outage").read(1000) == pattern(0, 1000)

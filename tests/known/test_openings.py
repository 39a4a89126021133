"""Connections that are being opened, or opened again from the same port."""
import select
import socket
import time
from dataclasses import replace

import pytest

from harness import (HOST, PORT, TERMINAL, Offer, PuppetError, ScriptedPeer, Stage, receive,
                     wait_until)
from harness.segment import MSS, Segment
from known import PROMPTLY, known_issue, start_python


def redial(old, **offer):
    """The peer dials from the same port, and resets a stray ACK as RFC 9293 3.10.7.3 says."""
    old.power_off()
    peer = ScriptedPeer(old.link, offer=replace(old.offer, **offer))
    for _ in range(2 * PROMPTLY):
        peer.send_syn()
        heard = peer.listen(0.5)
        if peer.syn_ack:
            return peer.send()
        for each in heard:
            peer.inject(Segment(peer.local, peer.remote, "R", each.ack, 0, 0, {}, b"", 0))
    pytest.fail("no SYN of the new connection was answered")


def closed_by_the_application(stage, link):
    """Leaves the host's socket in TIME-WAIT."""
    peer, session = stage.script(link, Offer(isn=2**30, first_timestamp=3_600_000))
    session.end_output()
    wait_until(session.end_acknowledged, "the ACK for our FIN")
    peer.send(flags="F.")
    assert session.read(1) == b""
    session.commit(0, input_ended=True)
    peer.expect(ack=1)
    session.close()
    return peer


@known_issue("W7", "a half-open connection keeps a new SYN from the same port out")
def test_a_peer_dials_again_in_the_middle_of_a_handshake(link, stage):
    peer = ScriptedPeer(link)
    peer.send_syn()
    peer.expect("S.")
    redial(peer, isn=2**30, first_timestamp=10_000)
    stage.app.accept()


@known_issue("A1", "TIME-WAIT keeps out a peer whose clock has started anew")
def test_a_restarted_peer_dials_a_port_that_is_in_time_wait(link, stage):
    redial(closed_by_the_application(stage, link), isn=1000, first_timestamp=10_000)
    stage.app.accept()


@known_issue("R5", "in an outage, TIME-WAIT keeps a new SYN from the same port out")
def test_a_peer_dials_a_port_that_is_in_time_wait_during_an_outage(rig, link, stage):
    stage.open().exchange()
    peer = closed_by_the_application(stage, link)
    with stage.outage("crash"):
        rig.wait_status(held=1)
        redial(peer, isn=2**30 + 10**6, first_timestamp=3_700_000)
    stage.app.accept()


@known_issue("A4", "the SYN-ACK that is made in an outage ignores the host's MSS clamp")
def test_a_connection_that_opens_in_an_outage_obeys_the_mss_clamp(rig):
    rig.net.host.nft("table inet clamp {" + "".join(
        f"chain {hook} {{ type filter hook {hook} priority mangle;"
        " tcp flags syn tcp option maxseg size set 1200; };"
        for hook in ("prerouting", "postrouting")) + "}")
    stage = Stage(rig)
    earlier = stage.open()
    earlier.exchange()
    stage.crash()
    rig.wait_status(held=1)
    syn_acks = [stage.capture.trace(each).to_peer[0] for each in (earlier.peer, rig.connect())]
    offers = [int.from_bytes(each.options[MSS], "big") for each in syn_acks]
    assert max(offers) <= 1200, offers


@known_issue("K41", "a table loss resets a connection that the application has not yet taken",
             timing=True)
@pytest.mark.parametrize("how", ["syn-cookie", "crash"])
def test_a_connection_that_waits_to_be_accepted_outlasts_a_table_loss(rig, stage, how):
    rig.net.host.sysctl("ipv4.tcp_syncookies", 2 if how == "syn-cookie" else 1)
    peer = rig.connect()
    peer.sendall(b"hello")
    stage.suffer("crash-then-table-lost" if how == "crash" else "table-lost")
    session = wait_until(lambda: stage.app.try_accept() or select.select([peer], [], [], 0)[0],
                         "the session, or its reset")
    assert session != [peer], "the peer was reset"
    session.write(session.read(5))
    assert receive(peer, 5) == b"hello"


@known_issue("K42", "the SYN that looks for an old peer resets its new connection", timing=True)
def test_a_peer_that_is_dialling_from_its_old_port_connects_after_a_reboot(rig, stage):
    talk = stage.open(source_port=5000)
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    rig.net.replace_host()
    talk.peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
    talk.peer.close()
    (rig.dir / "control.sock.gateway.records").unlink()
    rig.start_daemon()
    rig.net.host_up()
    app, peer = rig.start_puppet(), rig.net.terminal.open_socket()
    peer.bind((TERMINAL, 5000))
    peer.setblocking(False)
    with rig.net.dropping("iifname to-terminal tcp flags == syn"):
        peer.connect_ex((HOST, PORT))
        with pytest.raises(PuppetError, match="rebooted"):
            talk.resume(app)
        time.sleep(2)
    assert select.select([], [peer], [], 10)[1]
    assert peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    app.accept()


SIGNS_ON = """
import holdfast, sys
class Switch(holdfast.Handler):
    def on_open(self, connection):
        connection.send(b"sign on")
    def on_input(self, connection, data):
        return len(data)
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 upstreams=["198.18.0.2:9000"], if_taken=holdfast.IfTaken.TAKE_OVER)
holdfast.Server(options, Switch()).run()
"""


@known_issue("A8", "a frozen gateway keeps the upstream that it was dialling", timing=True)
def test_a_successor_gets_the_upstream_that_a_frozen_gateway_was_dialling(rig):
    """The upstream serves one connection at a time."""
    listener = rig.net.terminal.open_socket()
    listener.bind((TERMINAL, 9000))
    listener.listen()
    listener.settimeout(20)
    rig.start_daemon(service=f'upstreams = ["{TERMINAL}:9000"]')
    capture = rig.capture()
    with rig.net.dropping("tcp dport 9000"):
        old = start_python(rig, SIGNS_ON)
        wait_until(capture.segments, "the SYN")
        old.freeze()
    first = rig.cleanup.enter_context(listener.accept()[0])
    start_python(rig, SIGNS_ON)
    first.settimeout(2 * PROMPTLY)
    try:
        assert receive(first, 7) == b"sign on"
    except ConnectionResetError:
        with listener.accept()[0] as second:
            second.settimeout(PROMPTLY)
            assert receive(second, 7) == b"sign on"

"""Connections that are being opened, or opened again from the same port."""
import select
import socket
import time

import pytest

from harness import HOST, PORT, TERMINAL, PuppetError, receive, wait_until
from known import known_issue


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


@known_issue("Z4", "the hold of a connection that opened in the outage is not prolonged",
             timing=True)
def test_a_peer_that_connected_in_the_outage_and_is_then_unreachable_is_served_later(rig):
    hold = 6
    rig.start_daemon(hold_seconds=hold)
    gateway = rig.start_gateway(workers=1)
    older = rig.terminal()
    older.exchange()
    gateway.kill()
    newer = rig.terminal()
    rig.net.host.ip(f"route add throw {TERMINAL}")
    rig.start_gateway(workers=1)
    time.sleep(hold + 2)
    rig.net.host.ip(f"route del throw {TERMINAL}")
    older.exchange()
    newer.exchange()

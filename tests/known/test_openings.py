"""Connections that are being opened, or opened again from the same port."""
import select

import pytest

from harness import HOST, PORT, receive, wait_until
from known import known_issue


@known_issue("K41", "a table loss resets a connection that the application has not yet taken",
             timing=True, checks=3)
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


@known_issue("BO1", "a new table cannot know whether a half-open socket is shifted", timing=True)
def test_a_handshake_that_outlasts_a_table_loss_draws_no_shifted_ack(rig, stage):
    peer = rig.net.terminal.open_socket()
    peer.setblocking(False)

    def trace():
        return stage.capture.trace(peer)

    # Of the peer's SYNs only the first gets through, since a repeat would reach the new table.
    with rig.net.dropping("oifname to-terminal drop; quota over 100 bytes"):
        peer.connect_ex((HOST, PORT))
        wait_until(lambda: rig.net.host.run("ss", "-Htn", "state", "syn-recv"), "a half-open one")
        rig.drop_state()
        bare = wait_until(lambda: [each for each in trace().to_peer if "S" not in each.flags],
                          "the probe that the next SYN-ACK becomes", 60)
    assert [each.ack for each in bare] == [0] * len(bare)

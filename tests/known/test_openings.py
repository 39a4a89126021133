"""Connections that are being opened, or opened again from the same port."""
import select

import pytest

from harness import receive, wait_until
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

"""Peers that a table loss leaves waiting."""
import select
import socket
import struct

from known import PROMPTLY, known_issue


@known_issue("N11", "in an outage, an earlier session's record keeps a lost peer from its RST",
             timing=True)
def test_a_lost_connection_from_an_earlier_sessions_port_is_reset_in_the_outage(rig, stage):
    other, earlier = stage.open(), stage.open(source_port=5000)
    for each in (other, earlier):
        each.exchange()
    stage.crash()
    rig.wait_status(held=2)
    stage.daemon.kill()  # So that the record does not learn of the peer's RST.
    earlier.peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    earlier.peer.close()
    peer = rig.connect(source_port=5000)
    rig.net.replace_host()
    rig.start_daemon()
    rig.net.host_up()
    peer.sendall(b"hello")
    assert select.select([peer], [], [], PROMPTLY)[0], "no RST"

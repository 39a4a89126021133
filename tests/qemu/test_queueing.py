"""The filter's own segments pass the queueing disciplines that the build machine may lack."""
import socket

from harness import Stage

SO_TIMESTAMP = 29


def test_fq_sends_them_although_the_kernel_stamps_what_it_receives(rig):
    """fq drops a packet whose time lies far ahead on the monotonic clock, as the date does."""
    link = rig.link(ethernet=True)
    rig.net.host.run("tc", "qdisc", "replace", "dev", "peers", "root", "fq")
    rig.net.host.open_socket(kind=socket.SOCK_DGRAM).setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    stage = Stage(rig)
    peer, session = stage.script(link)
    peer.send(b"first")
    session.read(5)
    session.commit(5)
    peer.expect(ack=5)
    stage.crash()
    rig.wait_status(held=1)
    peer.send(b"second")
    peer.expect(ack=5, window=0)

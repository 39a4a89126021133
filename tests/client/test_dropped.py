"""A session whose socket has gone is held, and is as good as before once it is resumed."""
import socket

from harness import wait_until

TCP_CLOSE = 7


def test_a_session_that_is_dropped_after_both_fins_can_be_resumed(stage):
    talk = stage.open()
    talk.exchange(100, 100)
    talk.app_ends_output()
    assert talk.peer.recv(1) == b""
    talk.peer_sends(7)
    talk.peer.shutdown(socket.SHUT_WR)
    talk.app_reads(7)
    talk.app_reads_end()
    talk.session.drop()
    stage.rig.wait_status(live=0, held=1)
    talk.resume(stage.app)
    talk.app_reads(7)
    talk.app_reads_end()
    talk.app_commits_end()
    wait_until(lambda: talk.peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE,
               "the acknowledgment of the peer's FIN")


def test_a_small_receive_buffer_keeps_its_window_through_a_crash(stage):
    stage.rig.net.host.sysctl("ipv4.tcp_rmem", f"4096 131072 {512 << 20}")
    talk = stage.open()
    talk.session.keep_option(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    talk.exchange(500, 100)
    stage.suffer("crash")
    for _ in range(40):
        talk.exchange(500, 100)

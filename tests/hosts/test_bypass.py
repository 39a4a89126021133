"""With the daemon, the rules and the filter all gone, a socket's own ACK acknowledges nothing."""
import fcntl
import socket
import struct
import termios

import pytest

from harness import TERMINAL, Conversation, Stage, expect_reset, wait_until
from harness.hooks import EGRESS, Hook

UPSTREAM = 9000


def new_uplink(rig):
    """The routes to the terminals leave by eth1, and their segments still arrive by eth0."""
    host, router = rig.net.host, rig.net.router
    router.ip(f"link add second up type veth peer eth1 netns {host.path}",
              "addr add 198.18.2.1/24 dev second", "addr add fd42:2::1/64 dev second nodad")
    host.ip("link set eth1 up", "addr add 198.18.2.2/24 dev eth1",
            "addr add fd42:2::2/64 dev eth1 nodad", "route replace default via 198.18.2.1",
            "route replace ::/0 via fd42:2::1")


def lost_hook(rig):
    Hook(rig, EGRESS).detach_first()


def expect_harmless_escapes(stage, talk, bypass=lost_hook):
    """Waits until the socket's ACK and its output have really left, so it cannot pass by luck."""
    def kept_by_peer():
        return struct.unpack("i", fcntl.ioctl(talk.peer, termios.TIOCOUTQ, bytes(4)))[0]

    def escaped():
        return [each for each in talk.trace().to_peer if each.ack % 2**30 == talk.read]

    talk.exchange()
    wait_until(lambda: kept_by_peer() == 0, "the last commit's ACK")
    stage.daemon.kill()
    stage.rig.net.host.nft("flush ruleset")
    bypass(stage.rig)
    talk.peer_sends(100)
    talk.app_reads(100)
    wait_until(escaped, "the socket's own ACK")
    talk.app_writes(10)
    wait_until(lambda: any(each.length for each in escaped()), "its output")
    talk.assert_only_commits_acknowledged()
    assert kept_by_peer() == 100


@pytest.mark.parametrize("bypass", [new_uplink, lost_hook])
def test_nothing_uncommitted_is_acknowledged(rig, address, bypass):
    stage = Stage(rig, address)
    talk = stage.open()
    expect_harmless_escapes(stage, talk, bypass)
    stage.crash()
    rig.start_daemon()
    expect_reset(talk.peer)
    talk.assert_only_commits_acknowledged()


@pytest.mark.parametrize("fault", ["crash", "table-lost", "crash-then-table-lost"])
def test_nor_after_a_recovery(stage, fault):
    talk = stage.open()
    talk.exchange()
    stage.suffer(fault)
    expect_harmless_escapes(stage, talk)


@pytest.mark.parametrize("then", [(), ("crash", "table-lost"), ("crash-then-table-lost",)], ids=len)
@pytest.mark.parametrize("cookies", [0, 2], ids=["kept-syn", "cookie"])
def test_nor_by_a_socket_that_was_unclaimed_at_a_table_loss(rig, cookies, then):
    rig.net.host.sysctl("ipv4.tcp_syncookies", cookies)
    stage = Stage(rig)
    peer = rig.connect()
    rig.wait_status(live=1)
    rig.drop_state()
    talk = stage.accept(peer, lambda: stage.capture.trace(peer))
    for fault in then:
        talk.exchange()
        stage.suffer(fault)
    expect_harmless_escapes(stage, talk)


def test_nor_to_an_upstream(rig):
    stage = Stage(rig, service=f'upstreams = ["{TERMINAL}:{UPSTREAM}"]')
    listener = rig.net.terminal.open_socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind((TERMINAL, UPSTREAM))
    listener.listen()
    stage.app.finish_recovery()
    session = stage.app.connect(f"{TERMINAL}:{UPSTREAM}")
    peer, (_, port) = listener.accept()
    with peer:
        talk = Conversation(peer, session, lambda: stage.capture.trace(UPSTREAM, port))
        expect_harmless_escapes(stage, talk)


@pytest.mark.parametrize("fin", [False, True], ids=["data", "fin"])
def test_a_connection_that_opened_meanwhile_is_reset_once_its_listener_has_gone(rig, address, fin):
    """The filter has seen its SYN, but none of its SYN-ACKs."""
    stage = Stage(rig, address)
    stage.daemon.kill()
    rig.net.host.nft("flush ruleset")
    lost_hook(rig)
    peer = rig.connect(address)
    stage.crash()
    rig.start_daemon()
    stage.restart()
    if fin:
        peer.shutdown(socket.SHUT_WR)
    else:
        peer.sendall(b"request")
    expect_reset(peer)

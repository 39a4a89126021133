"""The filter shifts a SYN for a protected listener, and the host's rules then have other plans."""
import errno
import socket
import struct

import pytest

from harness import HOST, PORT, TERMINAL, Namespace, Stage, expect_reset, receive
from hosting import add_chain

PUBLISHED, BOX = "198.18.1.4", "198.18.4.2"


def publish(rig, where, match=""):
    """Gives the service's port on a second address to another program, and returns its listener."""
    host = rig.net.host
    host.ip(f"addr add {PUBLISHED}/24 dev eth0")
    home, bound = host, (PUBLISHED, 8000)
    if where == "container":
        home, bound = Namespace(), (BOX, PORT)
        rig.cleanup.callback(home.close)
        host.sysctl("ipv4.ip_forward", 1)
        host.ip(f"link add docker up type veth peer eth0 netns {home.path}",
                "addr add 198.18.4.1/24 dev docker")
        home.ip("link set eth0 up", f"addr add {BOX}/24 dev eth0",
                "route add default via 198.18.4.1")
    add_chain(host, "prerouting",
              f"ip daddr {PUBLISHED} tcp dport {PORT} {match} dnat ip to {bound[0]}:{bound[1]}",
              "dstnat")
    listener = home.open_socket()
    listener.settimeout(20)
    listener.bind(bound)
    listener.listen()
    return listener


def expect_it_to_outlive_the_filter(rig, near, listener):
    with listener.accept()[0] as far:
        far.settimeout(20)
        for command in ["status"], ["drop-state", "--yes"], ["detach"]:
            rig.cli(*command)
            for sender, receiver in (near, far), (far, near):
                sender.sendall(b"hello")
                assert receive(receiver, 5) == b"hello"


@pytest.mark.parametrize("where", ["host", "container"])
def test_the_peer_of_another_program_sees_an_ordinary_handshake(rig, where):
    listener = publish(rig, where)
    stage = Stage(rig, "0.0.0.0")
    near = rig.connect(PUBLISHED)
    trace = stage.capture.trace(near)
    assert {(each.flags, each.ack) for each in trace.to_peer} == {("S.", 0)}
    expect_it_to_outlive_the_filter(rig, near, listener)


def test_or_a_containers_refusal(rig):
    publish(rig, "container").close()
    Stage(rig, "0.0.0.0")
    with pytest.raises(ConnectionRefusedError):
        rig.connect(PUBLISHED)


def test_it_connects_even_if_the_answer_leaves_by_an_interface_without_the_filter(rig):
    listener, net = publish(rig, "container"), rig.net
    net.router.ip(f"link add back up type veth peer eth1 netns {net.host.path}",
                  "addr add 198.18.5.1/24 dev back")
    net.host.ip("link set eth1 up", "addr add 198.18.5.2/24 dev eth1",
                f"route add {TERMINAL} via 198.18.5.1")
    Stage(rig, "0.0.0.0", top='interfaces = ["eth0"]\nmax_sessions = 64')
    expect_it_to_outlive_the_filter(rig, rig.connect(PUBLISHED), listener)


def test_a_syn_that_is_diverted_only_once_opens_a_protected_session(rig):
    publish(rig, "host", "limit rate 1/day burst 1 packets")
    stage = Stage(rig, "0.0.0.0")
    peer = rig.connect(PUBLISHED)
    talk = stage.accept(peer, lambda: stage.capture.trace(peer))
    assert talk.session.protected
    talk.verify()


@pytest.mark.parametrize("answer, errors", [
    ("tcp reset", {errno.ECONNREFUSED}),
    ("icmpx admin-prohibited", {errno.EHOSTUNREACH, errno.EACCES})], ids=["reset", "icmp"])
def test_a_firewalls_rejection_reaches_the_peer(rig, address, answer, errors):
    add_chain(rig.net.host, "input", f"tcp dport {PORT} reject with {answer}")
    Stage(rig, address)
    with pytest.raises(OSError) as refusal:
        rig.connect(address, options=[(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 20)])
    assert refusal.value.errno in errors


def test_a_peer_on_the_host_itself_passes_a_rule_against_invalid_segments(rig, address):
    add_chain(rig.net.host, "input", "ct state invalid drop")
    rig.start_daemon()
    gateway = rig.start_gateway(address=address)
    terminal = rig.terminal(address, namespace=rig.net.host)
    terminal.exchange()
    gateway.kill()
    terminal.send()
    rig.start_gateway(address=address)
    terminal.exchange(100_000, 100_000)
    terminal.finish()


def test_a_peer_that_the_host_itself_translates_is_served_as_plain_tcp_by_choice(rig):
    add_chain(rig.net.host, "output", f"tcp dport 443 dnat ip to {HOST}:{PORT}", "dstnat")
    rig.start_daemon(service='unprotectable = "serve"')
    rig.start_gateway()
    terminal = rig.terminal(namespace=rig.net.host, port=443)
    terminal.exchange()
    rig.wait_status(live=0, unprotected=1)


def test_a_redial_clears_a_half_open_socket(rig, stage):
    """The first attempt vanishes without a sound, as in a power cut."""
    abort = [(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))]
    with rig.net.dropping("iifname to-terminal tcp flags != syn"):
        rig.connect(source_port=5555, options=abort).close()
    peer = rig.connect(source_port=5555)
    peer.sendall(b"hello")
    assert stage.app.accept().read(5) == b"hello"


def test_a_detach_resets_a_handshake_that_could_not_finish(rig, stage):
    with rig.net.dropping("iifname to-terminal tcp flags != syn"):
        peer = rig.connect()
        rig.cli("detach")
    peer.sendall(b"hello")
    assert expect_reset(peer) == b""

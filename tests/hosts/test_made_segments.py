"""The filter's own segments go as the socket's would, and the guards leave no trace on the wire."""
import socket
import struct
import time

import pytest

from harness import Stage, Terminal, receive, wait_until
from harness.network import HOST, HOST6, PORT, TERMINAL, TERMINAL6
from hosting import IMPATIENT, add_chain, marked_socket, outlast_an_outage

AF31 = 26
IP_MINTTL, IPV6_MINHOPCOUNT = 21, 73


class Tap:
    """The TCP packets that the host sends to the router."""

    def __init__(self, rig):
        self._socket = rig.net.router.open_socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        self._socket.bind(("to-host", 3))
        self._socket.setblocking(False)

    def headers(self):
        """For each: DSCP, flow label, hop limit, destination port and urgent pointer."""
        found = []
        while True:
            try:
                packet, (_, kind, direction, *_) = self._socket.recvfrom(100)
            except BlockingIOError:
                return found
            word = struct.unpack_from("!I", packet)[0]
            if direction == socket.PACKET_OUTGOING:
                continue
            if kind == 0x0800 and packet[9] == socket.IPPROTO_TCP:
                found.append((word >> 18 & 63, 0, packet[8],
                              *struct.unpack_from("!H14xH", packet, 22)))
            elif kind == 0x86dd and packet[6] == socket.IPPROTO_TCP:
                found.append((word >> 22 & 63, word & 0xfffff, packet[7],
                              *struct.unpack_from("!H14xH", packet, 42)))


def talk_through(stage, faults, **options):
    talk = stage.open(options=IMPATIENT, **options)
    for fault in faults:
        talk.exchange()
        with stage.outage(fault, 0.3):
            talk.peer_sends(100)
        talk.exchange()
    talk.verify()
    return talk


@pytest.mark.parametrize("labels", [0, 1])
def test_all_of_a_sessions_segments_have_the_same_ip_header(rig, address, labels):
    rig.net.host.sysctl("ipv6.auto_flowlabels", labels)
    add_chain(rig.net.host, "output", f"tcp sport {PORT} ip dscp set af31\n"
                                      f"tcp sport {PORT} ip6 dscp set af31")
    stage, tap = Stage(rig, address), Tap(rig)
    talk = talk_through(stage, ["crash", "crash"] + ["crash-then-table-lost"] * labels)
    [(dscp, label, hops, port, urgent)] = set(tap.headers())
    assert (dscp, hops, port, urgent) == (AF31, 64, talk.peer.getsockname()[1], 0)
    assert (label != 0) == (labels == 1 and address == HOST6)


def test_a_held_session_keeps_the_dscp_of_its_socket(rig, address):
    stage = Stage(rig, address)
    talk = stage.open()
    option = ((socket.IPPROTO_IP, socket.IP_TOS) if address == HOST
              else (socket.IPPROTO_IPV6, socket.IPV6_TCLASS))
    talk.session.set_option(*option, AF31 << 2)
    talk.exchange()
    stage.crash()
    tap = Tap(rig)
    talk.peer_sends(100)
    time.sleep(0.3)
    assert {each[0] for each in tap.headers()} == {AF31}


@pytest.mark.parametrize("strict_end", ["session", "peer"])
def test_a_least_hop_limit_at_either_end_lets_the_filters_segments_in(rig, address, strict_end):
    """RFC 5082: one end sends with 255, and the other refuses what has passed a second router."""
    level, hops, least = ((socket.IPPROTO_IP, socket.IP_TTL, IP_MINTTL) if address == HOST else
                          (socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, IPV6_MINHOPCOUNT))
    stage = Stage(rig, address)
    talk = stage.open(options=[(level, hops, 255)])
    talk.session.keep_option(level, hops, 255)
    talk.exchange()
    set_option = talk.session.keep_option if strict_end == "session" else talk.peer.setsockopt
    set_option(level, least, 254)
    tap = Tap(rig)
    with stage.outage("crash", 0.3):
        talk.peer_sends(100)
    talk.exchange()
    talk.verify()
    assert {each[2] for each in tap.headers()} == {255}


@pytest.mark.parametrize("set_by", ["socket", "host"])
def test_the_hop_limit_of_a_held_session_outlasts_a_table_loss(rig, address, set_by):
    if set_by == "host":
        rig.net.host.sysctl("ipv4.ip_default_ttl", 255)
        rig.net.host.sysctl("ipv6.conf.all.hop_limit", 255)
        rig.net.host.sysctl("ipv6.conf.eth0.hop_limit", 255)
    stage = Stage(rig, address)
    talk = stage.open()
    if set_by == "socket":
        talk.session.keep_option(*((socket.IPPROTO_IP, socket.IP_TTL) if address == HOST else
                                   (socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS)), 255)
    talk.exchange()
    stage.crash()
    rig.drop_state()
    tap = Tap(rig)
    talk.peer_sends(100)
    assert {each[2] for each in wait_until(lambda: list(tap.headers()), "an answer")} == {255}


@pytest.mark.parametrize("port", [0x4866, 0x4867])
def test_a_peers_port_is_not_taken_for_a_tag(stage, port):
    talk_through(stage, ["crash"], source_port=port)


def test_a_route_that_changes_in_an_outage_is_followed(rig):
    net = rig.net
    net.router.ip(f"link add back up type veth peer eth1 netns {net.host.path}",
                  "addr add 198.18.5.1/24 dev back", "addr add fd42:5::1/64 dev back nodad")
    net.host.ip("link set eth1 up", "addr add 198.18.5.2/24 dev eth1",
                "addr add fd42:5::2/64 dev eth1 nodad")

    def reroute():
        net.host.ip(f"route add {TERMINAL} via 198.18.5.1", f"route add {TERMINAL6} via fd42:5::1")
        add_chain(net.router, "forward", "iifname to-host drop")

    outlast_an_outage(rig, [HOST, HOST6], 6, meanwhile=reroute, listen="::")


def test_held_sessions_are_answered_with_neither_rules_nor_daemon(rig):
    def lose_both():
        rig.processes[0].kill()
        rig.net.host.nft("flush ruleset")

    outlast_an_outage(rig, [HOST, HOST6], 6, meanwhile=lose_both, listen="::")


def test_the_hosts_rules_stop_the_filters_segments_too(rig, address):
    stage = Stage(rig, address)
    talk = stage.open()
    talk.exchange()
    stage.crash()
    for hook in "output", "postrouting":
        add_chain(rig.net.host, hook, f"tcp sport {PORT} drop")
        tap = Tap(rig)
        talk.peer_sends(100)
        time.sleep(1.5)
        assert tap.headers() == []
        rig.net.host.nft("delete table inet site")


def test_a_link_local_peer_is_answered_in_an_outage(rig):
    rig.net.host.ip("addr add fe80::2/64 dev eth0 nodad")
    rig.start_daemon()
    gateway = rig.start_gateway(address="::")
    with rig.net.router.entered():
        where = ("fe80::2", PORT, 0, socket.if_nametoindex("to-host"))
    peer = rig.net.router.open_socket(socket.AF_INET6)
    for option in IMPATIENT:
        peer.setsockopt(*option)
    peer.settimeout(10)
    peer.connect(where)
    terminal = Terminal(peer)
    terminal.exchange()
    gateway.kill()
    time.sleep(6)
    rig.start_gateway(address="::")
    terminal.exchange()


def test_checksums_are_right_where_the_host_computes_them_before_the_filter(rig, address):
    """It does so for the resets that it sends with no socket, and without offload."""
    rig.net.host.run("ethtool", "-K", "eth0", "tx", "off")
    rig.net.terminal.run("ethtool", "-K", "eth0", "rx", "off")
    stage = Stage(rig, address, service="drain = true")
    stage.open().exchange()
    stage.crash()
    with pytest.raises(ConnectionRefusedError):
        rig.connect(address)
    assert rig.net.terminal.counters()["TcpInCsumErrors"] == 0


def test_urgent_output_goes_in_line(rig):
    rig.start_daemon(service="drain = true")
    listener = marked_socket(rig)
    listener.bind((HOST, PORT))
    listener.listen()
    peer = rig.connect()
    with listener.accept()[0] as server:
        server.send(b"stop!", socket.MSG_OOB)
        assert receive(peer, 5) == b"stop!"

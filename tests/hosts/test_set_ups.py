"""Hosts as operators set them up. On each, impatient terminals outlast an outage of 20 s."""
import re
from pathlib import Path

import pytest

from harness.network import HOST, HOST6, PORT, TERMINAL, TERMINAL6, family_of
from hosting import add_chain, outlast_an_outage, send_in_halves

BOTH = [HOST, HOST6]
SHARED = ["198.18.7.1", "fd42:7::1"]  # Addresses that a balancer shares with its servers.
PAGE = Path(__file__).parents[2] / "docs/hosts.md"


def outlast(rig, addresses=BOTH, **how):
    outlast_an_outage(rig, addresses, listen="::", **how)


def share_addresses(net, via, via6):
    net.host.ip(f"addr add {SHARED[0]}/32 dev lo", f"addr add {SHARED[1]}/128 dev lo")
    net.router.ip(f"route add {SHARED[0]} via {via}", f"route add {SHARED[1]} via {via6}")


def test_direct_server_return_at_layer_2(rig):
    """Requests bear the balancer's link address, and whatever is sent back there is lost."""
    share_addresses(rig.net, HOST, HOST6)
    rig.net.router.nft(f"""table netdev balancer {{ chain out {{
        type filter hook egress device to-host priority 0
        tcp dport {PORT} ether saddr set 02:00:00:00:0b:0b
    }}; }}""")
    outlast(rig, SHARED)


def test_direct_server_return_through_a_tunnel(rig):
    net = rig.net
    for namespace, remote, end in (net.router, HOST, 1), (net.host, "198.18.1.1", 2):
        namespace.ip(f"link add tunnel up type vxlan id 7 remote {remote} dstport 4789",
                     f"addr add 198.18.8.{end}/24 dev tunnel",
                     f"addr add fd42:8::{end}/64 dev tunnel nodad")
    share_addresses(net, "198.18.8.2", "fd42:8::2")
    add_chain(net.router, "forward", "iifname tunnel drop")
    outlast(rig, SHARED)


def test_the_documented_firewall_and_path_mtu_discovery(rig):
    block = re.search(r"(?ms)^```\n(chain input.*?)^```", PAGE.read_text())[1]
    for hook, openings in re.findall(r"chain (\w+) {([^}]*)}", block):
        add_chain(rig.net.host, hook, f"""{openings}
            ct state invalid drop
            ct state established,related accept
            icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} accept
            drop""")
    rig.net.router.ip(f"route add {TERMINAL} dev to-terminal mtu lock 1300",
                      f"route add {TERMINAL6} dev to-terminal mtu lock 1300")
    outlast(rig, reply=30_000)
    for terminal in TERMINAL, TERMINAL6:
        assert "mtu 1300" in rig.net.host.ip(f"route get {terminal}")


@pytest.mark.parametrize("table", ["kept", "lost"])
def test_a_firewall_that_lets_out_only_replies(rig, table):
    """It is all that a plain server needs, and it drops the SYN of each resumed socket."""
    for hook, openings in (
            ("input", f"iif lo accept; tcp dport {PORT} tcp flags syn ct state new accept"),
            ("output", "oif lo accept")):
        add_chain(rig.net.host, hook, f"""{openings}
            ct state established,related accept
            icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} accept
            drop""")
    rig.start_daemon()
    gateway = rig.start_gateway(address="::", workers=1)
    waiting, silent = ([rig.terminal(each) for each in BOTH] for _ in range(2))
    for each in waiting + silent:
        each.exchange()
    gateway.kill()
    for each in waiting:
        send_in_halves(each, 64)
    if table == "lost":
        rig.drop_state()
    rig.start_gateway(address="::", workers=1)
    for each in waiting + silent:
        each.exchange()
    assert not any(rig.status()["resets"].values())


UPLINKS = {
    "address": ("from {}", {}),
    "port": (f"ipproto tcp sport {PORT}", {}),
    "connection-mark": ("fwmark 0x80", {"prerouting": "iifname eth0 ct mark set 0x80",
                                        "output": "ct mark 0x80 meta mark set ct mark"}),
    "tcp_fwmark_accept": ("fwmark 0x80", {"prerouting": "iifname eth0 meta mark set 0x80"})}


@pytest.mark.parametrize("chosen_by, table", [*((each, "kept") for each in UPLINKS),
                                              ("connection-mark", "lost"),
                                              ("tcp_fwmark_accept", "lost")])
def test_two_uplinks(rig, chosen_by, table):
    """The main table's uplink leads nowhere."""
    host, (selector, chains) = rig.net.host, UPLINKS[chosen_by]
    host.ip("link add eth1 type veth peer nowhere", "link set eth1 arp off up",
            "link set nowhere up")
    host.sysctl("ipv4.tcp_fwmark_accept", int(chosen_by == "tcp_fwmark_accept"))
    for family, address, router in ("-4", HOST, "198.18.1.1"), ("-6", HOST6, "fd42:1::1"):
        host.run("ip", family, "-batch", "-", stdin=f"""route add default via {router} table 100
            route replace default dev eth1
            rule add {selector.format(address)} lookup 100\n""")
    for hook, rule in chains.items():
        add_chain(host, hook, f"tcp {'d' if hook == 'prerouting' else 's'}port {PORT} {rule}")
    outlast(rig, meanwhile=rig.drop_state if table == "lost" else lambda: None)


@pytest.mark.parametrize("change", ["mark set 1", "mark set meta mark | 0x3000",
                                    "mark set 0xffffffff meta priority set 1:2"])
def test_other_programs_marks(rig, change):
    for hook in "prerouting", "output", "postrouting":
        add_chain(rig.net.host, hook, f"meta l4proto tcp meta {change}")
    outlast(rig)


@pytest.mark.parametrize("hook, flags", [("input", "syn / fin,syn,rst,ack"),
                                         ("prerouting", "syn / syn,rst")])
def test_an_mss_clamp_before_a_black_hole(rig, hook, flags):
    rig.net.host.run("ethtool", "-K", "eth0", "tso", "off", "gso", "off")
    add_chain(rig.net.router, "forward", "oifname to-terminal meta length > 1300 drop")
    add_chain(rig.net.host, hook, f"tcp flags {flags} tcp option maxseg size set 1200")
    outlast(rig, reply=30_000)


def test_a_loopback_device_with_a_link_layer_address(rig):
    rig.net.host.ip("link set lo address 02:00:00:00:00:99")
    rig.start_daemon()
    for address in "127.0.0.1", "::1":
        listener, client = (rig.net.host.open_socket(family_of(address)) for _ in range(2))
        listener.bind((address, 0))
        listener.listen()
        client.connect(listener.getsockname())
    entries = rig.net.host.run("ip", "neighbour", "show", "dev", "lo", "nud", "permanent")
    assert len(entries.splitlines()) == 2


def test_a_macvlan_with_strict_reverse_path_filtering(rig):
    rig.net.router.ip("neigh flush dev to-host nud permanent")
    rig.net.host.ip("addr flush dev eth0", "link set eth0 down",
                    "link add link eth0 name upper type macvlan")
    rig.net.host_up("upper")
    rig.net.host.sysctl("ipv4.conf.all.rp_filter", 1)
    outlast(rig, reply=30_000)

"""Offloads, stacked devices and loopback: each packet is rewritten once, and rightly."""
import time

import pytest

from harness import HOST, HOST6, ScriptedPeer, Stage, pattern, wait_until
from harness.network import HOST_MAC
from support import NO_DELAY, carries_on, input_in_flight, say, spliced, unacknowledged


def survives_two_crashes(stage, talk):
    for _ in range(2):
        talk.exchange(300_000, 300_000)
        input_in_flight(talk)
        with stage.outage("crash", 0.3):
            talk.peer_sends(100)
    talk.verify(300_000, 300_000)


def offloads(namespace, device, settings):
    namespace.run("ethtool", "-K", device, *settings.split())


@pytest.mark.parametrize("host", [
    "tx on rx on tso on gso on gro off", "tx on rx on tso on gso on gro on",
    "tx on rx off tso off gso on gro on", "tx off rx off tso off gso off gro off",
    "tx off rx on tso off gso on gro on"], ids=lambda each: each.replace(" ", "-"))
@pytest.mark.parametrize("merged", [False, True], ids=["finished-input", "offloaded-input"])
def test_checksums_are_right_with_any_offloads(rig, address, host, merged):
    # The router finishes checksums in software, so that the terminal really verifies them.
    offloads(rig.net.router, "to-terminal", "tx off tso off gso off")
    offloads(rig.net.terminal, "eth0", "rx off")
    if not merged:
        offloads(rig.net.router, "to-host", "tx off tso off gso off")
    offloads(rig.net.host, "eth0", host)
    stage = Stage(rig, address)
    talk = stage.open(options=[NO_DELAY])
    survives_two_crashes(stage, talk)
    mss = 1448 if address == HOST else 1428
    for size in (1, mss - 1, mss, mss + 1, 2 * mss - 1, 2 * mss, 2 * mss + 1, 65_535):
        talk.exchange(size, size)
    for namespace in (rig.net.terminal, rig.net.host):
        assert namespace.counters()["TcpInCsumErrors"] == 0


def stack(rig, kind):
    """Moves the host's addresses to the device "upper", on top of eth0."""
    host = rig.net.host
    host.ip("addr flush dev eth0 scope global", "link set eth0 down",
            "link set eth0 address 02:00:00:00:09:09")
    if kind == "bridge":
        host.ip(f"link add upper address {HOST_MAC} type bridge", "link set eth0 master upper")
    else:
        host.ip(f"link add upper link eth0 address {HOST_MAC} type macvlan")
    rig.net.host_up("upper")


@pytest.mark.parametrize("kind", ["bridge", "macvlan"])
@pytest.mark.parametrize("config", ["", 'interfaces = ["upper"]', 'interfaces = ["eth0", "upper"]'],
                         ids=["all", "upper", "both"])
def test_stacked_devices_rewrite_once(rig, address, kind, config):
    stack(rig, kind)
    stage = Stage(rig, address, top=config)
    survives_two_crashes(stage, stage.open())


@pytest.mark.parametrize("device, hook", [("upper", "egress"), ("eth0", "ingress")])
def test_a_classic_tc_filter_between_stacked_devices(rig, device, hook):
    """A match writes the packet's tc_index, between our two hooks."""
    stack(rig, "macvlan")
    rig.net.host.run("tc", "-batch", "-", stdin=(
        f"qdisc add dev {device} clsact\n"
        f"filter add dev {device} {hook} protocol all u32 match u32 0 0 flowid 1:1\n"))
    stage = Stage(rig)
    survives_two_crashes(stage, stage.open())


@pytest.mark.parametrize("kind", ["bridge", "macvlan"])
def test_covering_only_the_lower_device_works_or_is_refused(rig, kind):
    stack(rig, kind)
    try:
        stage = Stage(rig, top='interfaces = ["eth0"]')
    except AssertionError as refusal:
        assert "the daemon exited" in str(refusal) and "upper" in str(refusal)
    else:
        survives_two_crashes(stage, stage.open())


def test_a_tunnel_device_is_rewritten_once(rig):
    for namespace, local, remote, inner in [(rig.net.host, HOST, "198.18.1.1", 2),
                                            (rig.net.router, "198.18.1.1", HOST, 1)]:
        namespace.ip(f"link add tunnel up type vxlan id 1 local {local} remote {remote}"
                     " dstport 4789",
                     f"addr add 198.18.4.{inner}/24 dev tunnel")
    rig.net.host.ip("route add 198.18.0.0/24 via 198.18.4.1")
    stage = Stage(rig, "198.18.4.2")
    survives_two_crashes(stage, stage.open())


@pytest.mark.parametrize("held", [False, True], ids=["live", "held"])
def test_frames_of_another_vlan_are_left_alone(tap, stage, held):
    peer, session = spliced(stage, tap)
    if held:
        stage.crash()
        peer.listen()
    peer.inject(peer.segment(b"?" * 100), vlan=100)
    peer.inject(peer.segment(flags="R"), vlan=100)
    assert peer.listen() == []
    carries_on(peer, stage.replace(session, input=100, output_end=100))


def test_priority_tagged_frames_are_served(tap, stage):
    """VLAN 0 is the untagged network."""
    peer, session = spliced(stage, tap)
    peer.transmit(peer.segment(pattern(100, 200)), vlan=5 << 13)
    assert session.read(100) == pattern(100, 200)
    stage.crash()
    peer.transmit(peer.segment(pattern(200, 300)), vlan=5 << 13)
    peer.expect(ack=100, window=0)
    assert stage.replace(session, input=100, output_end=100).read(200) == pattern(100, 300)


@pytest.mark.parametrize("address", ["127.0.0.1", "::1", HOST, HOST6])
@pytest.mark.parametrize("fault", ["crash", "table-lost", "crash-then-table-lost"])
def test_a_peer_on_the_same_host(rig, address, fault):
    stage = Stage(rig, address)
    # A capture on lo sees what the egress hook let through.
    stage.capture = rig.capture(rig.net.host)
    talk = stage.open(namespace=rig.net.host)
    for _ in range(2):
        talk.exchange(300_000, 300_000)
        input_in_flight(talk)
        with stage.outage(fault, 0.3):
            talk.peer_sends(100)
    talk.exchange(300_000, 300_000)
    talk.peer_sends(100)
    talk.app_reads(100)
    time.sleep(0.5)
    assert unacknowledged(talk.peer) == 100


@pytest.mark.parametrize("wildcard, address", [("0.0.0.0", HOST), ("::", HOST6), ("::", HOST)])
def test_a_wildcard_listener(rig, wildcard, address):
    stage = Stage(rig, wildcard)
    peer = rig.connect(address)
    survives_two_crashes(stage, stage.accept(peer, lambda: stage.capture.trace(peer)))


def test_an_interface_that_appears_later_is_covered(rig, stage):
    peer = ScriptedPeer(rig.link(ethernet=True))
    wait_until(lambda: peer.send_syn() or peer.listen(0.1), "a SYN-ACK")
    peer.send()
    session = stage.app.accept()
    say(peer, session, 100, commit=False)
    session = stage.replace(session)
    peer.trace().assert_no_ack_past(0)
    assert session.read(100) == pattern(0, 100)
    carries_on(peer, session)


@pytest.mark.parametrize("held", [False, True], ids=["live", "held"])
def test_the_link_is_replaced_by_another(rig, stage, held):
    talk = stage.open()
    talk.exchange()
    input_in_flight(talk)
    if held:
        stage.crash()
    rig.net.replace_link()
    rig.net.host_up()
    if held:
        stage.restart()
    talk.verify()


def test_packets_of_more_than_64_kib(rig):
    for namespace, device in [(rig.net.terminal, "eth0"), (rig.net.router, "to-terminal"),
                              (rig.net.router, "to-host"), (rig.net.host, "eth0")]:
        namespace.ip(f"link set {device} gso_max_size 200000")
    # Some kernels mark such packets with an 8-byte option, and a router counts it in each segment.
    rig.net.router.ip("link set to-terminal mtu 1508", "link set to-host mtu 1508")
    stage = Stage(rig, HOST6)
    talk = stage.open()
    for _ in range(2):
        talk.exchange(50 << 20, 50 << 20)
        talk.peer_sends(300_000)
        talk.app_reads(1000)
        stage.suffer()
    talk.verify()
    assert max(each.length for each in talk.trace().from_peer) > 65_535

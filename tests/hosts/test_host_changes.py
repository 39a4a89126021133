"""Changes to a host, under open sessions, that have nothing to do with Holdfast."""
import json
import socket
import struct

import pytest

from harness import Stage, expect_reset, wait_until
from harness.hooks import EGRESS, Hook
from harness.network import HOST, PORT, TERMINAL, Namespace
from harness.rig import MODEST_TABLES, program
from hosting import add_chain, host_status, warnings


def add_uplink(rig):
    """The route to the terminal leaves by eth1, and its segments still arrive by eth0."""
    rig.net.router.ip(f"link add to-host1 up type veth peer eth1 netns {rig.net.host.path}",
                      "addr add 198.18.2.1/24 dev to-host1")
    for namespace, device in (rig.net.router, "to-host1"), (rig.net.host, "eth0"):
        for each in "all", device:
            namespace.sysctl(f"ipv4.conf.{each}.rp_filter", 0)
    rig.net.host.ip("link set eth1 up", "addr add 198.18.2.2/24 dev eth1",
                    f"route add {TERMINAL} via 198.18.2.1")


def test_sessions_whose_route_took_a_new_uplink_without_rules_and_daemon_are_reset(rig, stage):
    moved = stage.open()
    stayed = stage.open(namespace=rig.net.router)
    stage.daemon.kill()
    rig.net.host.nft("flush ruleset")
    add_uplink(rig)
    rig.start_daemon()
    wait_until(lambda: rig.status()["resets"] == {"filter_bypassed": 1}, "one reset")
    expect_reset(moved.peer)
    stayed.exchange()


@pytest.mark.parametrize("by", ["reload", "restart"])
def test_the_interface_by_which_sessions_arrive_stays_covered(rig, by):
    add_uplink(rig)
    stage = Stage(rig)
    talk = stage.open()
    talk.exchange()
    rig.write_config(top=MODEST_TABLES + 'interfaces = ["eth1"]')
    if by == "reload":
        assert "sessions are using eth0" in rig.cli("reload", check=False).stderr
    else:
        stage.daemon.kill()
        rig.start_daemon().wait_for("eth0, so it stays covered")
    stage.suffer()
    talk.exchange()


@pytest.mark.parametrize("by", ["reload", "restart"])
@pytest.mark.parametrize("mode", ["canary = []", 'unprotectable = "serve"'],
                         ids=["canary", "serve"])
def test_translated_connections_outlast_the_setting_that_let_them_in(rig, mode, by):
    add_chain(rig.net.host, "prerouting", f"tcp dport 443 redirect to :{PORT}", "dstnat")
    daemon = rig.start_daemon(service=mode)
    rig.start_gateway(address="::")
    terminal = rig.terminal(port=443)
    terminal.exchange()
    rig.write_config()
    if by == "reload":
        rig.cli("reload")
    else:
        daemon.kill()
        rig.start_daemon()
    terminal.exchange()


def write_a_later_nfts_set(namespace):
    """With the note on its key's type that nft 1.1.2 and later add."""
    def attribute(kind, data):
        return struct.pack("HH", len(data) + 4, kind) + data + bytes(-len(data) % 4)

    def message(kind, flags, family, system, body=b""):
        return (struct.pack("IHHII", 20 + len(body), kind, flags, 0, 0)
                + struct.pack(">BBH", family, 0, system) + body)

    def note(kind, data):
        return bytes([kind, len(data)]) + data

    notes = note(0, struct.pack("I", 2)) + note(3, note(0, struct.pack("I", 4)) + note(1, b""))
    numbers = {3: 0, 4: 7, 5: 4, 10: 1}  # Flags, the key's type and length, and an id.
    body = (attribute(1, b"other\0") + attribute(2, b"peers\0") + attribute(13, notes)
            + b"".join(attribute(kind, struct.pack(">I", n)) for kind, n in numbers.items()))
    namespace.nft("add table ip other")
    netlink = namespace.open_socket(socket.AF_NETLINK, socket.SOCK_RAW, 12)
    netlink.send(message(16, 1, 0, 10) + message(10 << 8 | 9, 0x405, 2, 0, body)
                 + message(17, 1, 0, 10))
    assert netlink.recv(4096)[16:20] == bytes(4)


def test_a_set_that_the_nftables_library_cannot_read_harms_no_daemon(rig, stage):
    talk = stage.open()
    write_a_later_nfts_set(rig.net.host)
    rig.write_config(service='unprotectable = "serve"')
    rig.cli("reload")
    assert host_status(rig)["self_test"] == "passed"
    rig.cli("check", "--config", rig.config_path)
    stage.suffer("crash-without-daemon")
    talk.verify()
    rig.cli("detach", "--reset")
    assert stage.daemon.wait() == 0


def masquerade(host):
    add_chain(host, "postrouting", "masquerade", "srcnat")


def shrink_loopback(host):
    host.ip("link set lo mtu 1280")


@pytest.mark.parametrize("change", [masquerade, shrink_loopback])
def test_calls_reach_the_filter_on_any_loopback_device(rig, change):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = [rig.terminal() for _ in range(70)]
    for each in terminals:
        each.exchange()
    change(rig.net.host)
    gateway.kill()
    for each in terminals:
        each.send(5000)
    rig.drop_state()
    rig.start_gateway(workers=1)
    for each in terminals:
        each.receive_all()


def test_a_limit_on_syns_is_named(rig):
    add_chain(rig.net.host, "input",
              f"tcp dport {PORT} tcp flags == syn limit rate over 1/hour burst 3 packets drop")
    rig.write_config()
    [warning] = warnings(rig, "firewall")
    assert "table inet site limits the SYNs" in warning


def test_a_syn_proxy_is_named(rig):
    add_chain(rig.net.host, "input", f"tcp dport {PORT} ct state untracked synproxy mss 1460")
    rig.start_daemon()
    [warning] = warnings(rig, "synproxy")
    assert "no session can resume" in warning and "synproxy" in rig.cli("status").stdout


def test_a_standby_link_is_covered_before_it_comes_up(rig):
    """It may take over while the daemon is away."""
    rig.net.host.ip("link add standby link eth0 type macvlan")
    rig.start_daemon()
    assert Hook(rig, EGRESS, "standby").names() == ["hf_out_eth"]


def test_a_containers_daemon_leaves_the_hosts_tables_alone(rig, stage):
    talk = stage.open()
    talk.exchange()
    container = Namespace()
    rig.cleanup.callback(container.close)
    rig.net.host.ip("link add outer type veth peer inner")
    wait_until(lambda: any(each["name"] == "inner" and each["covered"]
                           for each in host_status(rig)["interfaces"]), "the filter")
    rig.net.host.ip(f"link set inner netns {container.path}")
    config = rig.dir / "container.toml"
    config.write_text(rig.config_path.read_text().replace("control.sock", "inner.sock")
                      .replace("/state", "/inner-state"))
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", config, namespace=container)
    wait_until(lambda: "is serving" in daemon.output(), "the container's daemon", 60)
    inner = rig.cli("status", "--json", env={"HOLDFAST_SOCKET": str(rig.dir / "inner.sock")})
    assert json.loads(inner.stdout)["table"]["id"] != host_status(rig)["table"]["id"]
    stage.suffer()
    talk.verify()


def test_a_connection_that_opens_in_an_outage_keeps_to_the_hosts_clamp(rig, stage):
    add_chain(rig.net.host, "postrouting", "tcp flags syn tcp option maxseg size set 1000")
    stage.open()
    stage.crash()
    rig.drop_state()
    assert rig.connect(HOST).getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) in (988, 1000)


def test_a_local_peer_resumes_beside_another_program_on_loopback(rig, stage):
    Hook(rig, EGRESS, "lo").add_rival()
    talk = stage.open(namespace=rig.net.host)
    talk.exchange()
    stage.crash()
    talk.resume(rig.start_puppet(listen=None))
    talk.exchange()


def test_an_upstream_resumes_while_the_hosts_input_waits_in_a_shaper(rig):
    stage = Stage(rig, service=f'upstreams = ["{TERMINAL}:8000"]')
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 8000))
    upstream.listen()
    session = stage.app.connect(f"{TERMINAL}:8000")
    rig.net.host.ip("link add shaper up type ifb")
    rig.net.host.run("tc", "-batch", "-", stdin=(
        "qdisc add dev shaper root tbf rate 8kbit burst 1600 limit 100000\n"
        "qdisc add dev eth0 clsact\n"
        "filter add dev eth0 ingress prio 2 protocol ip u32 match u32 0 0"
        " action mirred egress redirect dev shaper\n"))
    other = rig.net.terminal.open_socket(kind=socket.SOCK_DGRAM)
    for _ in range(60):  # A minute's worth.
        other.sendto(bytes(1000), (HOST, 9))
    stage.replace(session).write(b"ok")
    with upstream.accept()[0] as peer:
        peer.settimeout(20)
        assert peer.recv(2) == b"ok"


@pytest.mark.parametrize("hook", ["input", "output"])
def test_calls_pass_a_firewall_that_takes_only_tracked_packets_on_loopback(rig, hook):
    add_chain(rig.net.host, hook, f"tcp dport {PORT} accept\ntcp sport {PORT} accept\n"
              "ct state new,established,related accept\ndrop", "filter")
    stage = Stage(rig)
    talk = stage.open()
    talk.exchange()
    stage.suffer("crash-without-daemon")
    talk.exchange()

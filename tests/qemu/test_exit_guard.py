"""The guard on an application's control group. Only a guest may have its groups changed."""
import contextlib
import os
import socket
import subprocess
from pathlib import Path

import pytest
from harness import Stage, expect_reset, wait_until
from harness.hooks import EGRESS, INGRESS, Hook
from harness.network import HOST, PORT, TERMINAL
from harness.rig import MODEST_TABLES, program
from harness.streams import receive

GROUPS = Path("/sys/fs/cgroup")
ONLY_ETH0 = MODEST_TABLES + 'interfaces = ["eth0"]'


@pytest.fixture
def own_group(request):
    """Programs that are started within it get a group without the daemon, as a unit has."""
    assert Path("/etc/test.env").exists(), "this is not a guest"
    home = GROUPS / Path("/proc/self/cgroup").read_text().strip().removeprefix("0::/")
    group = GROUPS / request.node.name
    group.mkdir()

    @contextlib.contextmanager
    def entered():
        (group / "cgroup.procs").write_text("0")
        yield
        (home / "cgroup.procs").write_text("0")

    return entered


def add_uplink(rig):
    """The routes to the terminals leave by eth1, and their segments still arrive by eth0."""
    host, router = rig.net.host, rig.net.router
    router.ip(f"link add to-host1 up type veth peer eth1 netns {host.path}",
              "addr add 198.18.2.1/24 dev to-host1", "addr add fd42:2::1/64 dev to-host1 nodad")
    router.nft("table inet uplink { chain count { type filter hook prerouting priority 0;"
               f" iif to-host1 tcp sport {PORT} counter; }}; }}")
    for namespace, device in (router, "to-host1"), (host, "eth0"):
        for each in "all", device:
            namespace.sysctl(f"ipv4.conf.{each}.rp_filter", 0)
    host.ip("link set eth1 up", "addr add 198.18.2.2/24 dev eth1",
            "addr add fd42:2::2/64 dev eth1 nodad", "route replace default via 198.18.2.1",
            "route replace ::/0 via fd42:2::1")


def guarded_stage(rig, own_group, address=HOST, **config):
    stage = Stage(rig, address, **config)
    stage.crash()
    with own_group():
        stage.restart()
    return stage


def assert_nothing_escaped(rig):
    """An escaped ACK would acknowledge nothing, but a RST would still reset the peer."""
    assert "counter packets 0 " in rig.net.router.run("nft", "list table inet uplink")


def expect_no_answer(rig, talk):
    talk.peer_sends(100)

    def has_repeated():
        """The field is tcpi_retransmits."""
        return talk.peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2] >= 2

    wait_until(lambda: has_repeated() or talk.trace().acknowledged() > talk.committed, "repeats")
    talk.assert_only_commits_acknowledged()
    assert_nothing_escaped(rig)


def test_nothing_is_acknowledged_by_a_new_uplink_without_rules_and_daemon(rig, own_group, address):
    stage = guarded_stage(rig, own_group, address)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    rig.net.host.nft("flush ruleset")
    talk.verify()  # The old uplink goes on working, and has carried the last ACK.
    add_uplink(rig)
    expect_no_answer(rig, talk)
    talk.app_reads(100)
    stage.crash()  # The orphaned socket tries to end the connection.
    assert_nothing_escaped(rig)
    rig.start_daemon()
    expect_reset(talk.peer)
    talk.assert_only_commits_acknowledged()


def test_a_later_daemon_lets_an_uplink_through_that_it_has_covered(rig, own_group):
    stage = guarded_stage(rig, own_group)
    talk = stage.open()
    stage.daemon.kill()
    add_uplink(rig)
    daemon = rig.start_daemon(top=MODEST_TABLES.replace("32768", "30000"))
    talk.exchange()
    daemon.kill()
    rig.net.host.nft("flush ruleset")
    talk.verify()


def test_a_connection_that_is_served_unprotected_passes(rig, own_group):
    add_uplink(rig)
    rig.net.router.ip(f"route add {HOST} via 198.18.2.2")
    stage = guarded_stage(rig, own_group, top=ONLY_ETH0, service='unprotectable = "serve"')
    peer = rig.connect()
    session = stage.app.accept()
    assert peer.getsockname()[0] == TERMINAL and not session.protected
    session.write(b"before")
    assert receive(peer, 6) == b"before"
    rig.cli("detach")
    session.write(b"after")
    assert receive(peer, 5) == b"after"


def test_sessions_are_guarded_on_an_interface_that_plain_connections_may_use(rig, own_group):
    add_uplink(rig)
    rig.net.host.ip("route replace default via 198.18.1.1")
    stage = guarded_stage(rig, own_group, top=ONLY_ETH0, service='unprotectable = "serve"')
    resumed = stage.open()
    resumed.exchange()
    stage.crash()
    with own_group():
        stage.restart()
    silent = stage.open()
    unaccepted = rig.connect()
    rig.wait_status(live=3)
    stage.daemon.kill()
    rig.net.host.nft("flush ruleset")
    rig.net.host.ip("route replace default via 198.18.2.1")
    unaccepted.sendall(b"pay")
    for each in resumed, silent:
        expect_no_answer(rig, each)
    stage.capture.trace(unaccepted).assert_no_ack_past(0)


def test_a_plain_connection_passes_if_conntrack_starts_after_the_daemon(rig, own_group):
    add_uplink(rig)
    rig.net.router.ip(f"route add {HOST} via 198.18.2.2")
    guarded_stage(rig, own_group, top=ONLY_ETH0, service='canary = ["198.19.7.0/24"]').crash()
    with own_group():
        rig.start_gateway(workers=1)
    rig.net.host.nft("table inet site { chain input { type filter hook input priority 0;"
                     " ct state established accept; }; }")
    rig.net.host.open_socket(kind=socket.SOCK_DGRAM).sendto(b".", (TERMINAL, 9))
    wait_until(lambda: "plain_input" in rig.net.host.run("nft", "list table inet holdfast"))
    rig.terminal().exchange()


def test_a_socket_that_outlives_every_hook_stays_guarded(rig, own_group):
    stage = guarded_stage(rig, own_group)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    for hook in (Hook(rig, way, device) for way in (INGRESS, EGRESS) for device in ("eth0", "lo")):
        while hook.ids():
            hook.detach_first()
    daemon = rig.start_daemon()
    talk.exchange()
    stage.open()  # By now its listener has been guarded anew.
    daemon.kill()
    rig.net.host.nft("flush ruleset")
    add_uplink(rig)
    expect_no_answer(rig, talk)


def test_a_session_from_under_a_daemon_of_0_3_0_is_guarded(rig, own_group):
    stage = guarded_stage(rig, own_group)
    stage.daemon.kill()
    old = rig.spawn(program("../release-0.3.0/build/bin/holdfast"), "daemon", "--config",
                    rig.config_path)
    wait_until(lambda: "is serving" in old.output(), "the old daemon", 120)
    talk = stage.open()
    talk.exchange()
    old.kill()
    daemon = rig.start_daemon()
    wait_until(lambda: "is serving" in daemon.output(), "the end of its start")
    wait_until(lambda: any(each["connected"] for each in rig.status()["owners"]), "the rejoin")
    daemon.kill()
    rig.net.host.nft("flush ruleset")
    add_uplink(rig)
    expect_no_answer(rig, talk)


def test_a_group_that_holds_the_daemon_is_guarded_in_the_machines_own_namespace(rig):
    assert Path("/etc/test.env").exists(), "this is not a guest"
    host = rig.net.host
    with open(host.path), open("/proc/1/ns/net") as first:
        os.dup2(first.fileno(), int(Path(host.path).name))
        rig.net.replace_link()
    rig.net.host_up()
    stage = Stage(rig)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    host.nft("flush ruleset")
    add_uplink(rig)
    expect_no_answer(rig, talk)
    stage.crash()
    rig.cli("detach", "--reset", "--config", rig.config_path)
    assert "hf_guard_out" not in subprocess.check_output(
        ["bpftool", "cgroup", "show", GROUPS / "system.slice/test.service"], text=True)

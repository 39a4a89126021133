"""The guard on an application's control group. Only a guest may have its groups changed."""
import contextlib
import socket
from pathlib import Path

import pytest
from harness import Stage, expect_reset, wait_until
from harness.network import HOST, TERMINAL
from harness.rig import MODEST_TABLES
from harness.streams import receive

GROUPS = Path("/sys/fs/cgroup")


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


def test_nothing_is_acknowledged_by_a_new_uplink_without_rules_and_daemon(rig, own_group, address):
    stage = guarded_stage(rig, own_group, address)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    rig.net.host.nft("flush ruleset")
    talk.exchange()  # The old uplink goes on working.
    add_uplink(rig)
    talk.peer_sends(100)
    talk.app_reads(100)

    def has_repeated():
        """The field is tcpi_retransmits."""
        return talk.peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2] >= 2

    wait_until(lambda: has_repeated() or talk.trace().acknowledged() > talk.committed, "repeats")
    talk.assert_only_commits_acknowledged()
    stage.crash()  # The FIN of the orphaned socket acknowledges all that was read.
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
    stage = guarded_stage(rig, own_group, top=MODEST_TABLES + 'interfaces = ["eth0"]',
                          service='unprotectable = "serve"')
    peer = rig.connect()
    session = stage.app.accept()
    assert peer.getsockname()[0] == TERMINAL and not session.protected
    session.write(b"before")
    assert receive(peer, 6) == b"before"
    rig.cli("detach")
    session.write(b"after")
    assert receive(peer, 5) == b"after"

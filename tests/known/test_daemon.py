"""What the daemon leaves behind, or makes others wait for."""
import socket

import pytest

from harness import wait_until
from harness.hooks import EGRESS, Hook
from harness.network import Namespace
from harness.rig import MODEST_TABLES, program
from known import PROMPTLY, known_issue, served


@known_issue("D2", "an interface that leaves for a container keeps the host's tables in memory",
             timing=True)
def test_an_interface_that_leaves_the_host_loses_the_filter(rig):
    rig.net.host.ip("link add outer type veth peer inner")
    rig.start_daemon()
    container = Namespace()
    rig.cleanup.callback(container.close)
    rig.net.host.ip(f"link set inner netns {container.path}")

    def is_bare():
        with container.entered():
            return not Hook(None, EGRESS, "inner").ids()

    wait_until(is_bare, "the filter to go", PROMPTLY)


@known_issue("G11", "a start that moves the table admits no gateway until every hook is changed",
             timing=True)
def test_a_daemon_that_moves_the_table_admits_gateways_meanwhile(rig):
    rig.start_daemon().kill()
    rig.write_config(top=MODEST_TABLES.replace("32768", "30000"))
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", rig.config_path)
    client = rig.net.host.open_socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    wait_until(lambda: client.connect_ex(str(rig.socket_path)) == 0, "the control socket", 60)
    assert "moved the sessions" not in daemon.output()


@known_issue("Q10", "with the daemon away, SYNs are accepted after the last session and gateway")
def test_without_the_daemon_a_gateway_whose_sessions_have_ended_leaves_a_closed_port(rig):
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    served(rig, 1)[0].finish()
    rig.wait_status(live=0)
    daemon.kill()
    gateway.kill()
    with pytest.raises(ConnectionRefusedError):
        rig.connect()


@known_issue("G14", "a start that the daemon refuses leaves a store that belongs to its user")
def test_a_refused_gateway_makes_no_store(rig):
    rig.start_daemon(service='user = "daemon"')
    refused = rig.start_gateway(wait=False)
    assert refused.wait() != 0 and "may not own" in refused.output()
    assert not [each for each in (rig.dir / "store").rglob("*") if each.is_file()]

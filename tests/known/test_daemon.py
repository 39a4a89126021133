"""What the daemon leaves behind, or makes others wait for."""
import json
import socket
from pathlib import Path

from harness import wait_until
from harness.hooks import EGRESS, Hook
from harness.network import Namespace
from harness.rig import MODEST_TABLES, program
from known import PROMPTLY, known_issue


@known_issue("D2", "an interface that leaves for a container keeps the host's tables in memory")
def test_an_interface_that_leaves_the_host_loses_the_filter(rig):
    rig.net.host.ip("link add outer type veth peer inner")
    rig.start_daemon()
    wait_until(lambda: Hook(rig, EGRESS, "inner").ids(), "the filter")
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


@known_issue("V85", "an owner that joined under 0.3.0 loses new connections to a takeover",
             timing=True)
def test_a_takeover_after_an_upgrade_gets_a_connection_that_was_being_accepted(rig, stage):
    header, slot = 4096, 160
    stage.open()
    stage.app.process.freeze()
    stage.daemon.terminate()
    # As if the owner had frozen between its claim and its record.
    with open(f"{rig.socket_path}.gateway.records", "r+b") as records:
        size = records.seek(0, 2)
        records.seek(header)
        records.write(bytes((size - header) // slot * slot))
    for path in Path(f"{rig.socket_path}.owners").iterdir():
        owner = json.loads(path.read_text())
        del owner["first_records_id"]  # 0.3.0 does not write it.
        path.write_text(json.dumps(owner))
    rig.start_daemon()
    heir = rig.start_puppet(if_taken="take_over")
    heir.finish_recovery()
    wait_until(heir.try_accept, "the offer", 2 * PROMPTLY)

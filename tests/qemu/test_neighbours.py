"""Peers on the host's own link. Only a guest may have its neighbour table's limit changed."""
from pathlib import Path

import pytest
from harness import wait_until
from harness.network import HOST, PORT
from harness.terminal import Terminal

PEERS = [f"198.18.1.{last}" for last in range(100, 160)]


@pytest.fixture
def shrink_table():
    assert Path("/etc/test.env").exists(), "this is not a guest"
    paths = [Path(f"/proc/sys/net/ipv4/neigh/default/gc_thresh{each}") for each in (1, 2, 3)]
    before = [path.read_text() for path in paths]

    def write(values):
        for path, value in zip(paths, values):
            path.write_text(value)

    yield lambda: write(("1", "4", "8"))  # The stock proportions.
    write(before)


@pytest.mark.xfail(reason="A12: each splice needs a resolved neighbour", strict=False)
def test_more_idle_peers_than_the_neighbour_table_holds_all_resume(rig, shrink_table):
    rig.net.router.ip(*(f"addr add {peer}/24 dev to-host" for peer in PEERS))
    rig.start_daemon(hold_seconds=20)
    gateway = rig.start_gateway(workers=1)
    for peer in PEERS:
        connection = rig.net.router.open_socket()
        connection.bind((peer, 0))
        connection.connect((HOST, PORT))
        Terminal(connection).exchange()
    gateway.kill()
    rig.net.host.ip("neigh flush all")
    shrink_table()
    rig.start_gateway(workers=1, wait=False)
    wait_until(lambda: rig.status()["held"] == 0, "the end of the recovery", 20)
    assert rig.status()["live"] == len(PEERS)

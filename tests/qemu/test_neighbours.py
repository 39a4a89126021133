"""Peers on the host's own link. Only a guest may have its neighbour table's limit changed."""
from pathlib import Path

import pytest
from harness import wait_until
from harness.network import HOST, PORT, ROUTER_MAC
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

    yield lambda limits=("1", "4", "8"): write(limits)  # The stock proportions.
    write(before)


def hold_all(rig, peers, hold_seconds):
    rig.net.router.ip(*(f"addr add {peer}/24 dev to-host" for peer in peers))
    rig.start_daemon(hold_seconds=hold_seconds)
    gateway = rig.start_gateway(workers=1)
    for peer in peers:
        connection = rig.net.router.open_socket()
        connection.bind((peer, 0))
        connection.connect((HOST, PORT))
        Terminal(connection).exchange()
    gateway.kill()


def test_more_idle_peers_than_the_neighbour_table_holds_all_resume(rig, shrink_table):
    hold_all(rig, PEERS, 20)
    rig.net.host.ip("neigh flush all")
    shrink_table()
    rig.start_gateway(workers=1, wait=False)
    wait_until(lambda: rig.status()["held"] == 0, "the end of the recovery", 20)
    assert rig.status()["live"] == len(PEERS)


def test_a_full_table_cuts_nobody_off_from_the_filter(rig, shrink_table):
    """Linux 6.1 counts the loopback device's entry too, and evicts it to make room."""
    rig.net.host.ip(f"neigh replace 198.18.1.1 lladdr {ROUTER_MAC} dev eth0")
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    connection = rig.net.router.open_socket()
    connection.settimeout(40)
    connection.connect((HOST, PORT))
    terminal = Terminal(connection)
    terminal.exchange()
    shrink_table(("0", "0", "0"))
    rig.net.host.ip("neigh flush dev lo nud noarp")
    gateway.kill()
    rig.start_gateway(workers=1)
    terminal.exchange()


@pytest.mark.xfail(reason="Q87: the attempts for absent peers keep the table full", strict=False)
def test_peers_that_are_switched_off_keep_no_other_from_resuming(rig, shrink_table):
    peers, absent = [f"198.18.1.{last}" for last in range(50, 250)], 40
    hold_all(rig, peers, 60)
    rig.wait_status(held=len(peers))
    rig.net.router.ip(*(f"addr del {peer}/24 dev to-host" for peer in peers[:absent]))
    rig.net.host.ip("neigh flush dev eth0")
    shrink_table(("4", "16", "32"))
    rig.start_gateway(workers=1, wait=False)
    wait_until(lambda: rig.status()["live"] >= len(peers) - absent, "those that are there", 20)

"""Earlier releases do not shift the peer's numbers, so a host has both kinds of socket a while."""
import contextlib
import os
import sys
from pathlib import Path

import pytest

from harness import TERMINAL, wait_until
from harness.hooks import EGRESS, INGRESS, Hook

sys.path.append(str(Path(__file__).parents[1] / "known"))
from known import known_issue  # noqa: E402

BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()


@pytest.fixture(params=["0.3.0", "0.4.0"])
def old(request):
    """Within it, the rig starts that release's programs."""
    @contextlib.contextmanager
    def programs():
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("HOLDFAST_BUILD_DIR", str(BUILD / f"release-{request.param}/build"))
            yield

    return programs


def exchange_all(rig, terminals):
    """With one more that is new."""
    terminals.append(rig.terminal())
    for each in terminals:
        each.exchange(3000, 3000)
    assert not any(rig.status()["resets"].values())


@pytest.mark.parametrize("first", ["daemon", "gateway"])
def test_the_table_may_be_lost_at_each_step_of_an_upgrade(rig, old, first):
    with old():
        running = {"daemon": rig.start_daemon(), "gateway": rig.start_gateway(workers=1)}
    terminals = []
    exchange_all(rig, terminals)
    for part in sorted(running, key=lambda each: each != first):
        running[part].kill()
        rig.start_daemon() if part == "daemon" else rig.start_gateway(workers=1)
        exchange_all(rig, terminals)
        rig.drop_state()
        exchange_all(rig, terminals)


@pytest.mark.parametrize("library", ["old", "new"])
def test_unaccepted_connections_of_both_kinds_outlive_the_table(rig, old, library):
    with old():
        daemon = rig.start_daemon()
    with old() if library == "old" else contextlib.nullcontext():
        gateway = rig.start_gateway(workers=1)
    rig.terminal().exchange()
    gateway.freeze()
    daemon.kill()
    terminals = [rig.terminal()]
    rig.start_daemon()
    terminals.append(rig.terminal())
    rig.drop_state()
    gateway.thaw()
    rig.wait_status(live=3)
    exchange_all(rig, terminals)
    gateway.kill()
    rig.drop_state()
    rig.start_gateway(workers=1)
    exchange_all(rig, terminals)


@pytest.mark.parametrize("table", ["kept", "refilled"])
def test_going_back_is_refused_until_the_gateway_stops(rig, old, table):
    daemon, gateway, terminals = rig.start_daemon(), rig.start_gateway(workers=1), []
    exchange_all(rig, terminals)
    if table == "refilled":
        gateway.freeze()
        rig.drop_state()
    assert daemon.terminate() == 0
    with old():
        refused = rig.cli("daemon", "--config", rig.config_path, check=False)
    assert refused.returncode != 0 and "seq_shift does not fit" in refused.stderr
    if table == "kept":
        terminals[0].exchange()
    gateway.kill()
    wait_until(lambda: not rig.net.host.run("ss", "-Htn"), "its sockets to close")
    terminals[0].send()
    with old():
        rig.start_daemon()
    rig.start_gateway(workers=1)
    exchange_all(rig, terminals)


def test_going_back_works_at_once_although_the_filter_saw_no_socket_end(rig, old):
    """With no route, the sockets' last segments never reach it, and only a sweep holds them."""
    daemon, gateway, terminals = rig.start_daemon(), rig.start_gateway(workers=1), []
    exchange_all(rig, terminals)
    rig.net.host.ip(f"route add blackhole {TERMINAL}")
    gateway.kill()
    rig.wait_status(live=0)
    assert daemon.terminate() == 0
    with old():
        rig.start_daemon()
    rig.net.host.ip(f"route del blackhole {TERMINAL}")
    rig.start_gateway(workers=1)
    exchange_all(rig, terminals)


@known_issue("AB1", "nothing holds a session whose socket ends unseen while no daemon runs")
def test_going_back_works_if_the_gateway_ends_unseen_after_the_daemon(rig, old):
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    assert daemon.terminate() == 0
    rig.net.host.ip(f"route add blackhole {TERMINAL}")
    gateway.kill()
    wait_until(lambda: not rig.net.host.run("ss", "-Htn"), "its sockets to close")
    with old():
        rig.start_daemon()


def test_an_old_daemon_that_finds_no_table_costs_only_a_splice(rig, old):
    daemon, _, terminals = rig.start_daemon(), rig.start_gateway(workers=1), []
    exchange_all(rig, terminals)
    daemon.kill()
    for hook in (Hook(rig, way, device) for way in (INGRESS, EGRESS) for device in ("eth0", "lo")):
        while hook.ids():
            hook.detach_first()
    with old():
        rig.start_daemon()
    exchange_all(rig, terminals)


def test_a_handshake_outlives_the_upgrade(rig, old):
    with old():
        daemon = rig.start_daemon()
    app = rig.start_puppet()
    with rig.net.dropping("iifname to-terminal tcp flags != syn"):
        peer = rig.connect()
        daemon.kill()
        rig.start_daemon()
    peer.sendall(b"hello")
    session = app.accept()
    assert session.protected and session.read(5) == b"hello"


@pytest.mark.parametrize("old", ["0.4.0"], indirect=True)
def test_a_session_that_has_agreed_sack_keeps_it_through_an_upgrade(rig, old):
    with old():
        daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    terminals = []
    exchange_all(rig, terminals)
    daemon.kill()
    rig.start_daemon()
    exchange_all(rig, terminals)
    gateway.kill()
    rig.start_gateway(workers=1)
    exchange_all(rig, terminals)
    assert rig.net.host.run("ss", "-Htoni").count(" sack ") == 1

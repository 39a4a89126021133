"""Holdfast arrives on a busy host, by degrees, and leaves again."""
import socket

import pytest

from harness import (HOST, HOST6, PORT, TERMINAL, PuppetError, Stage, expect_reset, receive,
                     wait_until)
from operating import EGRESS, INGRESS, SMALL, Hook, ask, reasons, refusal, reload, traffic


def test_installing_and_removing_leaves_ordinary_sessions_alone(rig):
    rig.start_gateway("--plain")
    terminals = [rig.terminal() for _ in range(40)]
    with traffic(terminals[:6]):
        rig.start_daemon(top=SMALL)
        terminals.append(rig.terminal())
        rig.wait_status(live=0, held=0, unprotected=41)
        rig.drop_state()
        for each in terminals[6:]:
            each.exchange()
        rig.cli("detach")
    for each in terminals:
        each.exchange()


def test_ordinary_sessions_can_be_moved_over_at_a_chosen_pace(rig):
    rig.start_gateway("--plain")
    terminals = [rig.terminal() for _ in range(3)]
    terminals[0].exchange()
    rig.start_daemon(top=SMALL)
    assert rig.cli("reset", "--all").stdout == "sessions reset: 0\n"
    assert rig.cli("reset", "--state", "unprotected", "--rate", "20").stdout.endswith(": 3\n")
    for each in terminals:
        expect_reset(each.socket)
        assert reasons(rig, each.socket) == ["reset_by_operator"]


def test_a_canary_protects_only_its_subnets(rig):
    rig.start_daemon(top=SMALL, service='canary = ["198.18.0.0/24", "fd42:9::/64"]')
    app = rig.start_puppet(listen="::")

    def protected():
        return [rig.connect(each) and app.accept().protected for each in (HOST, HOST6)]

    assert protected() == [True, False]
    reload(rig, service='canary = ["198.18.0.3", "fd42::/64"]')
    assert protected() == [False, True]
    reload(rig, service="canary = []")
    assert protected() == [False, False]
    reload(rig)
    assert protected() == [True, True]
    rig.wait_status(live=4, unprotected=4)


def test_draining_then_rolling_back_drops_nobody(rig):
    daemon = rig.start_daemon(top=SMALL)
    rig.start_gateway()
    old = [rig.terminal() for _ in range(3)]
    with traffic(old):
        reload(rig, service="drain = true")
        new = [rig.terminal() for _ in range(3)]
        rig.wait_status(live=3, unprotected=3)
        assert "3 sessions depend" in refusal(rig, "detach")
    with traffic(new):
        for each in old:
            each.finish()
        rig.wait_status(live=0)
        rig.cli("detach")
        assert daemon.wait() == 0
    for each in new:
        each.exchange()


def test_protected_sessions_still_survive_while_draining(rig, stage):
    talk = stage.open()
    talk.exchange()
    reload(rig, service="drain = true")
    stage.suffer()
    talk.verify()


@pytest.mark.parametrize("daemon", ["running", "dead"])
def test_detach_resets_when_told_and_leaves_nothing_behind(rig, daemon):
    rig.net.host.nft("table inet theirs {}")
    stage = Stage(rig, top=SMALL)
    live, held = stage.open(), stage.open()
    live.exchange()
    held.exchange()
    held.session.drop()
    if daemon == "dead":
        stage.daemon.kill()
    detach = ("detach", "--config", rig.config_path)
    assert "2 sessions depend" in refusal(rig, *detach)
    live.exchange()
    assert stage.open().session.protected
    assert rig.cli(*detach, "--reset").stdout == "detached; sessions reset: 3\n"
    for each in stage.conversations:
        expect_reset(each.peer)
    for device in ("eth0", "lo"):
        assert Hook(rig, INGRESS, device).ids() == Hook(rig, EGRESS, device).ids() == []
    assert rig.net.host.run("nft", "list", "tables") == "table inet theirs\n"
    assert not (rig.dir / "state").exists() and not rig.socket_path.exists()
    stage.crash()
    rig.start_gateway("--plain")
    rig.terminal().exchange()


def test_a_failed_recovery_does_not_cut_off_the_fallback(rig):
    stage = Stage(rig, top=SMALL, hold_seconds=2)
    talk = stage.open()
    talk.exchange()
    stage.crash()
    rig.start_gateway("--plain")
    rig.terminal().exchange()
    expect_reset(talk.peer)
    rig.cli("detach")


def test_only_listed_upstreams_can_be_reached_and_their_sessions_survive(rig):
    stage = Stage(rig, top=SMALL)
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 8000))
    upstream.listen()
    with pytest.raises(PuppetError, match="wrong_address"):
        stage.app.connect(f"{TERMINAL}:8000")
    reload(rig, service=f'upstreams = ["{TERMINAL}:8000"]')
    wait_until(lambda: rig.status()["owners"][0]["connected"])
    session = stage.app.connect(f"{TERMINAL}:8000")
    with upstream.accept()[0] as peer:
        peer.settimeout(20)
        session.write(b"one")
        assert peer.recv(3) == b"one"
        assert ask(rig, "sessions")[0]["outbound"]
        rig.write_config(top=SMALL)
        assert "would strand 1 sessions" in refusal(rig, "reload")
        session = stage.replace(session, output_begin=0, output_end=3)
        session.write(b"onetwo"[session.output_start:])
        assert peer.recv(3) == b"two"


def test_a_service_on_one_address_leaves_the_ports_other_addresses_alone(rig):
    stage = Stage(rig, top=SMALL, service=f'address = "{HOST}"')
    talk = stage.open()
    with pytest.raises(ConnectionRefusedError):
        rig.connect(HOST6)
    other = rig.net.host.open_socket(socket.AF_INET6)
    other.bind((HOST6, PORT))
    other.listen()
    rig.connect(HOST6).sendall(b"plain")
    with other.accept()[0] as accepted:
        assert accepted.recv(9) == b"plain"
    rig.wait_status(live=1, unprotected=0)
    talk.verify()


def test_a_running_gateway_serves_new_connections_after_a_detach_and_a_return(rig):
    daemon, _ = rig.start_daemon(top=SMALL), rig.start_gateway()
    first = rig.terminal()
    first.exchange()
    rig.cli("detach", "--reset")
    assert daemon.wait() == 0
    terminals = [rig.terminal() for _ in range(8)]
    for each in terminals:
        each.exchange()
    terminals.pop().finish()
    rig.start_daemon()
    for each in terminals:
        each.exchange()
    rig.terminal().exchange()
    rig.wait_status(live=1)


def test_an_upstream_is_reached_unprotected_after_a_detach(rig):
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 9000))
    upstream.listen()
    stage = Stage(rig, top=SMALL, service=f'upstreams = ["{TERMINAL}:9000"]')
    rig.cli("detach")
    assert stage.daemon.wait() == 0
    session = stage.app.connect(f"{TERMINAL}:9000")
    assert not session.protected
    session.write(b"hello")
    with upstream.accept()[0] as peer:
        assert receive(peer, 5) == b"hello"


def test_a_canary_leaves_no_upstream_unprotected(rig):
    stage = Stage(rig, top=SMALL, service=f'canary = []\nupstreams = ["{TERMINAL}:8000"]')
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 8000))
    upstream.listen()
    session = stage.app.connect(f"{TERMINAL}:8000")
    assert session.protected and not stage.open().session.protected
    stage.conversations = []
    with upstream.accept()[0] as peer:
        stage.replace(session).write(b"ok")
        assert receive(peer, 2) == b"ok"

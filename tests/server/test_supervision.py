"""No store is left without a worker, and every kind of server checks and reports its start."""
import os
import signal
import socket

import pytest
from harness import HOST, PORT, wait_until
from harness.network import endpoint
from harness.rig import program
from python_programs import start_relay, start_steps
from terminals import connect_all, exchange_all, wait_acknowledged
from test_standby import start, start_standby
from testbed import UPSTREAM, Client


@pytest.fixture
def daemon(rig):
    return rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')


@pytest.mark.parametrize("status", [0, 3, 4])
def test_a_worker_is_restarted_whatever_status_it_exits_with(rig, daemon, status):
    server = start_relay(rig, 1)
    terminal = Client(rig.connect())
    first = terminal.ask("one")
    assert terminal.ask(f"exit {status}") not in ("", first)
    wait_until(lambda: f"exited with status {status}" in server.output())


def test_a_standby_takes_back_a_store_that_its_successor_cannot_serve(rig, daemon):
    gateway = start(rig, line="serving", workers=1)
    terminals = connect_all(rig, 3)
    standby = start_standby(rig, workers=1)
    os.kill(gateway.pid, signal.SIGSTOP)  # It keeps the directory, and starts no worker.
    os.kill(gateway.children()[0], signal.SIGKILL)
    wait_until(lambda: "taken over" in standby.output(), "the standby")
    os.kill(standby.pid, signal.SIGSTOP)  # So that it does not see the successor's short tenure.
    start_relay(rig, 0, line="AssertionError", store="store/store-0").wait()
    os.kill(standby.pid, signal.SIGCONT)
    exchange_all(terminals)


def test_a_standby_on_steps_that_could_not_serve_ends(rig, daemon):
    start_steps(rig)
    standby = start_steps(rig, if_taken="STAND_BY", listen="198.18.9.9:7000")
    assert standby.wait() != 0
    assert "listen on 198.18.9.9" in standby.output()
    assert "standing by" not in standby.output()


@pytest.mark.parametrize("role", ["--standby", "--take-over"])
@pytest.mark.parametrize("flaw", ["files", "plain", "service"])
def test_a_successor_that_could_not_resume_the_sessions_ends(rig, role, flaw):
    rig.start_daemon(service='[[service]]\nname = "other"\nport = 7001\nuser = "root"')
    start(rig, line="serving", workers=1)
    terminals = connect_all(rig, 70)
    successor = rig.spawn("prlimit", f"--nofile={128 if flaw == 'files' else 1000}",
                          program("holdfast-gateway"), role, "--dir", rig.dir / "store", "--listen",
                          endpoint(HOST, 7001 if flaw == "service" else PORT),
                          *["--plain"] * (flaw == "plain"))
    assert successor.wait() != 0
    assert {"files": "could not resume 6 of the 70", "service": "another service",
            "plain": "protected sessions"}[flaw] in successor.output()
    exchange_all(terminals)


def test_a_standby_on_steps_that_could_not_resume_the_sessions_ends(rig, daemon):
    start_steps(rig, upstreams=[])
    terminal = Client(rig.connect())
    terminal.say("stored")
    wait_acknowledged(terminal)
    standby = start_steps(rig, if_taken="STAND_BY", upstreams=[], plain=True)
    assert standby.wait() != 0
    assert "protected sessions" in standby.output()


def test_steps_tell_systemd_when_they_serve_and_when_they_stand_by(rig, daemon):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(rig.dir / "notify"))
        systemd.settimeout(20)
        for _ in range(2):
            start_steps(rig, if_taken="STAND_BY", env={"NOTIFY_SOCKET": systemd.getsockname()})
            assert systemd.recv(100) == b"READY=1"

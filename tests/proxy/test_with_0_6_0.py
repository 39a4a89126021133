"""A balancer's sessions pass between this release and 0.6.0, which knows of no PROXY header."""
from pathlib import Path

from harness import TERMINAL, Terminal, wait_until
from harness.rig import program
from proxy_bed import sessions, text_header


def test_its_sessions_go_on_under_either_daemon_and_either_gateway(rig, monkeypatch):
    new = Path(program("..")).resolve()
    old = new / "release-0.6.0/build"

    def start(build, starter, *flags):
        with monkeypatch.context() as patch:
            patch.setenv("HOLDFAST_BUILD_DIR", str(build))
            return starter(*flags)

    daemon = start(old, rig.start_daemon)
    gateway = rig.start_gateway("--balancer", TERMINAL)
    terminal = Terminal(rig.connect())
    terminal.socket.sendall(text_header("198.18.7.9"))
    terminal.exchange()
    for build in new, old, new:
        daemon.terminate()
        daemon = start(build, rig.start_daemon)
        terminal.exchange()
        gateway.kill()
        gateway = start(build, rig.start_gateway)
        terminal.exchange()
    wait_until(lambda: sessions(rig)[0]["peer"] == "198.18.7.9:40001", "its name")

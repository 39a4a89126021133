"""What the tests in a guest share."""
import subprocess
from pathlib import Path

from harness import HOST, PORT, Namespace, Terminal, wait_until

PACKAGES = Path("/packages")
assert PACKAGES.is_dir(), "these tests change the system, so only tests/platforms/run may run them"


def run(*argv: object, succeeds: bool | None = True) -> str:
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=600)
    assert succeeds in (None, done.returncode == 0), f"{argv}: {done.stdout}{done.stderr}"
    return done.stdout + done.stderr


def connect(outside: Namespace, count: int) -> list[Terminal]:
    wait_until(lambda: run("ss", "-Hltn", f"sport = {PORT}"), "the gateway", 120)
    terminals = []
    for _ in range(count):
        connection = outside.open_socket()
        connection.settimeout(120)
        connection.connect((HOST, PORT))
        terminals.append(Terminal(connection))
    exchange(terminals)
    return terminals


def send(terminals: list[Terminal]) -> None:
    for each in terminals:
        each.send()


def exchange(terminals: list[Terminal]) -> None:
    send(terminals)
    for each in terminals:
        each.receive_all()

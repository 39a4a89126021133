"""Runs till.cpp, on one port for each worker, so that a test chooses who gets a connection."""
import fcntl
import socket
import struct
import termios
from pathlib import Path
from typing import Any

from harness import HOST, PORT, TERMINAL, wait_until
from harness.network import endpoint
from harness.process import Process
from harness.rig import Rig, program

UPSTREAM_PORT = 9000
# Far longer than a worker takes to answer a line that it is free to handle.
QUIET_SECONDS = 0.5


class Caller:
    def __init__(self, connection: socket.socket):
        self.socket = connection

    def say(self, *lines: str) -> None:
        self.socket.sendall("".join(line + "\n" for line in lines).encode())

    def hear(self) -> list[str]:
        line = b""
        while not line.endswith(b"\n"):
            more = self.socket.recv(1)
            assert more, "the connection has ended"
            line += more
        return line.decode().split()

    def ask(self, line: str) -> list[str]:
        self.say(line)
        return self.hear()

    def wait_acknowledged(self) -> None:
        wait_until(lambda: fcntl.ioctl(self.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4),
                   "the acknowledgment")

    def reset(self) -> None:
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.socket.close()


class Tills:
    def __init__(self, rig: Rig, kind: str, service: str = "", doubt_seconds: int | None = 0,
                 **settings: Any):
        """With no time of doubt, a mark shows that a wait has ended unfinished. None leaves the
        key out, for a daemon that does not know it."""
        self.rig, self.kind, self.book = rig, kind, rig.dir / "book"
        upstreams = f'upstreams = ["{endpoint(TERMINAL, UPSTREAM_PORT)}"]\n'
        doubt = "" if doubt_seconds is None else f"doubt_seconds = {doubt_seconds}\n"
        config = rig.write_config(service=upstreams + doubt + service, **settings)
        config.write_text(config.read_text().replace(f"port = {PORT}",
                                                     f"port = [{PORT}, {PORT + 1}]"))
        self.daemon = rig.start_daemon()

    def spawn(self, number: int, *upstream: str) -> Process:
        return self.rig.spawn(program("order-till"), self.kind, endpoint(HOST, PORT + number),
                              self.rig.dir / f"store-{number}", self.book, *upstream)

    def start(self, number: int = 0, *upstream: str) -> Process:
        till = self.spawn(number, *upstream)
        till.wait_for("ready")
        wait_until(lambda: f"pid={till.pid}," in self.rig.net.host.run("ss", "-Hltnp"),
                   "the listener")
        return till

    def start_with_issuer(self) -> tuple[Process, Caller]:
        with self.rig.net.terminal.open_socket(socket.AF_INET) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((TERMINAL, UPSTREAM_PORT))
            listener.listen()
            listener.settimeout(20)
            till = self.start(0, endpoint(TERMINAL, UPSTREAM_PORT))
            issuer = self.rig.cleanup.enter_context(listener.accept()[0])
        issuer.settimeout(20)
        return till, Caller(issuer)

    def call(self, number: int = 0, source_port: int = 0) -> Caller:
        return Caller(self.rig.connect(port=PORT + number, source_port=source_port,
                                       options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)]))

    def reboot(self) -> None:
        """Only the daemon is started again."""
        self.rig.kill_all()
        (self.rig.dir / "control.sock.gateway.records").unlink()
        self.rig.net.replace_host()
        self.daemon = self.rig.start_daemon()
        self.rig.net.host_up()

    def make_hold(self) -> Path:
        (hold := self.rig.dir / "hold").touch()
        return hold

    def store_of(self, till: Process) -> int:
        return next(int(each["store_id"], 16) for each in self.rig.status()["owners"]
                    if each["pid"] == till.pid)

    def stall_disk(self) -> Path:
        """That of worker 0, until the file is removed."""
        (flag := self.rig.dir / "store-0.stalled").touch()
        return flag

    def entries(self) -> list[list[str]]:
        return [line.split() for line in self.book.read_text().split("\n")[:-1]]

    def verbs(self) -> list[str]:
        return [entry[0] for entry in self.entries()]

    def wait_for(self, verb: str) -> list[str]:
        """Gives that line's entry."""
        return wait_until(lambda: next((each for each in self.entries() if each[0] == verb), None),
                          f"the entry for {verb}")

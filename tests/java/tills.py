"""Runs Tills.java, and plays its terminals and its upstream."""
import fcntl
import select
import socket
import struct
import termios
from pathlib import Path

from harness import HOST, PORT, Process, Rig, receive

from jvm import CHECKED, java, wait_for
from switching import ISSUER, ISSUER_PORT, UPSTREAMS


def expect(peer: socket.socket, *lines: object) -> None:
    wanted = "".join(f"{line}\n" for line in lines).encode()
    assert receive(peer, len(wanted)) == wanted


def read_line(peer: socket.socket) -> str:
    line = b""
    while not line.endswith(b"\n"):
        line += receive(peer, 1)
    return line.decode().strip()


def send(peer: socket.socket, *lines: str) -> None:
    peer.sendall("".join(f"{line}\n" for line in lines).encode())


def unacknowledged(peer: socket.socket) -> int:
    return int(struct.unpack("i", fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)))[0])


def reset(peer: socket.socket) -> None:
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()


class Tills:
    def __init__(self, rig: Rig, *variants: str, release: Path | None = None) -> None:
        self.rig, self.variants = rig, variants
        self.daemon = rig.start_daemon(service=UPSTREAMS)
        self.listener = rig.net.terminal.open_socket()
        self.listener.bind((ISSUER, ISSUER_PORT))
        self.listener.settimeout(60)
        rig.cleanup.enter_context(self.listener)
        if "slow-accept" not in variants:
            self.listener.listen()
        self.server = self.start(release=release)

    def start(self, *more: str, release: Path | None = None) -> Process:
        flags = [*CHECKED, "-Dio.netty.leakDetection.level=paranoid",
                 *(each for each in (*self.variants, *more) if each.startswith("-"))]
        self.server = java(self.rig, "Tills", HOST, PORT, self.rig.dir, *self.variants, *more,
                           flags=flags, release=release)
        return wait_for(self.server, "started")

    def crash(self, *more: str) -> None:
        self.server.kill()
        self.start(*more)

    def connect(self) -> socket.socket:
        peer = self.rig.connect(timeout=60)
        expect(peer, "hello")
        return peer

    def accept(self) -> socket.socket:
        upstream = self.rig.cleanup.enter_context(self.listener.accept()[0])
        upstream.settimeout(60)
        return upstream

    def wait(self, text: str, times: int = 1) -> None:
        wait_for(self.server, text, times)

    def open(self, gate: str) -> None:
        (self.rig.dir / gate).touch()

    def sync(self) -> None:
        """Returns once all that has been committed is durable. A step with a task may be open."""
        self.connect()

    def undelivered(self) -> list[str]:
        """The lines that are kept as rows, once a connection has closed."""
        self.wait("closed, and lost")
        asker = self.connect()
        send(asker, "undelivered")
        return read_line(asker).split("|")[:-1]


def lose_a_race(site: Tills, *lines: str) -> socket.socket:
    """The last line must count and then wait at the gate, while another terminal counts too."""
    loser, winner = site.connect(), site.connect()
    send(loser, *lines)
    site.wait("at gate")
    send(winner, "count")
    assert read_line(winner).endswith("count 1")
    site.open("gate")
    return loser


def seems_silent_during(site: Tills, peer: socket.socket, seconds: float) -> bool:
    """Whether a handler of Idlers.java says so, while the peer waits for a reply."""
    before = site.server.output().count("silent")
    assert select.select([peer], [], [], seconds)[0] == []
    return site.server.output().count("silent") > before

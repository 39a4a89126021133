"""Each open wait or loss beside a plain server that is stopped for as long. It prints the wire:

    tests/harness/run journal/experiments/plain-controls -s
"""
import contextlib
import select
import socket
import time

import pytest

from harness import HOST, LEGACY, PORT, Stage, wait_until
from harness.model import ModelPeer

pytestmark = pytest.mark.parametrize("kind", ["plain", "holdfast"])


class Plain:
    """A stopped server is a socket that nobody reads."""

    def __init__(self, rig, **_):
        self.capture, self.listener = rig.capture(), rig.net.host.open_socket()
        self.listener.bind((HOST, PORT))
        self.listener.listen()

    def accept(self, peer):
        self.socket, _ = self.listener.accept()

    def read(self, count):
        self.socket.recv(count, socket.MSG_WAITALL)

    def write(self, count):
        self.socket.sendall(bytes(count))

    def outage(self):
        return contextlib.nullcontext()


class Protected:
    def __init__(self, rig, **config):
        self.stage = Stage(rig, **config)
        self.capture = self.stage.capture

    def accept(self, peer):
        self.talk = self.stage.accept(peer, lambda: self.capture.trace(port_of(self.capture)))

    def read(self, count):
        self.talk.session.read(count, timeout=60)
        self.talk.read += count
        self.talk.app_commits()

    def write(self, count):
        self.talk.app_writes(count)

    def outage(self):
        return self.stage.outage("crash")


def port_of(capture):
    return capture.segments()[0].source[1]


def start(rig, kind, **config):
    return {"plain": Plain, "holdfast": Protected}[kind](rig, **config)


def show(server, since, result):
    lines = [str(each) for each in server.capture.trace(port_of(server.capture)).segments
             if each.time >= since]
    print("", result, *lines[:40], sep="\n")


def test_k45_a_strict_peer_with_a_full_buffer(rig, kind):
    link = rig.link(rig.net.router)
    server = start(rig, kind)
    peer = ModelPeer(link, offer=LEGACY, retries=3)
    peer.room_until = 10_000
    server.accept(peer.connect())
    server.write(10_000)
    wait_until(lambda: peer.rcv_nxt == 10_000)
    since = time.time()
    peer.sendall(bytes(100))
    server.read(100)
    peer.expect(ack=100)
    with contextlib.suppress(Exception), server.outage():
        peer.sendall(bytes(100))
        time.sleep(6)
    show(server, since, f"K45 {kind}: gave up: {peer.gave_up}")


def test_k32_all_keep_alives_are_lost(rig, kind):
    server = start(rig, kind)
    peer = rig.connect(options=[(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
                                (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
                                (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
                                (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3)])
    server.accept(peer)
    since = time.time()
    with server.outage(), rig.net.dropping("iifname to-terminal"):
        time.sleep(5)
        error = peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    show(server, since, f"K32 {kind}: the peer's error: {error}")


def test_k44_a_silent_peer(rig, kind):
    server = start(rig, kind, hold_seconds=2)
    peer = rig.connect()
    server.accept(peer)
    if kind == "holdfast":
        server.stage.daemon.kill()
        server.stage.crash()
    since = time.time()
    show(server, since, f"K44 {kind}: told: {bool(select.select([peer], [], [], 5)[0])}")


@pytest.mark.parametrize("bug", ["K33", "K34"])
def test_a_backed_off_timer(rig, kind, bug):
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", 0)
    server = start(rig, kind)
    peer = rig.connect(options=[(socket.IPPROTO_TCP, socket.TCP_CORK, int(bug == "K34"))])
    server.accept(peer)
    since = time.time()
    with server.outage():
        peer.sendall(bytes(100))
        time.sleep(8)
    server.read(100)
    time.sleep(0.2)
    with rig.net.dropping("iifname to-terminal") if bug == "K33" else contextlib.nullcontext():
        began_at = time.time()
        peer.sendall(bytes(100))
        time.sleep(0.5 * (bug == "K33"))
    server.read(100)
    show(server, since, f"{bug} {kind}: the next request took {time.time() - began_at:.1f} s")


def test_n13_input_is_taken_a_little_at_a_time(rig, kind):
    server = start(rig, kind)
    peer = rig.connect(options=[(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")])
    server.accept(peer)
    for _ in range(10):
        peer.sendall(bytes(10_000))
        server.read(10_000)
    since = time.time()
    peer.sendall(bytes(60_000))
    for step in range(1, 31):
        server.read(1500)
        time.sleep(step * 0.015)
    timeout = int.from_bytes(peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 12)[8:], "little")
    show(server, since, f"N13 {kind}: the peer's timeout is {timeout / 1e6:.1f} s")

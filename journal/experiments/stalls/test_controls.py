"""Three stalls, each beside plain TCP with the same link and peer. Needs root.

    tests/harness/run journal/experiments/stalls/test_controls.py -n 6 -rP

These measure and print. They assert only that the peers got somewhere.
"""
import contextlib
import random
import re
import socket
import struct
import threading
import time

import pytest

from harness import HOST, PORT, wait_until

OPTIONS = {"none": (), "sack": ("window_scaling", "sack"),
           "timestamps": ("window_scaling", "timestamps")}
SO_MAX_PACING_RATE = 47


def in_background(step):
    def repeat():
        with contextlib.suppress(OSError):
            while step() != b"":
                pass

    threading.Thread(target=repeat, daemon=True).start()


class Server:
    """The gateway, or a plain socket that discards its input and whose outage is a blackout."""

    def __init__(self, rig, plain, sack=True):
        self.rig, self.plain = rig, plain
        if not plain:
            rig.start_daemon(ask_for_sack=sack)
            self.gateway = rig.start_gateway(workers=1)
            return
        listener = rig.net.host.open_socket()
        listener.bind((HOST, PORT))
        listener.listen()
        in_background(lambda: self.discard(listener.accept()[0]))

    def discard(self, connection):
        in_background(lambda: connection.recv(1 << 20))

    @contextlib.contextmanager
    def outage(self):
        if self.plain:
            with self.rig.net.dropping():
                yield
        else:
            self.gateway.kill()
            yield
            self.gateway = self.rig.start_gateway(workers=1)


def terminals(rig, count, congestion, *options):
    rig.net.terminal.sysctl("ipv4.tcp_wmem", "4096 8000000 8000000")
    congestion = (socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion.encode())
    return [rig.terminal(options=[congestion, *options]) for _ in range(count)]


def offer(rig, options):
    for each in ("window_scaling", "sack", "timestamps"):
        rig.net.terminal.sysctl(f"ipv4.tcp_{each}", int(each in OPTIONS[options]))


def info(terminal):
    """The timeout in microseconds, and the bytes acknowledged."""
    raw = terminal.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
    return struct.unpack("8xI108xQ", raw)


@pytest.mark.parametrize("congestion", ["cubic", "bbr"])
@pytest.mark.parametrize("mode", ["plain", "plain-without-blocks", "sack", "no-sack"])
def test_uploads_under_loss(rig, mode, congestion):
    detour = rig.detour()
    detour.delay = 0.015
    Server(rig, mode.startswith("plain"), mode == "sack")
    if mode == "plain-without-blocks":
        rig.net.router.nft("table inet strip { chain forward { type filter hook forward priority 0;"
                           " iifname to-host reset tcp option sack; }; }")
    peers = terminals(rig, 4, congestion, (socket.SOL_SOCKET, socket.SO_SNDBUF, 256 << 10))
    detour.loss = 0.01
    for each in peers:
        in_background(lambda peer=each: peer.send(16384, 16))
    time.sleep(15)
    rates = [round(info(each)[1] * 8 / 15e6, 1) for each in peers]
    counters = rig.net.terminal.counters()
    print("RESULT", mode, congestion, "Mbit/s", rates, "timeouts", counters["TcpExtTCPTimeouts"],
          "undone", counters["TcpExtTCPSpuriousRTOs"])
    assert all(rates)


@pytest.mark.parametrize("options", OPTIONS)
@pytest.mark.parametrize("mode", ["plain", "holdfast"])
def test_loss_after_an_outage(rig, mode, options):
    """Times 200 KB at 2% loss, from the first ACK after an outage of 8 s."""
    offer(rig, options)
    detour = rig.detour()
    detour.delay = 0.005
    server = Server(rig, mode == "plain")
    peers = terminals(rig, 40, "cubic")
    for each in peers:
        each.send(200_000, 16)
        wait_until(lambda: info(each)[1] > 200_000, "the first upload")
    with server.outage():
        for each in peers:
            each.send(200_000, 16)
            time.sleep(0.02)
        time.sleep(7.5)
        detour.loss = 0.02
    began, ended, deadline = {}, {}, time.time() + 80
    while len(ended) < len(peers) and time.time() < deadline:
        for each in peers:
            for times, offset in ((began, 200_001), (ended, 400_000)):
                if info(each)[1] > offset:
                    times.setdefault(each, time.time())
        time.sleep(0.02)
    took = sorted(round(ended.get(each, deadline) - began[each], 1) for each in peers)
    print("RESULT", mode, options, "median", took[20], "over 3 s", [s for s in took if s > 3])


@pytest.mark.parametrize("options", ["none", "timestamps"])
@pytest.mark.parametrize("mode", ["plain", "holdfast"])
def test_bbr_through_quick_outages(rig, mode, options):
    """Lists the peers whose estimate fell below 12 kB/s, with their pacing gain then."""
    offer(rig, options)
    detour = rig.detour()
    detour.delay = 0.01
    server = Server(rig, mode == "plain")
    peers = terminals(rig, 30, "bbr", (socket.SOL_SOCKET, SO_MAX_PACING_RATE, 200_000))
    for each in peers:
        each.socket.sendall(b"".join(each.frame(16384, 16) for _ in range(200)))
    detour.loss = 0.05
    dice, lowest = random.Random(1), {}
    for _ in range(50):
        time.sleep(dice.uniform(0.02, 0.25))
        with server.outage():
            time.sleep(dice.uniform(0.3, 0.8))
        for port, bits, gain in re.findall(r":(\d+) +198.*\n.*bw:(\d+).*?pacing_gain:([\d.]+)",
                                           rig.net.terminal.run("ss", "-Htin")):
            if int(bits) < 96_000:
                lowest[port] = min(lowest.get(port, (int(bits), "")), (int(bits) // 8, gain))
    print("RESULT", mode, options, "bytes/s and gain", sorted(lowest.values()))
    assert all(info(each)[1] > 1 for each in peers)

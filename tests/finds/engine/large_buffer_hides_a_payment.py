#!/usr/bin/python3
"""A reversal overtakes, with no mark, a payment that lies behind more than 2 MiB in its terminal's buffer.

The program pauses a terminal. The terminal sends BULK kB of log lines, BEATS heartbeats and a payment, gives up, dials again and reverses.
The program then ends the pause. CONTROL=1 sends 1,500 kB in place of 3,800.
"""
import os
import socket
import time
import sys

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_resume(self, peer):
        if peer.state == b"paused":
            self.held = peer.id
            peer.pause_input(True)
    def on_message(self, peer, frame):
        word = frame.body.decode().split()[0]
        word == "log" or print("got", word, getattr(peer, "may_overtake", None), getattr(peer, "overtaken", None), flush=True)
        if word == "pause":
            self.held = peer.id
            peer.state = b"paused"
            peer.pause_input(True)
        if word == "release" and hasattr(self, "held"):
            peer.server.find(self.held).pause_input(False)
        if word in ("pause", "hello"):
            peer.send(b"ok\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
BEATS, ROUND_TRIP = int(os.environ.get("BEATS", 1)), float(os.environ.get("ROUND_TRIP", 0.05))


def case(host):
    if ROUND_TRIP:
        kit.delay_link(ROUND_TRIP)
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    operator, first = rig.connect(), rig.connect()
    first.setsockopt(socket.SOL_SOCKET, 32, 1 << 23)
    first.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for sock, line in (operator, b"hello\n"), (first, b"pause\n"):
        sock.sendall(line)
        assert kit.line_from(sock, 10) == "ok"
    if os.environ.get("RESTART"):
        time.sleep(0.3)
        host.kill("app")
        time.sleep(1)
        host.start_python(APP)
        host.listening()
        time.sleep(2)
    first.sendall((b"log " + b"x" * 995 + b"\n") * int(os.environ.get("BULK", 1500 if kit.CONTROL else 3800)))
    for _ in range(BEATS):
        time.sleep(0.5)
        first.sendall(b"beat\n")
    time.sleep(0.5)
    first.sendall(b"payment " + b"x" * int(os.environ.get("SIZE", 200)) + b"\n")
    time.sleep(2)
    kept = rig.unacknowledged(first)
    first.close()
    second = rig.connect()
    second.sendall(b"reversal\n")
    time.sleep(2)
    operator.sendall(b"release\n")
    rig.until(lambda: {"payment", "reversal"} <= {each[0] for each in kit.lines(host, "got") if each}, "both", 20)
    got = [each for each in kit.lines(host, "got") if each[0] not in ("hello", "log")]
    words = [each[0] for each in got]
    held = words.index("payment") < words.index("reversal") or got[words.index("reversal")][1] == "True"
    return held, f"{kept} bytes were unacknowledged at the redial; (message, may_overtake, overtaken): {got}"


kit.run(case)

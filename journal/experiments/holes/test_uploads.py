"""How long an upload of 600 kB over 100 ms takes after a fault that leaves the socket a long hole.

tests/harness/run journal/experiments/holes/test_uploads.py -n 8 -rP | grep ^took
"""
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.mark.parametrize("peer", ["sack", "timestamps", "bare"])
@pytest.mark.parametrize("congestion", ["cubic", "bbr"])
@pytest.mark.parametrize("fault, after, outage", [
    ("hole", 0.07, 0), ("hole", 0.07, 3), ("hole", 0.13, 0), ("burst", 0, 0)])
def test_upload(rig, peer, congestion, fault, after, outage):
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", int(peer != "bare"))
    path = rig.detour()
    path.delay = 0.05
    rig.start_daemon(ask_for_sack=peer == "sack")
    gateway, capture = rig.start_gateway(workers=1), rig.capture()
    terminal = rig.terminal(
        options=[(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion.encode())])
    terminal.socket.settimeout(25)
    terminal.exchange(1_000_000)
    earlier = len(capture.trace(terminal.socket).segments)
    admit, count, reached = path._admit, 0, threading.Event()

    def lose_some(packet):
        nonlocal count
        count += len(packet) > 1000
        if count == 10:
            reached.set()
        if len(packet) <= 1000 or not 10 <= count < 10 + {"hole": 1, "burst": 50}.get(fault, 0):
            admit(packet)

    path._admit = lose_some
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(terminal.exchange, 600_000)
        reached.wait()
        time.sleep(after)
        if fault != "burst":
            gateway.kill()
            if fault == "table":
                rig.drop_state()
            time.sleep(outage)
            rig.start_gateway(workers=1)
        started = time.monotonic()
        upload.exception()
        print(f"took {fault:5} {after} {outage} {congestion:5} {peer:10}"
              f" {time.monotonic() - started:.2f}")
    if os.environ.get("TRACE"):
        print(*capture.trace(terminal.socket).segments[earlier:], sep="\n")

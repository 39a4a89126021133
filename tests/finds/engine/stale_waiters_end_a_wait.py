#!/usr/bin/python3
"""A worker is seven eighths full of idle terminals. There is no order_limit. One payment's step is being rolled back, and its reversal waits.
Terminals at other addresses then dial, are answered and close. The one reversal must go on waiting. CONTROL=1: those do not dial."""
import socket
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
APP = """
import os, sys, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
for step in steps:
    if step.body == b"payment" and not os.path.exists(sys.argv[2] + ".up"):
        step.roll_back()
        continue
    if step.body == b"hello": step.send(step.connection, b"ok\\n")
    elif step.body: print("got", step.body.decode(), getattr(step, "may_overtake", None), getattr(step, "overtaken", None), flush=True)
    step.commit()
"""


def hello(i):
    sock = socket.create_connection(rig.ADDRESS, 10, (f"198.18.0.{10 + i % 100}", 0))
    sock.sendall(b"hello\n")
    assert kit.line_from(sock, 10) == "ok"
    return sock


def case(host):
    rig.sh("for i in $(seq 10 109); do ip addr add 198.18.0.$i/24 dev wire; done")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    idle = [hello(i) for i in range(400)]
    old = rig.connect()
    old.sendall(b"payment\n")
    rig.until(lambda: rig.unacknowledged(old) == 0, "the ACK")
    time.sleep(0.3)
    new, began = rig.connect(), time.monotonic()
    new.sendall(b"reversal\n")
    time.sleep(0.3)
    for i in range(0 if kit.CONTROL else 70):
        hello(i).close()
        time.sleep(0.02)
    kit.wait(lambda: kit.lines(host, "got"), 12)
    took = time.monotonic() - began
    open(host.store + ".up", "w").close()
    rig.until(lambda: len(kit.lines(host, "got")) == 2, "both")
    got = kit.lines(host, "got")
    return got[0][0] == "payment", f"{len(idle)} idle, one waiting; after {took:.1f} s (message, may_overtake, overtaken): {got}"


kit.run(case)

#!/usr/bin/python3
"""With no fault, one terminal's steady upload to a program on steps makes every due row late. CONTROL=1 has no upload."""
import os
import socket
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import os, sys, time
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
for step in steps:
    if step.body == b"row": step.put(b"%f" % (time.monotonic() + 1), b"due", due=1)
    elif step.kind == type(step.kind).DUE: print("late", time.monotonic() - float(step.key), getattr(step, "may_overtake", None), flush=True)
    elif step.body: time.sleep(float(os.environ.get("WORK", 0.001)))
    step.commit()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    link, terminal = rig.connect(), rig.connect()
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    link.settimeout(None)

    def feed():
        while True:
            link.sendall((b"x" * (int(os.environ.get("SIZE", 1000)) - 1) + b"\n") * 10)

    kit.CONTROL or kit.spawn(feed)
    for _ in range(20):
        terminal.sendall(b"row\n")
        time.sleep(1)
    kit.wait(lambda: len(kit.lines(host, "late")) == 20, 25)
    got = [(round(float(t), 1), m[0]) for t, m in kit.lines(host, "late")]
    return len(got) == 20 and max(got)[0] < 6, f"rows (seconds late, marked): {got} {host.log('app')[-300:] if not got else ''}"


kit.run(case)

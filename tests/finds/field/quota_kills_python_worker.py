"""Waits for a processor do not count as a hang. A Python gateway has a thread that parses a
table in about 0.3 s, and it runs under CPUQuota=10%. Its callbacks take microseconds, so no
worker may be replaced.
"""
import re
import time
from vm import Broken, CONTROL, MIRROR, STORE, dial, gateway, log, run, sh, write

PROGRAM = f"""#!/usr/bin/python3
import json, sys, threading, time
from holdfast import Framing, Handler, ServerOptions, serve
def parse(rows):
    text, began = "[" + "1.2345678901234567e-100," * rows + "0]", time.thread_time()
    json.loads(text)
    return time.thread_time() - began
ROWS = int(0.3 * 20000 / parse(20000))
def refresh():
    for _ in range(20):
        time.sleep(2)
        print(f"parsed in {{parse(ROWS):.2f}} s", file=sys.stderr, flush=True)
class App(Handler):
    def on_start(self, server): threading.Thread(target=refresh, daemon=True).start()
    def on_message(self, peer, frame): peer.send(b"k")
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory="{STORE}", mirror="{MIRROR}", framing=Framing.delimiter(b"\\n")), App()))
"""


def case():
    gateway("ExecStart=", "ExecStart=" + write("/opt/gateway", PROGRAM, 0o755))
    peer, waits = dial(), []
    if not CONTROL:
        sh("systemctl set-property --runtime gateway CPUQuota=10%")
    end = time.monotonic() + 20
    while (began := time.monotonic()) < end and len(waits) < 200:
        peer.sendall(b"pay\n")
        peer.recv(1)
        waits.append(time.monotonic() - began)
        time.sleep(0.1)
    kills = len(re.findall("Watchdog timeout|is replaced", log()))
    figures = f"{kills} workers were killed as hung in 20 s, the table was parsed {log().count('parsed in')} times, and the longest wait was {max(waits):.1f} s"
    if kills:
        raise Broken(figures)
    return figures


run(case)

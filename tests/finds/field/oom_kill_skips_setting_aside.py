"""Under the shipped unit with MemoryMax, one terminal's message exhausts the memory each time
that it is handled. It must be set aside for a minute after 12 kills, so that a rollback can save
it. HOW=continue confirms the cause with OOMPolicy=continue. The control ends the worker with a
plain SIGKILL instead.
"""
import time
from vm import Broken, CONTROL, HOW, MIRROR, STORE, dial, gateway, log, run, show, write

PROGRAM = f"""#!/usr/bin/python3
import mmap, os, sys
from holdfast import Framing, Handler, ServerOptions, serve
class App(Handler):
    def on_message(self, peer, frame):
        if frame.body.startswith(b"report"):
            print("handling the report", file=sys.stderr, flush=True)
            if {CONTROL}:
                mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
                os.kill(os.getpid(), 9)
            kept = [mmap.mmap(-1, 10 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE) for _ in range(100)]
        peer.send(b"k")
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory="{STORE}", mirror="{MIRROR}", framing=Framing.delimiter(b"\\n")), App(), 4))
"""


def case():
    gateway(
        "ExecStart=",
        "ExecStart=" + write("/opt/gateway", PROGRAM, 0o755),
        "MemoryMax=400M",
        *["OOMPolicy=continue"] * (HOW == "continue"),
    )
    peers, bad = [dial() for _ in range(12)], dial("198.18.0.3")

    def round_trip():
        began = time.monotonic()
        for each in peers:
            each.sendall(b"pay\n")
        for each in peers:
            if each.recv(1) != b"k":
                raise Broken("a terminal was closed")
        return time.monotonic() - began

    round_trip()
    time.sleep(2)
    bad.sendall(b"report\n")
    waits, began = [], time.monotonic()
    while time.monotonic() < began + 25 and (deaths := log().count("handling the report")) < 25:
        waits.append(round_trip())
        time.sleep(1)
    bad.setblocking(False)
    try:
        fate = "answered" if bad.recv(1) else "closed"
    except BlockingIOError:
        fate = "set aside"
    except ConnectionError:
        fate = "reset"
    figures = f"its sender is {fate}: the message was handled {deaths} times in {time.monotonic() - began:.0f} s, the unit restarted {show('gateway', 'NRestarts')} times, and others waited up to {max(waits):.1f} s"
    if fate != "set aside" or deaths > 14:
        raise Broken(figures)
    return figures


run(case)

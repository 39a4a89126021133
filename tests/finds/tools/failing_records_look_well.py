"""`holdfast verify` must fail if "the application keeps failing on more than two events ... or
on a record", and gateway-switch must then take the release back. The new release's on_records
throws for every record, so terminals are told "approved" and the back end gets nothing. With
DUE=1 it is on_due that throws, so no time-out ever takes effect.

CONTROL=1 switches to a sound release.
"""
import os
import sys
import threading
import time
from rig import CONTROL, Broken, Units, Untried, run

FAILS = "on_due" if os.environ.get("DUE") else "on_records"
RELEASE = """#!%s
import holdfast, os, sys
def note(callback, count):
    if callback == %r:
        raise KeyError("a mistake in this release")
    with open(f"{sys.argv[5]}.{callback}", "ab") as f:
        f.write(b"." * count)
class Payments(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.append_record(frame.body)
        connection.server.put(os.urandom(8).hex().encode(), b"", 0.2)
        connection.send(b"approved\\n")
    def on_records(self, records):
        note("on_records", len(records))
        return len(records)
    def on_due(self, server, row):
        note("on_due", 1)
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[5], if_taken=holdfast.IfTaken.STAND_BY,
                                               framing=holdfast.Framing.delimiter(b"\\n")), Payments(), 2))
"""


def case(lab):
    lab.daemon()
    units = Units(lab)
    old, new = (
        lab.write(name, RELEASE % (sys.executable, fails))
        for name, fails in [("old", ""), ("new", "" if CONTROL else FAILS)]
    )
    if (done := units.switch("--watch", 0, old))[0] != 0:
        raise Untried(done[1])
    socks, approved = [lab.dial() for _ in range(10)], []

    def pay():
        for _ in range(110):
            for each in socks:
                each.sendall(b"pay\n")
                if each.recv(99) == b"approved\n":
                    approved.append(1)
            time.sleep(1)

    threading.Thread(target=pay, daemon=True).start()
    time.sleep(5)
    if not os.path.getsize(f"{lab.store}.{FAILS}"):
        raise Untried("the old release did nothing")
    status, said = units.switch(new)
    behind, health = len(approved) - os.path.getsize(f"{lab.store}.{FAILS}"), lab.status()["health"]
    figure = (
        f"{FAILS} is {behind} of {len(approved)} payments behind; status has records_paused {health['records_paused']} and set_aside {health['set_aside']}; "
        f"gateway-switch exited with {status}, said {said!r}, and left {units.programs()} running"
    )
    if not CONTROL and status == 0 and behind > 100:
        raise Broken(figure)
    if (status == 0) != CONTROL:
        raise Untried(figure)
    return figure


run(case)

"""A switch that fails must leave some gateway serving. The host runs a program on release 0.4.0
whose table has 5,000 rows, and which puts a row for each payment. It is switched to the same
program on this release. During the watch, five strangers send an overlong line and are reset,
which `holdfast verify` counts against the release. The 50 real terminals must keep being served,
by either release.

CONTROL=1 gives the table 1,000 rows. WAIT=330 also shows the sessions' end.
"""
import os
import sys
import threading
import time
from rig import CONTROL, NEW, Broken, Release, Units, Untried, run, until

WAIT = int(os.environ.get("WAIT", 25))
PROGRAM = """
import holdfast, os, sys
class Payments(holdfast.Handler):
    def on_message(self, connection, frame):
        for number in range(int(frame.body)):
            connection.server.put(b"row %d" % number, b"value")
        connection.send(b"ok\\n")
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[5], if_taken=holdfast.IfTaken.STAND_BY,
                                               framing=holdfast.Framing.delimiter(b"\\n", limit=100)), Payments(), 1))
"""


def case(lab):
    lab.daemon()
    units, program = Units(lab), lab.write("program.py", PROGRAM)
    old, new = (
        lab.write(
            name,
            f'#!/bin/sh\nexport LD_LIBRARY_PATH={its.lib} PYTHONPATH={its.python}\nexec {sys.executable} {program} "$@"\n',
        )
        for name, its in [("old", Release("0.4.0").require()), ("new", NEW)]
    )
    if (done := units.switch("--watch", 0, old))[0] != 0:
        raise Untried(done[1])
    socks, answered_at, errors = [lab.dial(timeout=WAIT + 90) for _ in range(50)], {}, []
    socks[0].sendall(b"1000\n" if CONTROL else b"5000\n")
    socks[0].recv(9)

    def pay(sock):
        try:
            for _ in range(2 * (WAIT + 90)):
                sock.sendall(b"1\n")
                if sock.recv(9) == b"ok\n":
                    answered_at[sock] = time.monotonic()
                time.sleep(0.5)
        except OSError as error:
            errors.append(error)

    def strangers():
        until(lambda: units.programs() == ["new"] and len(units.running()) == 2, 40)
        for each in (junk := [lab.dial() for _ in range(5)]):  # noqa: F841
            each.sendall(b"x" * 200)
        time.sleep(5)

    for each in socks:
        threading.Thread(target=pay, args=[each], daemon=True).start()
    threading.Thread(target=strangers, daemon=True).start()
    status, said = units.switch("--watch", 15, new)
    time.sleep(WAIT)
    served, service = (
        sum(each > time.monotonic() - 5 for each in answered_at.values()),
        lab.status(),
    )
    figure = (
        f"{WAIT} s after gateway-switch exited with {status}, {served} of 50 terminals are served, {service['held']} are held and {len(errors)} were reset; "
        f"running: {units.programs()}; it said {said!r}"
    )
    if served < 50:
        print(
            "The old release's last words:",
            lab.log("blue-1").replace(lab.tmp + "/", "").splitlines()[-1],
        )
        raise Broken(figure)
    return figure


run(case)

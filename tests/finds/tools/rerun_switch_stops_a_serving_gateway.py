"""CC1. A switch to a sound release is interrupted in its watch, and the release goes on serving.
The switch is run again while no new process can start, since a file that each reads at its start
is missing. Nothing must change. CONTROL=1 lets the first switch finish.

With HOW=new only the new release needs that file.
"""
import os
import sys
import time
from rig import CONTROL, Broken, Units, Untried, run

PROGRAM = """#!%s
import sys
from holdfast import *
open("%s").close()
class Till(Handler):
    def on_message(self, peer, frame):
        peer.send(b"k")
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[5],
                             if_taken=IfTaken.STAND_BY, framing=Framing.delimiter(b"\\n")),
               Till(), workers=2))
"""


def pay(terminals):
    deadline, answered = time.monotonic() + 5, 0
    for each in terminals:
        each.sendall(b"pay\n")
    for each in terminals:
        each.settimeout(max(0.01, deadline - time.monotonic()))
        try:
            answered += each.recv(1) == b"k"
        except OSError:
            continue
    return answered


def case(lab):
    lab.daemon()
    units, secret = Units(lab), lab.write("secret", "")
    needed = "/dev/null" if os.environ.get("HOW") == "new" else secret
    first = lab.write("first", PROGRAM % (sys.executable, needed))
    second = lab.write("second", PROGRAM % (sys.executable, secret))
    if (done := units.switch("--watch", 0, first))[0] != 0:
        raise Untried(done[1])
    terminals = [lab.dial() for _ in range(20)]
    if pay(terminals) != 20:
        raise Untried("the first release did not answer")
    done = units.switch("--watch", 0, second) if CONTROL else units.switch(second, timeout=12)
    if done[0] != (0 if CONTROL else None) or units.programs() != ["second"]:
        raise Untried(f"the switch gave {done}")
    if pay(terminals) != 20:
        raise Untried("the second release did not answer")
    os.remove(secret)
    status, said = units.switch(second)
    answered = pay(terminals)
    figures = (
        f"gateway-switch exited with {status} and said {said!r}; "
        f"{answered} of 20 terminals are answered, and {lab.status()['held']} sessions are held"
    )
    if answered < 20:
        raise Broken(figures)
    return figures


run(case)

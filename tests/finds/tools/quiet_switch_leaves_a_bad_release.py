"""CD4. A release stands by well, and its on_start throws once it takes over. On a host that has no
sessions just then, gateway-switch must still bring the good release back. With CONTROL=1 the
terminals stay connected.
"""
import sys
import time

sys.path.insert(0, "tests/finds/tools")
from rig import CONTROL, Broken, Units, Untried, run

PROGRAM = """#!%s
import sys, time
from holdfast import *
class Till(Handler):
    def on_start(self, server):
        %s
    def on_message(self, peer, frame):
        peer.send(b"k")
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[5],
                             if_taken=IfTaken.STAND_BY, framing=Framing.delimiter(b"\\n")),
               Till(), workers=2))
"""
MISTAKE = "raise PermissionError()"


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
    units = Units(lab)
    good = lab.write("good", PROGRAM % (sys.executable, "pass"))
    bad = lab.write("bad", PROGRAM % (sys.executable, MISTAKE))
    if (done := units.switch("--watch", 0, good))[0] != 0:
        raise Untried(done[1])
    terminals = [lab.dial() for _ in range(20)]
    if pay(terminals) != 20:
        raise Untried("the good release did not answer")
    for each in [] if CONTROL else terminals:
        each.close()
    time.sleep(2)
    status, said = units.switch(bad)
    try:
        answered = pay([lab.dial() for _ in range(20)])
    except OSError:
        answered = 0
    figures = (
        f"gateway-switch exited with {status}, its last words were {said.split(' | ')[-1]!r}, "
        f"and {answered} of 20 terminals are answered"
    )
    if answered < 20:
        raise Broken(figures)
    return figures


run(case)

"""Two steps processes share a port. One is stopped while a message waits, and rolled back to
0.4.0, which answers it. The terminal stays, idle.

New connections from its address must be served. CONTROL=1 restarts this release instead. WAIT=N
watches for longer. It needs `make releases`.
"""
import os
import time
from rig import CONTROL, NEW, Broken, Release, Untried, run

GATEWAY = """
import sys
from holdfast import *
stuck = []
for step in Steps(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], framing=Framing.delimiter(b"\\n"))):
    if step.kind != StepKind.MESSAGE:
        step.commit()
    elif sys.argv[2] == "slow" and step.data == b"2\\n":
        stuck.append(step)
    else:
        step.reply(step.data)
"""


def case(lab):
    lab.daemon()
    lab.python(GATEWAY, "slow")
    idle = lab.dial()
    idle.sendall(b"2\n")
    time.sleep(1.5)
    first, lab.store = lab.store, lab.store + "-other"
    lab.python(GATEWAY, "sound", name="other")
    time.sleep(1)
    lab.stop()
    lab.store = first
    lab.python(GATEWAY, "sound", release=NEW if CONTROL else Release("0.4.0"))
    if idle.recv(9) != b"2\n":
        raise Untried("the waiting message was not answered")
    time.sleep(1)
    socks = [lab.dial() for _ in range(20)]
    for each in socks:
        each.sendall(b"1\n")
    wait = int(os.environ.get("WAIT", 15))
    unanswered, end = 0, time.monotonic() + wait
    for each in socks:
        each.settimeout(max(0.05, end - time.monotonic()))
        try:
            each.recv(9)
        except TimeoutError:
            unanswered += 1
    figure = (
        f"{unanswered} of 20 new connections had no answer in {wait} s; "
        f"`holdfast verify` exits with {lab.cli('verify', '--since', '10s').returncode}"
    )
    if unanswered:
        raise Broken(figure)
    return figure


run(case)

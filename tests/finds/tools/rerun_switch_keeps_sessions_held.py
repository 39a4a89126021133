"""BZ6. A release on Streams looks for its sessions in the wrong table, so it resumes none. The
operator interrupts gateway-switch while it waits for them, and runs it again. It must fail, and
bring back the release from before its first run. CONTROL=1 does not interrupt it.

With HOW=down there is only one switch, and the old gateway has been stopped before it.
"""
import os
import sys
import time
from rig import CONTROL, ROOT, Broken, Units, Untried, run

PROGRAM = """#!%s
import select, sys
sys.path.insert(0, "%s/examples/resp-counter")
import counter, holdfast

def stand_by(**options):
    owner = holdfast.Owner(if_taken=holdfast.IfTaken.STAND_BY, **options)
    while not owner.active:
        select.select([owner], [], [], 0.1)
        owner.process_events()
    return owner

counter.Owner = stand_by
%s
counter.Counter("0.0.0.0:7000", sys.argv[5]).run()
"""
MISTAKE = "counter.Counter.load = lambda self: set()"


def ping(terminals):
    deadline, answered = time.monotonic() + 5, 0
    for each in terminals:
        each.sendall(b"*1\r\n$4\r\nPING\r\n")
    for each in terminals:
        each.settimeout(max(0.01, deadline - time.monotonic()))
        try:
            answered += each.recv(99) == b"+PONG\r\n"
        except OSError:
            continue
    return answered


def case(lab):
    lab.daemon()
    lab.env["HOLDFAST_NOTIFY"] = "1"  # As the shipped unit sets it.
    units = Units(lab)
    good = lab.write("good", PROGRAM % (sys.executable, ROOT, ""))
    bad = lab.write("bad", PROGRAM % (sys.executable, ROOT, MISTAKE))
    if (done := units.switch("--watch", 0, good))[0] != 0:
        raise Untried(done[1] + lab.log("blue-1"))
    terminals = [lab.dial() for _ in range(20)]
    if ping(terminals) != 20:
        raise Untried("the good release did not answer")
    if not CONTROL and os.environ.get("HOW") == "down":
        units.systemctl(False, "stop", "blue-1", "blue-2")
        time.sleep(2)
    elif not CONTROL and units.switch(bad, timeout=10)[0] is not None:
        raise Untried("the first switch ended by itself")
    status, said = units.switch(bad)
    figures = (
        f"gateway-switch exited with {status} and left {units.programs()} running, "
        f"{lab.status()['held']} sessions are held and {ping(terminals)} of 20 terminals are "
        f"answered; its last words were {said.split(' | ')[-2:]}"
    )
    if status == 0 or units.programs() != ["good"]:
        raise Broken(figures)
    return figures


run(case)

"""One of four programs on steps is killed, the disk is full for 1.5 s, and the table is lost in
that time. All four are killed 4 s later. No row may be over 6 s late with no fault on.
CONTROL=1 has only the last kill.
"""
import os
import sys

sys.path.append("tests/finds/ledger")
import load


def plan(w):
    w.episode((0, "wait", 5))
    if os.environ.get("CONTROL") != "1":
        w.episode((0, "supervisor", 2.21), (0.05, "disk_full", 1.5), (0.6, "drop", 0))
    w.episode((0, "kill", 2.09))
    w.episode((0, "wait", 5))


load.main(plan, only=["over 6 s late"], seed=88109, service="", show=1)

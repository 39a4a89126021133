"""The gateway is upgraded before the daemon, which is still that of 0.4.0 and runs. Then the
mirror's disk fills.

The gateway must serve on with one copy. CONTROL=1 has this release's daemon. It needs `make
releases`.
"""
import time
from rig import CONTROL, NEW, Broken, Release, run


def case(lab):
    lab.sh(f"mkdir {lab.tmp}/mirror; mount -t tmpfs -o size=64M none {lab.tmp}/mirror")
    lab.daemon(release=NEW if CONTROL else Release("0.4.0"))
    lab.gateway("--mirror", f"{lab.tmp}/mirror")
    terminals = lab.terminals(10)
    lab.sh(f"head -c 70M /dev/zero >{lab.tmp}/mirror/filler || true")
    for each in terminals:
        each.ask(100, 900_000)
    served, end = 0, time.monotonic() + 45
    for each in terminals:
        try:
            each.hear(max(0.1, end - time.monotonic()))
            served += 1
        except OSError:
            pass
    figure = f"{served} of 10 terminals were answered within 45 s, and the worker exited {lab.log().count('exited with')} times"
    if served < 10:
        raise Broken(figure)
    return figure


run(case)

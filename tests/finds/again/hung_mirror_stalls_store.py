"""AA1. The mirror is on a disk of its own, whose syncs stop returning. The store's own disk is
sound.

A mirror is there so that one disk may die, and twenty terminals must be answered within 45 s.
operations.md admits the wait. With CONTROL=1 the mirror's disk stalls for only 2 s.
"""
import os
import threading
import time
from kit import CONTROL, rig, run
from disk import Disk


def case(host):
    disk, mirror = Disk(host, "1g"), f"{host.tmp}/mirror"
    rig.sh(f"mkdir {mirror}; mount -t tmpfs -o size=1g none {mirror}")
    disk.set(store_device=os.stat(mirror).st_dev)
    host.start_daemon()
    host.start_gateway(1, "--mirror", mirror, **disk.env)
    host.listening()
    terminals = rig.warm(20)
    disk.set(hold_from=disk.syncs())
    if CONTROL:
        threading.Timer(2, lambda: disk.set(hold_from=0)).start()
    began, known = time.monotonic(), len(host.log("app"))
    fates = rig.exchange(terminals, 45)
    return (
        set(fates) == {"exact"},
        f"after {time.monotonic() - began:.0f} s: {rig.tally(fates)}; the gateway logged {host.log('app')[known:].count(chr(10))} lines",
    )


run(case)

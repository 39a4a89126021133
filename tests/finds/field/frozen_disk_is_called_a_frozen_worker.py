"""AC2. The store's file system is frozen for 4 s, as for a snapshot, while terminals send.
`holdfast why` must blame the disk, and not the worker. CONTROL=1 leaves the freeze out.
"""
import time
from disks import Disk, served
from rig import CONTROL, Broken, Untried, run


def case(lab):
    lab.daemon()
    disk = Disk(lab, "disk", mib=100)
    lab.store = f"{disk.path}/store"
    lab.gateway()
    terminals = lab.terminals(4, timeout=30)
    time.sleep(2)
    # The thaw comes from a process of its own, so that it outlives this script.
    lab.sh("true" if CONTROL else f"setsid -f sh -c 'fsfreeze -f {disk.path}; sleep 4; fsfreeze -u {disk.path}' >/dev/null 2>&1")
    for _ in range(12):
        if (result := served(terminals, 20)) != {"answered": 4}:
            raise Untried(f"the terminals are {result}")
        time.sleep(0.25)
    time.sleep(2)
    said = " | ".join(lab.cli("why", "198.18.0.0/15").stdout.split("\n"))
    if "was frozen" in said:
        raise Broken(said)
    if not CONTROL and "sync" not in said:
        raise Untried(f"no stall was seen: {said}")
    return said


run(case)

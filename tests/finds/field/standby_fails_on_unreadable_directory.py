"""BR2. The device under the directory's XFS fails every read and write, and XFS has not yet shut
down. The gateway serves on from the mirror. A new standby must start, and take over when the
gateway stops. CONTROL=1 breaks the mirror's device instead.
"""
from disks import Disk, served
from rig import CONTROL, Broken, Untried, run, until


def case(lab):
    lab.daemon("hold_seconds = 20")
    first, second = Disk(lab, "a", "xfs"), Disk(lab, "b", "xfs")
    lab.store = first.path
    arguments = "--mirror", second.path, "--workers", 2, "--standby"
    lab.gateway(*arguments)
    until(lambda: "serving" in lab.log(), 10)
    terminals = lab.terminals(20)
    (second if CONTROL else first).break_down()
    if (result := served(terminals, 10)) != {"answered": 20}:
        raise Untried(f"just after the fault: {result}")
    lab.gateway(*arguments, name="standby")
    until(lambda: "standing by" in lab.log("standby") or lab.procs["standby"].poll(), 3)
    lab.stop()
    result = served(terminals, 25)
    figure = f"the terminals are {result}, and the standby said {lab.log('standby').splitlines()[:2]}"
    if result != {"answered": 20}:
        raise Broken(figure)
    return figure


run(case)

"""BR1. The device under the directory's ext4 fails every write, and the mirror is sound. Eight
seconds later the gateway is stopped, and the waiting standby must take over.

With HOW=frozen the standby is started after the fault, and the gateway is then frozen. CONTROL=1
ends the directory's file system by the shutdown ioctl instead, as the earlier scripts do.
"""
import os
import signal
import time
from disks import Disk, served
from rig import CONTROL, Broken, Untried, run, until

FROZEN = os.environ.get("HOW") == "frozen"


def case(lab):
    def stand_by():
        lab.gateway(*arguments, name="standby")
        return until(lambda: "standing by" in lab.log("standby") or lab.procs["standby"].poll(), 3)

    lab.daemon("hold_seconds = 20")
    first, second = Disk(lab, "a"), Disk(lab, "b")
    lab.store = first.path
    arguments = "--mirror", second.path, "--workers", 2, "--standby"
    lab.gateway(*arguments)
    until(lambda: "serving" in lab.log(), 10)
    if not FROZEN:
        stand_by()
    terminals = lab.terminals(20)
    first.shut_down() if CONTROL else first.break_down()
    for _ in range(8):
        if (result := served(terminals, 10)) != {"answered": 20}:
            raise Untried(f"just after the fault: {result}")
        time.sleep(1)
    if FROZEN:
        for _ in range(3):  # As systemd would.
            stand_by()
            if lab.procs["standby"].poll() is None:
                break
        os.killpg(lab.procs["gateway"].pid, signal.SIGSTOP)
    else:
        lab.stop()
    result = served(terminals, 25)
    figure = (
        f"the terminals are {result}; the standby {'runs' if lab.procs['standby'].poll() is None else 'has exited'}; "
        f"the gateway changed roles {lab.log().count('start again from')} times; "
        f"the mount is {lab.sh(f'findmnt -no OPTIONS {first.path}').strip()}"
    )
    if result != {"answered": 20}:
        raise Broken(figure)
    return figure


run(case)

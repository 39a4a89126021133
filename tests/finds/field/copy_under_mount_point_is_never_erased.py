"""BR6. The gateway restarts while the mirror's disk is not mounted, as the new units allow. The
operator then mounts the disk and restarts the gateway, the back end takes every payment, and the
gateway stops cleanly. No payment may be left on any disk. CONTROL=1 keeps the disk mounted.
"""
import time
from rig import CONTROL, Broken, Untried, run
from till import Till


def case(lab):
    till, mirror = Till(lab), f"{lab.tmp}/mirror"
    lab.sh(f"cd {lab.tmp}; mkdir disk mirror; mount -t tmpfs none disk; mount --bind disk mirror")

    def restart(meanwhile):
        lab.stop()
        lab.sh("true" if CONTROL else meanwhile)
        if not till.start(mirror=mirror):
            raise Untried(lab.log()[-300:])
        till.pay(1)

    till.start(mirror=mirror)
    till.pay(1)
    restart(f"umount {mirror}")
    alarm = lab.status()["failed_store_copies"]
    restart(f"mount --bind {lab.tmp}/disk {mirror}")
    story = till.settle()
    time.sleep(10)
    lab.stop()
    lab.sh(f"umount {mirror}")
    left = int(lab.sh(f"grep -rhoa 'payment-[0-9]*' {lab.store} {lab.tmp}/disk {mirror} | sort -u | wc -l"))
    figure = f"{story}; {left} are still on a disk after a clean stop; without the mirror's disk, failed_store_copies was {alarm}"
    if left:
        raise Broken(figure)
    return figure


run(case)

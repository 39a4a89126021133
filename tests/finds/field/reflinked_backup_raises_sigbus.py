"""A store on XFS is backed up beside itself with `cp -a`, which shares its blocks, and the disk
then fills for 8 s. A full disk must only stall the terminals. The control copies with
--reflink=never.
"""
import re
import time
from vm import Broken, CONTROL, STORE, exchange, gateway, hold_seconds, log, run, sh, terminals


def case():
    sh(
        f"modprobe -a loop xfs; truncate -s 320M /disk; mkfs.xfs -q /disk; mkdir -p {STORE}; mount /disk {STORE}"
    )
    hold_seconds(20)
    gateway()
    peers = terminals()
    sh(
        f"mkdir {STORE}/backup; cp -a {'--reflink=never' * CONTROL} {STORE}/store-* {STORE}/lease {STORE}/backup"
    )
    sh(
        f"cd {STORE}; fallocate -l $(($(df -B1 --output=avail . | tail -1) - 1000000)) fill; dd if=/dev/zero of=rest bs=4096 count=2000",
        check=False,
    )
    during = [exchange(peers, 1) for _ in range(8) if not time.sleep(1)]
    sh(f"rm {STORE}/fill {STORE}/rest")
    after = exchange(peers)
    deaths = len(re.findall("signal 7|status=7/BUS", log()))
    figures = f"{deaths} deaths by SIGBUS; the terminals were {during[-1]} on the full disk, and then {after}"
    if deaths or after != {"answered": len(peers)}:
        raise Broken(figures)
    return figures


run(case)

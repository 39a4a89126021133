"""The shipped unit gets MemoryHigh=96M, and some clients leave 130 MB of unfinished requests.
The default max_memory is a share of the control group's memory, so only the largest sessions may
be lost. The control has MemoryMax=96M instead.
"""
import contextlib
import struct
import time
from vm import (
    ARGUMENTS,
    Broken,
    CONTROL,
    MIRROR,
    STORE,
    dial,
    exchange,
    gateway,
    hold_seconds,
    log,
    run,
    sh,
    show,
    terminals,
)


def case():
    sh(
        f"modprobe ext4; modprobe brd rd_nr=1 rd_size=600000; mkfs.ext4 -q /dev/ram0; mkdir -p /srv; mount /dev/ram0 /srv;"
        f"for each in {STORE} {MIRROR}; do mkdir -p $each /srv$each; mount --bind /srv$each $each; done"
    )
    hold_seconds(20)
    gateway(
        "ExecStart=",
        f"ExecStart=holdfast-gateway {ARGUMENTS.replace('workers 4', 'workers 1')}",
        "MemoryMax=96M" if CONTROL else "MemoryHigh=96M",
    )
    peers, uploaders = terminals(), [dial() for _ in range(130)]
    for each in uploaders:
        each.settimeout(0.1)
        with contextlib.suppress(OSError):
            each.sendall(struct.pack(">IIQ", 1 << 20, 0, 16) + b"u" * 1000000)
        time.sleep(0.02)
    time.sleep(2)
    after = exchange(peers, 30)
    figures = f"after 30 s the other terminals are {after}, the watchdog has fired {log().count('Watchdog timeout')} times, and the unit is {show('gateway', 'ActiveState')}"
    if after != {"answered": len(peers)}:
        raise Broken(figures)
    return figures


run(case)

"""A gateway has the memory that the sizing rule asks for, four times max_memory and two logs.
One copy of its store is restored from a backup, which the mirror must undo. HOW=damage spoils
one block of that copy instead.
"""
import struct
import time
from vm import (
    ARGUMENTS,
    Broken,
    CONTROL,
    HOW,
    MIRROR,
    STORE,
    Untried,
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
        f"modprobe ext4; modprobe brd rd_nr=1 rd_size=500000; mkfs.ext4 -q /dev/ram0; mkdir -p /srv; mount /dev/ram0 /srv;"
        f"for each in {STORE} {MIRROR}; do mkdir -p $each /srv$each; mount --bind /srv$each $each; done"
    )
    hold_seconds(20)
    gateway(
        "ExecStart=",
        f"ExecStart=holdfast-gateway {ARGUMENTS.replace('workers 4', 'workers 1')} --max-memory 64MiB",
        f"MemoryMax={4 * 64 + 2 * 16}M",
    )
    peers, uploaders = terminals(), [dial() for _ in range(60)]
    for each in uploaders:
        each.sendall(
            struct.pack(">IIQ", 1 << 20, 0, 16) + b"u" * (1000000 if HOW == "damage" else 900000)
        )
    time.sleep(4)
    sh(f"cp -a {STORE}/store-0 /srv/backup")
    if (
        (before := exchange(peers)) != {"answered": len(peers)}
        or "resetting" in log()
        or show("gateway", "NRestarts") != "0"
    ):
        raise Untried(f"before the fault: {before} {log()[-300:]}")
    time.sleep(3)
    steady = (
        int(sh("grep '^anon ' /sys/fs/cgroup/system.slice/gateway.service/memory.stat").split()[1])
        >> 20
    )
    fault = (
        "dd if=/dev/urandom of=store-0/pieces bs=4096 seek=100 count=1 conv=notrunc"
        if HOW == "damage"
        else "rm -r store-0; cp -a /srv/backup store-0"
    )
    sh(
        f"systemctl stop gateway; cd {STORE}; {'true' if CONTROL else fault}; systemctl start --no-block gateway"
    )
    after = exchange(peers, 25)
    kills = sh("dmesg").count("Killed process")
    figures = f"it served in {steady} MiB, its starts met {kills} OOM kills, and after 25 s the terminals are {after}"
    if after != {"answered": len(peers)}:
        raise Broken(figures)
    return figures


run(case)

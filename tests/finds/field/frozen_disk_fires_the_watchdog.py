"""Waits for the disk do not count. A steps program with a thread that maps memory runs under the
shipped unit, and its file system is frozen for 5 s, as for a snapshot. HOW=quiet leaves that
thread out. It uses Linux 6.1 unless KERNEL says otherwise.
"""
import os
from vm import Broken, CONTROL, HOW, MIRROR, STORE, dial, gateway, log, run, sh, write

PROGRAM = f"""#!/usr/bin/python3
import mmap, threading, time
from holdfast import Framing, ServerOptions, StepKind, Steps
def allocate():
    for _ in range({0 if HOW == 'quiet' else 2000}):
        mmap.mmap(-1, 1 << 20).close()
        time.sleep(0.1)
threading.Thread(target=allocate, daemon=True).start()
for step in Steps(ServerOptions(listen="0.0.0.0:7000", directory="{STORE}", mirror="{MIRROR}", framing=Framing.delimiter(b"\\n"))):
    step.reply(b"k") if step.kind == StepKind.MESSAGE else step.commit()
"""


def case():
    sh(
        "modprobe -a ext4 loop; truncate -s 400M /disk; mkfs.ext4 -q /disk; mkdir -p /srv; mount /disk /srv;"
        f"for each in {STORE} {MIRROR}; do mkdir -p $each /srv$each; mount --bind /srv$each $each; done"
    )
    gateway("ExecStart=", "ExecStart=" + write("/opt/gateway", PROGRAM, 0o755))
    peer = dial()
    for _ in range(3):
        print(
            sh(
                "sleep 2; pid=$(systemctl show --value -p MainPID gateway); "
                + (
                    "sleep 5"
                    if CONTROL
                    else "fsfreeze -f /srv; sleep 1; grep . /proc/$pid/task/*/wchan || true; sleep 4; fsfreeze -u /srv"
                )
            )
        )
        peer.sendall(b"pay\n")
        peer.recv(1)
    figures = f"systemd killed it in {(kills := log().count('Watchdog timeout'))} of 3 freezes"
    if kills:
        raise Broken(figures)
    return figures


os.environ.setdefault("KERNEL", "6.1")
run(case)

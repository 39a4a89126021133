"""The mirror's disk is in /etc/fstab and drops off its bus. Under the shipped unit the gateway
must serve on with one copy. HOW=pair uses the template and a standby, and HOW=cure confirms the
cause by leaving StateDirectory= out. The guest needs udev, so its package is fetched with
`apt-get download`.
"""
import glob
import os
import subprocess
import tempfile
import time
from vm import (
    Broken,
    CONTROL,
    HOW,
    MIRROR,
    STORE,
    exchange,
    gateway,
    hold_seconds,
    pair,
    run,
    sh,
    show,
    terminals,
    until,
    write,
)


def case():
    sh("modprobe -a ext4 sd_mod; modprobe scsi_debug dev_size_mb=128")
    until(lambda: show("dev-sda.device", "ActiveState") == "active", 30)
    write("/etc/fstab", f"/dev/sda {MIRROR} ext4 defaults,nofail 0 0\n")
    sh(
        f"mkfs.ext4 -q /dev/sda; systemctl daemon-reload; timeout 30 systemctl start {MIRROR}; install -d -o gateway {STORE} {MIRROR}"
    )
    hold_seconds(20)
    unit = (
        pair()[0]
        if HOW == "pair"
        else gateway(*["StateDirectory=", "ReadWritePaths=/var/lib"] * (HOW == "cure")) or "gateway"
    )
    peers = terminals()
    if not CONTROL:
        sh("echo 1 >/sys/block/sda/device/delete")
    time.sleep(6)
    result = exchange(peers, 30)
    figures = f"the terminals are {result}, and {unit} is {show(unit, 'ActiveState')}"
    if result != {"answered": len(peers)}:
        raise Broken(figures)
    return figures


with tempfile.TemporaryDirectory() as tmp:
    if not os.path.exists("/usr/lib/systemd/systemd-udevd") and not os.environ.get("IN_GUEST"):
        subprocess.run(
            "apt-get download udev=$(dpkg-query -Wf '${Version}' systemd)",
            shell=True,
            cwd=tmp,
            capture_output=True,
        )
    run(case, extra=glob.glob(f"{tmp}/*.deb"))

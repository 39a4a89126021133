"""BS3. On Linux 6.1, the mirror's file system is frozen while the store is quiet, and the terminals
then send. The mirror must be given up after 10 s. It boots the project's guest (KERNEL=6.12 for
the other; needs tests/qemu/fetch-kernel), and takes about two minutes. KERNEL=host runs it here.
CONTROL=1 thaws after 2 s.
"""
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time

KERNEL = os.environ.get("KERNEL", "6.1")
if KERNEL != "host":
    with tempfile.TemporaryDirectory(dir="build") as given:
        given = os.path.abspath(given)
        for name in "rig.py", "disks.py", os.path.basename(__file__):
            shutil.copy(os.path.join(os.path.dirname(__file__), name), given)
        with open(f"{given}/test_case.py", "w") as f:
            f.write(
                f"import os\ndef test_case(): os.system('modprobe -a ext4 loop; cd {os.getcwd()}; KERNEL=host CONTROL={os.environ.get('CONTROL', '')} python3 -Bu {given}/{os.path.basename(__file__)}')\n"
            )
        said = subprocess.run(
            [
                "tests/qemu/boot",
                f"build/tests/qemu/linux-{KERNEL}",
                "build",
                "-s",
                f"{given}/test_case.py",
            ],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=600,
        ).stdout
    verdict = re.search(r"^(holds|BROKEN): .*", said, re.M)
    print(
        said[-6000:] if os.environ.get("LOGS") or not verdict else "",
        verdict and verdict[0],
        sep="\n",
    )
    sys.exit(2 if not verdict else int(verdict[1] == "BROKEN"))

from disks import Disk, served
from rig import CONTROL, Broken, run


def case(lab):
    lab.daemon()
    mirror = Disk(lab, "b", mib=100)
    lab.gateway("--mirror", mirror.path)
    terminals = lab.terminals(10, timeout=30)
    time.sleep(8)
    lab.sh(f"fsfreeze -f {mirror.path}")
    thaw = threading.Timer(2 if CONTROL else 60, lab.sh, [f"fsfreeze -u {mirror.path}"])
    thaw.start()
    began, rounds = time.monotonic(), 0
    while time.monotonic() - began < 30:
        result = served(terminals, 50 - (time.monotonic() - began))
        rounds += result == {"answered": 10}
        time.sleep(0.5)
    print(
        lab.sh(
            "for t in /proc/[0-9]*/task/*; do if grep -qs '^State:.D' $t/status; then echo $t $(head -9 $t/stack | cut -d' ' -f2 | cut -d+ -f1); fi; done; true"
        ),
        lab.log(),
    )
    text = f"Linux {os.uname().release}: {time.monotonic() - began:.0f} s into the freeze the terminals are {result}, after {rounds} rounds of replies; failed_store_copies is {lab.status()['failed_store_copies']}"
    thaw.cancel()
    lab.sh(f"fsfreeze -u {mirror.path} || true")
    if result != {"answered": 10}:
        raise Broken(text)
    return text


run(case)

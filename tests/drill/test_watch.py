"""The preloaded library credits a sync to the file that was synced."""

import os
import subprocess
import sys

from drilling import BIN

ENTRY_BYTES = 40
WRITE_A_BATCH = """
import os
def opened(name): return os.open(name, os.O_RDWR | os.O_CREAT)
batch = bytearray(b"HFSBATCH".ljust(4096, b"\\0"))
batch[56] = 1
log = opened("log")
os.pwrite(log, batch, 0)
"""


def entries_reported(folder, then):
    (folder / "syncs").touch()
    (folder / "disk").write_bytes(bytes(4096))
    watched = {"LD_PRELOAD": BIN.parent / "lib/holdfast/drill-watch.so",
               "HOLDFAST_DRILL_WATCH": folder}
    subprocess.run([sys.executable, "-c", WRITE_A_BATCH + then], cwd=folder, check=True,
                   env={**os.environ, **watched})
    return (folder / "syncs").stat().st_size / ENTRY_BYTES


def test_another_file_under_the_same_descriptor_does_not_count(tmp_path):
    assert entries_reported(tmp_path, 'os.dup2(opened("other"), log); os.fdatasync(log)') == 0


def test_the_same_file_under_another_descriptor_counts(tmp_path):
    assert entries_reported(tmp_path, 'os.fdatasync(opened("log"))') == 1

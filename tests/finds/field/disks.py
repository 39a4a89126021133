"""File systems on loop devices of the script's own, mounted only in its mount namespace."""
import contextlib
import fcntl
import os
import time


class Disk:
    def __init__(self, lab, name, kind="ext4", mib=400):
        self.lab, self.path, self.image = lab, f"{lab.tmp}/{name}", f"{lab.tmp}/{name}.img"
        lab.sh(f"mkdir {self.path}; truncate -s {mib}M {self.image}; mkfs.{kind} -q {'-m0 -b4096' * (kind == 'ext4')} {self.image}; mount -o loop {self.image} {self.path}")
        self.device = lab.sh(f"findmnt -no SOURCE {self.path}").strip()
        assert self.device.startswith("/dev/loop")

    def break_down(self):
        """From now on the device fails every read and write."""
        while int(self.lab.sh(f"blockdev --getsize64 {self.device}")):
            self.lab.sh(f"truncate -s 0 {self.image}; losetup --set-capacity {self.device}")

    def shut_down(self):
        assert os.path.ismount(self.path)
        root = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(root, 0x8004587D, b"\2\0\0\0")
        os.close(root)

    def fill(self):
        assert os.path.ismount(self.path)
        with contextlib.suppress(OSError), open(f"{self.path}/filler", "ab", buffering=0) as file:
            at = file.tell()
            for step in 1 << 26, 1 << 20, 1 << 12:
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), at, step)
                        at += step
            for _ in range(10000):
                file.write(bytes(4096))


def served(terminals, seconds, size=100):
    """Each sends one request, unless it still waits for a reply. Counts the outcomes."""
    end, results = time.monotonic() + seconds, []
    for each in terminals:
        with contextlib.suppress(OSError):
            if not each.due:
                each.sock.settimeout(seconds)
                each.ask(size)
    for each in terminals:
        due = list(each.due)
        try:
            each.hear(max(0.05, end - time.monotonic()))
            results.append("answered")
        except TimeoutError:
            each.due = due
            results.append("waiting")
        except OSError:
            results.append("reset")
    return {kind: results.count(kind) for kind in sorted(set(results))}

"""Plays faults against a gateway with two disks of its own, under load, and checks every reply and record."""
import contextlib
import fcntl
import os
import random
import signal
import subprocess
import sys
import threading
import time
from disks import Disk
from rig import Broken, run, until, Terminal

PROGRAM = r"""
import os, sys
from holdfast import *
tmp = os.path.dirname(sys.argv[1])
class Till(Handler):
    def on_message(self, peer, frame):
        peer.append_record(frame.body)
        peer.send(bytes(frame.body) + b"\n")
    def on_records(self, records):
        if not os.path.exists(tmp + "/up"):
            return 0
        with open(tmp + "/booked", "ab", buffering=0) as f:
            f.write(b"".join(b"\n%s;" % bytes(each.data or b"damaged").split()[0] for each in records))
        return len(records)
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], mirror=sys.argv[2], if_taken=getattr(IfTaken, sys.argv[3]), framing=Framing.delimiter(b"\n")), Till(), workers=2))
"""


class Story:
    def __init__(self, lab, kind=os.environ.get("FS", "ext4"), app=os.environ.get("APP", "py")):
        self.lab, self.kind, self.app, self.n, self.gen = lab, kind, app, 0, 0
        self.confirmed, self.errors, self.since, self.worst, self.done = set(), [], {}, 0, False
        self.t0, self.frozen, self.alive, self.threads = time.monotonic(), {}, [], []
        lab.daemon()
        self.disk = {"a": Disk(lab, "a", kind)}
        if os.environ.get("DEEP"):
            # The mirror's image is on a file system "o". To freeze that hangs the mirror's device.
            self.disk["o"] = Disk(lab, "o", "ext4", 500)
            lab.sh(f"ln -s o/b.img {lab.tmp}/b.img")
        self.disk["b"] = Disk(lab, "b", kind)
        lab.store = self.disk["a"].path
        self.start()
        lab.listening(self.alive[0])
        until(lambda: "serving with" in lab.log(self.alive[0]), 10)
        self.load(16)

    def load(self, count):
        for _ in range(count):
            t = threading.Thread(
                target=self.terminal,
                args=(len(self.threads), self.lab.dial(timeout=100)),
                daemon=True,
            )
            self.threads.append(t)
            t.start()

    def terminal(self, i, sock):
        f, n, t = sock.makefile("rb"), 0, Terminal(sock)
        try:
            while not self.done:
                n += 1
                self.since[i] = began = time.monotonic()
                if self.app == "py":
                    line = b"payment-%d-%d %s\n" % (
                        i,
                        n,
                        b"x" * random.choice([10, 100, 1000, 8000]),
                    )
                    sock.sendall(line)
                    if f.readline() != line:
                        raise ConnectionError("wrong reply")
                    self.confirmed.add(line.split()[0])
                else:
                    t.exchange(
                        random.choice([100, 5000, 60000]), random.choice([100, 5000, 200000]), 100
                    )
                    self.confirmed.add((i, n))
                self.worst = max(self.worst, time.monotonic() - began)
                del self.since[i]
                time.sleep(random.random() * 0.2)
        except Exception as why:
            self.since.pop(i, None)
            self.errors.append(repr(why))

    def waiting(self, seconds=1):
        return sum(time.monotonic() - t > seconds for t in list(self.since.values()))

    def copies(self):
        return self.lab.status()["failed_store_copies"]

    def logs(self):
        return "".join(self.lab.log(f"g{i}") for i in range(1, self.n + 1))

    def start(self, how="STAND_BY"):
        self.n += 1
        name = f"g{self.n}"
        if self.app == "py":
            self.lab.python(PROGRAM, self.disk["b"].path, how, name=name, wait=False)
        else:
            self.lab.gateway(
                "--mirror",
                self.disk["b"].path,
                "--workers",
                2,
                "--state-bytes",
                20000,
                "--standby" if how == "STAND_BY" else "--take-over",
                name=name,
                wait=False,
            )
        self.alive.append(name)

    def takeover(self):
        self.start("TAKE_OVER")

    def oldest(self):
        self.alive = [n for n in self.alive if self.lab.procs[n].poll() is None]
        return self.lab.procs[self.alive.pop(0)]

    def kill(self):
        os.killpg(self.oldest().pid, 9)

    def term(self):
        self.oldest().terminate()

    def pause(self):
        os.killpg(self.oldest().pid, signal.SIGSTOP)

    def worker(self):
        pid = self.lab.procs[[n for n in self.alive if self.lab.procs[n].poll() is None][0]].pid
        for each in self.lab.sh(f"cat /proc/{pid}/task/*/children").split():
            os.kill(int(each), 9)

    def up(self):
        self.lab.sh(f"touch {self.lab.tmp}/up {self.lab.tmp}/booked")

    def down(self):
        self.lab.sh(f"rm -f {self.lab.tmp}/up")

    def freeze(self, k):
        # The second process thaws it even if this one hangs.
        self.frozen[k] = fd = os.open(self.disk[k].path, os.O_RDONLY)
        subprocess.Popen(
            ["sh", "-c", f"sleep 60; fsfreeze -u /proc/self/fd/{fd} 2>/dev/null"], pass_fds=[fd]
        )
        self.lab.sh(f"fsfreeze -f {self.disk[k].path}")

    def thaw(self, k):
        with contextlib.suppress(OSError):
            fcntl.ioctl(self.frozen.pop(k), 0xC0045878, 0)  # FITHAW

    def die(self, k):
        # A write between its two steps lets the image grow again.
        while int(self.lab.sh(f"blockdev --getsize64 {self.disk[k].device}")):
            self.disk[k].break_down()

    def options(self, k):
        print(self.lab.sh(f"findmnt -no OPTIONS {self.disk[k].path}").strip())

    def shut(self, k):
        self.disk[k].shut_down()

    def fill(self, k):
        self.disk[k].fill()

    def free(self, k):
        os.unlink(self.disk[k].path + "/filler")

    def umount(self, k):
        self.lab.sh(f"umount -l {self.disk[k].path}")

    def remount(self, k):
        self.lab.sh(f"mount -o loop {self.disk[k].image} {self.disk[k].path}")

    def new(self, k):
        self.gen += 1
        d = Disk(self.lab, f"{k}{self.gen}", self.kind)
        self.lab.sh(f"mount --bind {d.path} {self.disk[k].path}; umount {d.path}")
        d.path, self.disk[k] = self.disk[k].path, d

    def whole(self):
        until(lambda: not self.copies(), 35)

    def reflink(self, k):
        self.gen += 1
        self.lab.sh(
            f"cd {self.disk[k].path}; mkdir backup{self.gen}; cp -a --reflink=always lease store-* backup{self.gen} || true; sync -f ."
        )

    def quiet(self):
        self.done = True

    def left(self):
        print(
            "left on disks:",
            self.lab.sh(
                f"cd {self.lab.tmp}; grep -rca 'payment-' a b | grep -v ':0$' || true"
            ).split(),
        )

    def evict(self):
        self.lab.sh(
            f"cd {self.lab.tmp}; for f in [ab]/*/records-*; do dd if=$f iflag=nocache count=0 status=none || true; done"
        )

    def stacks(self):
        print(
            self.lab.sh(
                "for t in /proc/[0-9]*/task/*; do if grep -qs '^State:.D' $t/status; then echo $t $(head -14 $t/stack | cut -d' ' -f2 | cut -d+ -f1); fi; done; true"
            )
        )

    def play(self, steps):
        try:
            for step in steps.split():
                name, *args = step.split(":")
                time.sleep(float(name)) if name[0].isdigit() else getattr(self, name)(*args)
                if os.environ.get("TRACE"):
                    print(
                        f"{time.monotonic() - self.t0:5.1f} {step}: confirmed {len(self.confirmed)} waiting {self.waiting()} worst {self.worst:.1f} errors {len(self.errors)} failed {self.copies()} alive {[n for n in self.lab.procs if self.lab.procs[n].poll() is None][1:]}"
                    )
        except BaseException:
            for k in list(self.frozen):
                self.thaw(k)
            raise

    def judge(self):
        for k in list(self.frozen):
            self.thaw(k)
        self.done = True
        until(lambda: not self.since, 15)
        missing = 0
        if self.app == "py":
            self.up()

            def lost():
                return len(
                    self.confirmed
                    - set(open(self.lab.tmp + "/booked", "rb").read().replace(b";", b" ").split())
                )

            until(lambda: not lost(), 10)
            missing = lost()
        text = f"{len(self.confirmed)} confirmed, {missing} not booked, {len(self.errors)} sessions lost {set(self.errors) or ''}, {len(self.since)} still wait, longest wait {self.worst:.1f} s"
        if missing or self.errors or self.since:
            raise Broken(text)
        return text


if __name__ == "__main__":

    def case(lab):
        story = Story(lab)
        story.play(sys.argv[1])
        return story.judge()

    run(case)

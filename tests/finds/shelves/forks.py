"""Old, copied and forked stores are offered to a gateway whose sessions are mostly idle.

Run it by hand, with SEED=N and ROUNDS=N. Each reply has the next number of a row, its session's last
nonce and a new one, so two histories have the same offsets. A request may also change the state of
an idle session. Until a loss is accepted, no number may repeat and no session be reset. No session
may ever go on from a wrong state. Starts are killed or frozen at a chosen write or sync.
"""
import collections
import os
import random
import re
import select
import signal
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import PRELUDE, rig, run, wait
from refusal import Broken

APP = (
    PRELUDE
    + r"""
more = dict(if_taken=IfTaken.STAND_BY if "standby" in flags else IfTaken.TAKE_OVER if "take" in flags else IfTaken.REFUSE, no_mirror="single" in flags)
if "other" in flags: store += "-other"
class App(Handler):
    def on_message(self, peer, frame):
        table, nonce, (target, value) = peer.server, os.urandom(8).hex().encode(), frame.body.split()
        number = int(table.get(b"count") or 0) + 1
        table.put(b"count", b"%d" % number)
        if other := table.find(int(target)): other.state = value
        peer.send(b"%09d %020d %16s %s\n" % (number, peer.id, peer.state or b"-", nonce))
        peer.state = nonce
sys.exit(serve(options(**more), App()))
"""
)
TRAP = r"""
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int count;
static void step(void) {
  if (getenv("TRAP_AT") && __sync_add_and_fetch(&count, 1) == atoi(getenv("TRAP_AT"))) kill(0, atoi(getenv("TRAP_WITH")));
}
int fdatasync(int fd) { step(); int result = syscall(SYS_fdatasync, fd); step(); return result; }
long pwritev(int fd, void* parts, int size, long at) { step(); return syscall(SYS_pwritev, fd, parts, size, at, 0); }
"""
SEED = int(os.environ.get("SEED") or random.randrange(10**6))
rng = random.Random(SEED)


def read_files(top):
    found = {}
    for folder, _, names in os.walk(top):
        for name in names:
            try:
                found[os.path.relpath(f"{folder}/{name}", top)] = open(f"{folder}/{name}", "rb").read()
            except FileNotFoundError:
                pass
    return found


def write_files(top, files, anew=False):
    """In place, so that their birth times stay, unless it is done `anew`."""
    rig.sh(f"rm -rf {top}" * anew)
    for name in set(read_files(top)) - set(files):
        os.unlink(f"{top}/{name}")
    for name, data in files.items():
        os.makedirs(os.path.dirname(f"{top}/{name}"), 0o700, exist_ok=True)
        with open(os.open(f"{top}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as f:
            f.write(data)


class Load:
    def __init__(self, host):
        self.host, self.states, self.ids, self.due, self.numbers = host, {}, {}, {}, set()
        self.counts, self.copies, self.may_reset = collections.Counter(), [], set()
        self.flags = ["single"] * (rng.random() < 0.4)
        host.store = f"{host.tmp}/memory/store"
        subprocess.run(f"gcc -w -shared -fPIC -xc - -o {host.tmp}/trap.so", shell=True, input=TRAP, text=True, check=True)
        print(f"seed {SEED}: {self.flags}")

    def note(self, text):
        print(text)
        with open(f"{self.host.tmp}/app.log", "a") as log:
            log.write(f"==== {text}\n")

    def start(self, *more, trap=0, old=False):
        how = dict(bin_dir=f"{self.host.bin}/../release-0.6.0/build/bin") if old else {}
        how |= dict(LD_PRELOAD=f"{self.host.tmp}/trap.so", TRAP_AT=str(rng.randint(1, 20)), TRAP_WITH=str(int(trap))) if trap else {}
        self.note(f"  start {more} {how.get('TRAP_WITH', '')} {how.get('TRAP_AT', '')} {'0.6.0' * old}")
        self.mark = len(self.host.log("app"))
        self.host.start_python(APP, *self.flags, *more, **how)
        self.process = self.host.procs["app"]
        is_frozen = lambda: open(f"/proc/{self.process.pid}/stat").read().split()[2] == "T"  # noqa: E731
        wait(lambda: self.process.poll() is not None or is_frozen() or re.search("resumed|standing by", self.host.log("app")[self.mark:]), 4)
        self.hear(0)
        return self.process.poll() is None

    def end(self, process, number=signal.SIGKILL):
        if process.poll() is None:
            os.killpg(process.pid, number) if number == signal.SIGKILL else process.send_signal(number)
        process.wait(30)
        time.sleep(0.05)

    def ask(self, count, pokes=True):
        free = list(set(self.states) - set(self.due) - {target for target, _ in self.due.values()})
        free.sort(key=lambda each: each.fileno())
        rng.shuffle(free)
        for _ in range(min(count, len(free))):
            if not free:
                break
            each, value = free.pop(), b"%016x" % rng.getrandbits(64)
            target = free.pop() if free and pokes and rng.random() < 0.5 else None
            self.due[each] = target, value
            try:
                each.sendall(b"%020d %s\n" % (self.ids.get(target, 0), value))
            except OSError:
                self.lose(each)

    def lose(self, sock):
        if sock not in self.may_reset:
            raise Broken(f"a session was reset with no accepted loss: {self.host.reasons()}")
        target, value = self.due.pop(sock)
        self.states.get(target, set()).add(value)
        del self.states[sock]
        self.counts["resets"] += 1
        sock.close()

    def hear(self, seconds=20):
        deadline, socks, poller = time.monotonic() + seconds, {each.fileno(): each for each in self.due}, select.poll()
        [poller.register(fd, select.POLLIN) for fd in socks]
        while self.due and (ready := poller.poll(max(deadline - time.monotonic(), 0) * 1000)):
            for fd, _ in ready:
                poller.unregister(fd)
                try:
                    self.judge(socks[fd], *socks[fd].recv(100).split())
                except OSError:
                    self.lose(socks[fd])
        if self.due and seconds == 20:
            raise Broken(f"{len(self.due)} sessions hang")

    def judge(self, sock, number, identifier, old, new):
        if old not in self.states[sock]:
            raise Broken(f"a session went on from {old}, and not from {self.states[sock]}")
        if number in self.numbers:
            raise Broken(f"number {number} was given twice")
        self.numbers.add(number)
        self.states[sock], self.ids[sock], (target, value) = {new}, int(identifier), self.due.pop(sock)
        if target in self.states:
            self.states[target] = {value}
        self.counts["replies"] += 1

    def dial(self):
        self.states |= {rig.connect(): {b"-"} for _ in range(1200 - len(self.states))}
        self.ask(1200, False)
        self.hear()
        self.may_reset = set()

    def copy(self, top=""):
        self.copies = [*self.copies[-5:], read_files(top or self.host.store)]

    def round(self):
        host, store = self.host, self.host.store
        for _ in range(rng.randint(0, 3)):
            self.ask(rng.choice([1, 1, 5]))
            rng.random() < 0.6 and self.hear()
            self.copy()
            time.sleep(rng.choice([0, 0, 0.3, 2.5]))
        self.ask(rng.choice([0, 0, 1, 10]))
        time.sleep(rng.choice([0, 0.0003, 0.001, 0.05]))
        self.end(self.process, rng.choice([signal.SIGKILL] * 4 + [signal.SIGTERM]))
        self.copy()
        tried = [("", self.copies[-1])]
        for _ in range(rng.randint(1, 4)):
            self.ask(rng.choice([0, 0, 1, 3]))
            way = rng.choice(["same", "same", "in place", "in place", "in place", "anew", "other", "other", "daemon"])
            self.note(way)
            if way == "daemon":
                host.drop_state() if rng.random() < 0.2 else (host.kill("daemon"), host.start_daemon())
                continue
            top, trap = store + "-other" * (way == "other"), rng.choice([0, signal.SIGKILL, signal.SIGSTOP])
            if way != "same":
                write_files(top, rng.choice(self.copies[-rng.choice([2, 3, 6]):]), way == "anew")
            runs = self.start(*["other"] * (way == "other"), trap=trap, old=rng.random() < 0.15)
            self.counts["refused" if self.process.returncode == 1 else "admitted"] += 1
            if runs and trap == signal.SIGSTOP:  # Another takes over, and this one then wakes.
                frozen = self.process
                self.ask(3)
                self.hear(0.05)
                self.start("take", old=rng.random() < 0.15)
                os.killpg(frozen.pid, signal.SIGCONT)
                self.counts["takeovers"] += 1
                self.ask(2)
                self.hear(0.3)
                self.end(frozen)
                self.end(self.process)
                tried.append(("", read_files(store)))
            self.end(self.process)
            self.hear(0.05)
            self.copy(top)
            tried.append(("", self.copies[-1]))
        if rng.random() < 0.15:
            self.note("accepted")
            self.hear(0.5)
            self.may_reset, self.numbers = set(self.states), set()
            write_files(store, rng.choice(self.copies))
            open(f"{store}/accept-loss", "w").close()
            for _ in range(rng.randint(0, 2)):
                self.start(trap=signal.SIGKILL)
                self.end(self.process)
            self.start() or open(f"{store}/accept-loss", "w").close() or self.start()
            self.counts["accepted"] += 1
            self.hear()
            self.dial()
            return self.dial()
        for _, files in reversed(tried):  # One of them is the true store.
            write_files(store, files)
            if self.start():
                break
        else:
            raise Broken("every copy is refused")
        self.hear()
        self.counts["rounds"] += 1
        rng.random() < 0.3 and self.dial()


def case(host):
    host.start_daemon()
    open(f"{host.tmp}/app.log", "w").close()
    load = Load(host)
    load.host.start_python(APP, *load.flags)
    load.process = host.procs["app"]
    host.listening()
    load.dial()
    for _ in range(int(os.environ.get("ROUNDS", 25))):
        load.round()
    load.dial()
    return True, f"held: {dict(load.counts)}"


run(case)

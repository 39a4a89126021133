"""Mostly idle sessions, each with a secret as its state, through random faults of process and disk.

Run it by hand, with SEED=N, ROUNDS=N and FAULTS=a,b to choose. Each request replaces the secret, and
its reply is the old one. No reply may be wrong or missing, only harm to both copies may reset a
session, and a secret that has been dead for 8 s of calm must be in no file.
"""
import collections
import glob
import os
import random
import re
import resource
import signal
import socket
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import PRELUDE, reset, rig, run, wait
from refusal import Broken

APP = (
    PRELUDE
    + r"""
more = dict(if_taken=IfTaken.STAND_BY if "standby" in flags else IfTaken.TAKE_OVER if "take" in flags else IfTaken.REFUSE)
if "apart" in flags: more["mirror"] = store + "2"
if "key" in flags: more["store_key"] = os.path.dirname(store) + "/../key"
def padded(secret): return secret and b"".join(secret + pad * int(flags[0]) for pad in (b".", b","))
def shown(state): return (state[:24] if state == padded(state[:24]) else b"spoiled") + b"\n"
class App(Handler):
    def on_message(self, peer, frame):
        peer.send(shown(peer.state))
        peer.state = padded(frame.body)
if "steps" not in flags: sys.exit(serve(options(**more), App()))
steps = Steps(options(**more))
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
for step in steps:
    step.reply(shown(step.state), padded(step.body)) if step.kind == StepKind.MESSAGE else step.commit()
steps.free()
"""
)
SEED = int(os.environ.get("SEED") or random.randrange(10**6))
FAULTS = os.environ.get("FAULTS") or "kill,kills,term,cut_stop,standby,upgrade,take,one,one,live,full,calm,calm,release,both,daemon,drop"
rng = random.Random(SEED)


class Load:
    def __init__(self, host):
        self.host, self.secrets, self.due, self.dead = host, {}, {}, {}
        self.counts, self.may_reset, self.old_release = collections.Counter(), set(), False
        self.flags = [each for each in ("apart", "key", "steps") if rng.random() < 0.4]
        self.size = rng.choice([0, 300, 700, 5000])
        self.disk = f"{host.tmp}/disk"
        rig.sh(f"mkdir {self.disk}; mount -t tmpfs -o size=400m none {self.disk}; umask 077; head -c 32 /dev/urandom > {host.tmp}/key")
        host.store = f"{self.disk}/store"
        self.note(f"seed {SEED}: {self.flags}, paddings of {self.size} bytes")

    def note(self, text):
        print(text)
        with open(f"{self.host.tmp}/app.log", "a") as log:
            log.write(f"==== {text}\n")

    def start(self, *more):
        how = dict(bin_dir=f"{self.host.bin}/../release-0.6.0/build/bin") if self.old_release else {}
        self.mark = len(self.host.log("app"))
        self.host.start_python(APP, str(self.size), *self.flags, *more, **how)

    def said(self, pattern):
        return re.search(pattern, self.host.log("app")[self.mark:])

    def has_ended(self):
        return self.host.procs["app"].poll() is not None

    def end(self, process, number):
        if process.poll() is None:
            os.killpg(process.pid, number) if number == signal.SIGKILL else process.send_signal(number)
        process.wait(30)
        time.sleep(0.05)

    def stop(self, number=signal.SIGKILL):
        self.end(self.host.procs["app"], number)

    def copies(self):
        first = os.path.dirname(min(glob.glob(f"{self.host.store}/**/identity", recursive=True), key=len, default=""))
        self.first = self.first if hasattr(self, "first") else first
        return [self.first, self.first.replace("/store", "/store2", 1) if "apart" in self.flags else f"{self.first}/mirror"]

    def has_shelves(self):
        return any(open(each, "rb").read(13)[12:] == b"\4" for each in glob.glob(f"{self.copies()[0]}/log-?"))

    def ask(self, socks):
        for each in socks:
            if each not in self.due:
                self.due[each] = secret = b"SECRET%018x" % rng.getrandbits(72)
                try:
                    each.sendall(secret + b"\n")
                except OSError:
                    self.lose(each)

    def lose(self, sock):
        if sock not in self.may_reset:
            raise Broken(f"a session was reset: {self.host.reasons()}")
        self.counts["resets"] += 1
        self.due.pop(sock, 0)
        self.dead[self.secrets.pop(sock)] = time.monotonic()
        sock.close()

    def hear(self):
        deadline = time.monotonic() + 20
        for each, secret in list(self.due.items()):
            each.settimeout(max(deadline - time.monotonic(), 0.01))
            try:
                got = each.recv(100)
            except TimeoutError:
                raise Broken(f"{len(self.due)} sessions hang") from None
            except OSError:
                self.lose(each)
                continue
            if got != self.secrets[each] + b"\n":
                raise Broken(f"a session's state was {got}, and not {self.secrets[each]}")
            self.dead[self.secrets[each]], self.secrets[each] = time.monotonic(), secret
            del self.due[each]
            self.may_reset.discard(each)
            self.counts["replies"] += 1

    def dial(self, count):
        socks = [rig.connect() for _ in range(count)]
        self.secrets |= dict.fromkeys(socks, b"")
        self.ask(socks)
        self.hear()

    def some(self):
        return rng.sample(list(self.secrets), min(len(self.secrets), rng.choice([1, 1, 3, 20, 20, 200])))

    def trickle(self, seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            self.ask(self.some()[:25])
            self.hear()
            for each in self.some()[:3] * (rng.random() < 0.3):
                self.dead[self.secrets.pop(each)] = time.monotonic()
                reset(each) if rng.random() < 0.5 else each.close()
            time.sleep(rng.uniform(0, 0.4))

    def look_for_the_dead(self, before):
        for path in glob.glob(f"{self.disk}/store*/**", recursive=True):
            if os.path.isfile(path):
                found = set(re.findall(rb"SECRET[0-9a-f]{18}", open(path, "rb").read()))
                if left := [each for each in found if self.dead.get(each, before) < before]:
                    raise Broken(f"{len(left)} dead secrets are in {path}, one for {time.monotonic() - min(map(self.dead.get, left)):.1f} s")
        self.counts["searches"] += 1

    def harm(self, folders):
        way, name = rng.choice(["delete", "cut", "scribble", "scribble", "zero", "old"]), rng.choice(["pieces", "pieces", "log-0", "log-1", "*"])
        self.note(f"  {way} {name} in {[each[len(self.disk):] for each in folders]}")
        seed = rng.random()
        for folder in folders:
            same = random.Random(seed)
            for path in [f"{folder}/{each}" for each in (["pieces", "log-0", "log-1"] if name == "*" else [name])]:
                if not os.path.exists(path) or not (size := os.path.getsize(path)):
                    continue
                if way == "delete":
                    os.unlink(path)
                    continue
                with open(path, "r+b") as f:
                    if way == "cut":
                        f.truncate(same.randrange(size))
                    elif way == "old":
                        f.truncate(f.write(self.backup.get(os.path.basename(path), b"")))
                    for _ in range(same.choice([1, 3, 30]) * (way in ("scribble", "zero"))):
                        f.seek(same.randrange(size) // 512 * 512)
                        f.write(same.randbytes(512) if way == "scribble" else bytes(4096))

    def fault(self, name):
        host, old = self.host, self.host.procs["app"]
        self.backup = {os.path.basename(each): open(each, "rb").read() for each in glob.glob(f"{self.copies()[0]}/[lp][oi]*")}
        self.trickle(rng.uniform(0, 7))
        self.counts["faults with shelves"] += self.has_shelves()
        self.note(f"{name}, {len(self.secrets)} sessions, shelves {self.has_shelves()}")
        self.ask(self.some())
        time.sleep(rng.choice([0, 0.001, 0.003, 0.01, 0.1]))
        if name in ("kill", "kills", "cut_stop", "term", "one", "both"):
            if name == "cut_stop":
                old.send_signal(signal.SIGTERM)
                time.sleep(rng.uniform(0, 0.15))
            self.stop(signal.SIGTERM if name == "term" or name == "one" and rng.random() < 0.3 else signal.SIGKILL)
            self.ask(self.some())
            if name in ("one", "both"):
                self.harm(self.copies() if name == "both" else [rng.choice(self.copies())])
            for _ in range(rng.randint(2, 5) * (name == "kills" or name == "one" and rng.random() < 0.5)):
                self.start()
                time.sleep(rng.uniform(0.08, 0.3))
                self.stop()
                self.ask(self.some())
            self.start()
            if name == "both":
                self.may_reset = set(self.secrets)
                wait(lambda: self.has_ended() or self.said("resumed"), 3)
                if self.has_ended():
                    self.note("  refused, and accepted")
                    open(f"{host.store}/accept-loss", "w").close()
                    self.start()
                self.hear()  # These replies may be from before the harm.
                self.may_reset = set(self.secrets)
                self.ask(list(self.secrets))
        elif name in ("standby", "upgrade"):
            self.start("standby")
            rig.until(lambda: self.said("standing by"), "the standby")
            self.trickle(rng.uniform(0, 6))
            self.ask(self.some())
            self.end(old, signal.SIGKILL if name == "standby" else signal.SIGTERM)
        elif name == "take":
            os.killpg(old.pid, signal.SIGSTOP)
            self.start("take")
            self.hear()
            rig.until(lambda: self.said("resumed"), "the takeover")
            os.killpg(old.pid, signal.SIGCONT)
            time.sleep(0.3)
            self.end(old, signal.SIGKILL)
        elif name == "live":  # The damage stays until the next start, which must mend it.
            os.killpg(old.pid, signal.SIGSTOP)
            with open(f"{rng.choice(self.copies())}/pieces", "r+b") as f:
                for _ in range(10):
                    f.seek(rng.randrange(os.fstat(f.fileno()).st_size + 1))
                    f.write(bytes(min(300, os.fstat(f.fileno()).st_size - f.tell())))
            os.killpg(old.pid, signal.SIGCONT)
            self.trickle(rng.uniform(0, 3))
            self.stop()
            self.start()
        elif name == "full":
            rig.sh(f"cat /dev/zero > {self.disk}/filler 2> /dev/null; true")
            for _ in range(5):
                self.ask(self.some())
                time.sleep(0.5)
            if rng.random() < 0.6:
                self.stop()
                self.start()
                time.sleep(rng.uniform(0, 3))
            os.unlink(f"{self.disk}/filler")
            time.sleep(0.5)
            self.has_ended() and self.start()
        elif name == "calm":
            self.hear()
            began = time.monotonic()
            self.trickle(8.2) if rng.random() < 0.5 else time.sleep(8.2)
            self.look_for_the_dead(began)
        elif name == "release":
            self.hear()
            self.stop(signal.SIGKILL if self.old_release and rng.random() < 0.5 else signal.SIGTERM)
            self.old_release or self.look_for_the_dead(time.monotonic() - 0.5)
            self.old_release = not self.old_release
            self.ask(self.some())
            self.start()
        elif name == "daemon":
            host.kill("daemon")
            host.start_daemon()
        elif name == "drop":
            host.drop_state()
        self.ask(self.some())
        self.hear()
        time.sleep(1)  # A copy is mended before the other is harmed.
        self.dial(max(0, 1500 - len(self.secrets)))
        self.counts["faults"] += 1


def case(host):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    socket.setdefaulttimeout(20)
    host.start_daemon()
    load = Load(host)
    load.start()
    host.listening()
    load.dial(1600)
    for _ in range(int(os.environ.get("ROUNDS", 15))):
        load.fault("release" if load.old_release else rng.choice(FAULTS.split(",")))
    load.ask(list(load.secrets))
    load.hear()
    return True, f"held: {dict(load.counts)}"


run(case)

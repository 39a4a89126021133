"""Terminals pipeline, half-close, reset and are closed, through two faults at a time.

STYLE is steps, handler or rows (a handler with no on_close). PER, HALF, LIMIT, KEYED, RTT, SEED,
DURATION, TERMINALS and FAULTS vary it. The terminals' kernels say what was acknowledged and
received, and the program's rows say what took effect. CONTROL=1 leaves the faults out.
"""
import asyncio
import collections
import ctypes
import os
import pickle
import random
import signal
import socket
import struct
import sys
import threading
import time

sys.path.append("tests/finds/engine")
import kit
import rig
from disk import Disk

env, now = os.environ.get, time.monotonic
STYLE, PER = env("STYLE", "steps"), int(env("PER", 1))
APP = open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "pairs_app.py")).read()
PARTS = dict(
    app="kill kills term freeze take_over standby", table="drop", disk="stall slow",
    daemon="daemon_kill daemon_freeze resize settings flush", link="cut loss one_way",
    drain="drain")
random.seed(SEED := int(env("SEED", 1)))
sessions, events, losses, drops, drains = [], [], [], [], []
DROP = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # A filter that passes nothing.


class Session:
    def __init__(self, number):
        self.address, self.messages, self.got = f"198.18.0.{10 + number % 200}", [], bytearray()
        self.name, self.fate, self.acked, self.port = len(sessions), "open", 0, 0
        self.born = self.ended = now()
        sessions.append(self)

    def __str__(self):
        return (f"{self.name} {self.address}:{self.port} born {self.born - ZERO:.2f} {self.fate} "
                f"{self.ended - ZERO:.2f} after {[each[1] for each in self.messages][-4:]}")


async def converse(s, sock):
    loop = asyncio.get_running_loop()

    async def read():
        await asyncio.sleep(random.choice([0, 0, 0, 1]))
        while chunk := await loop.sock_recv(sock, 1 << 18):
            s.got += chunk

    reader, end = asyncio.ensure_future(read()), 0
    try:
        for number in range(1, random.choice([2, 5, 12, 40])):
            what = random.choices(
                ["echo", "later", "close", "abort", "end_output"], [80, 14, 3, 2, 1])[0]
            size, pad = (random.choices([10, 900, 30000, 300000], [80, 15, 4, 0.5])[0]
                         for _ in range(2))
            name = f"{s.name}.{number}".encode()
            data = b"%s %s %d %s\n" % (name, what.encode(), size, b"p" * pad)
            end += len(data)
            s.messages.append((name, what, size, data, end))
            cut = random.choice([0, 0, 0, random.randrange(len(data))])
            await loop.sock_sendall(sock, data[:cut])
            await asyncio.sleep(0.02 * bool(cut))
            await loop.sock_sendall(sock, data[cut:])
            await asyncio.sleep(random.choice([0, 0, 0.01, 0.3, 1]))
            if reader.done():
                break
        if random.random() < 0.25 and not reader.done():
            s.fate = "left"
            return
        sock.shutdown(socket.SHUT_WR)
        await reader
        s.fate = "closed"
    finally:
        reader.cancel()
        await asyncio.gather(reader, return_exceptions=True)


async def terminal(number, done):
    loop = asyncio.get_running_loop()
    while not done.is_set():
        s, sock = Session(number), socket.socket()
        sock.setblocking(False)
        sock.bind((s.address, 0))
        s.port = sock.getsockname()[1]
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, random.randrange(2))
        try:
            await loop.sock_connect(sock, rig.ADDRESS)
        except OSError:
            s.fate = "refused"
            await asyncio.sleep(0.5)
        else:
            try:
                await asyncio.wait_for(converse(s, sock), 75)
            except OSError as error:
                s.fate = "hung" if isinstance(error, TimeoutError) else "reset"
        if s.fate == "left":  # Nothing more may arrive once it has been counted.
            sock.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(DROP)))
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)
        kit.reset(sock) if s.fate in ("left", "hung") else sock.close()
        acked, s.received = struct.unpack_from("QQ", info, 120)
        s.acked, s.ended = acked - 1, now()


class Faults:
    def __init__(self, host):
        self.host, self.disk, self.keys, self.size = host, Disk(host), [], 8192
        self.rng, self.service = random.Random(SEED), ""

    def start(self, **more):
        if env("KEYED") and (not self.keys or not more and self.rng.random() < 0.5):
            self.keys.append(f"{self.host.tmp}/key{len(self.keys)}")
            rig.sh(f"head -c 32 /dev/urandom > {self.keys[-1]}; chmod 600 {self.keys[-1]}")
        if self.keys:
            more.update(KEY=self.keys[-1], OLD_KEYS=" ".join(self.keys[:-1]))
        self.host.start_python(APP, **self.disk.env, **more)

    def stop(self, process):
        process.terminate()
        kit.wait(lambda: process.poll() is not None, 15) or os.killpg(process.pid, signal.SIGKILL)

    def make(self, name, seconds):
        host, rng, old = self.host, self.rng, self.host.procs.get("app")
        events.append(f"{now() - ZERO:.2f} {name} {seconds:.1f}")
        if name in ("kill", "kills", "term"):
            for _ in range(times := 3 if name == "kills" else 1):
                self.stop(old) if name == "term" else host.kill("app")
                time.sleep(seconds / times)
                self.start()
                time.sleep(rng.uniform(0.3, 0.8))
        elif name in ("freeze", "daemon_freeze", "take_over"):
            frozen = host.procs["daemon"] if name == "daemon_freeze" else old
            os.killpg(frozen.pid, signal.SIGSTOP)
            time.sleep(seconds)
            if name == "take_over":
                self.start(IF_TAKEN="TAKE_OVER")
                time.sleep(1)
            os.killpg(frozen.pid, signal.SIGCONT)
            if name == "take_over" and not kit.wait(lambda: old.poll() is not None, 5):
                os.killpg(old.pid, signal.SIGKILL)
        elif name == "standby":
            self.start(IF_TAKEN="STAND_BY")
            time.sleep(1 + seconds / 2)
            self.stop(old) if rng.random() < 0.5 else os.killpg(old.pid, signal.SIGKILL)
        elif name == "daemon_kill":
            host.kill("daemon")
            time.sleep(seconds)
            host.start_daemon()
        elif name in ("resize", "settings"):
            if name == "resize":
                self.size = rng.randrange(8192, 20000)
            else:
                self.service = rng.choice(["", "sack = true", 'abandoned = "detect"'])
            host.configure(f"max_sessions = {self.size}\ninput_copy_mib = 16", self.service)
            host.cli("reload")
        elif name == "flush":
            rig.sh("ip netns exec gw nft flush ruleset")
        elif name == "drop":
            time.sleep(seconds / 2)
            events.append(f"{now() - ZERO:.2f} dropping")
            began = now()
            host.cli("drop-state", "--yes")
            drops.append((began, now()))
        elif name in ("stall", "slow"):
            self.disk.set(**{"hold_from": 1} if name == "stall" else {"sync_s": 0.15})
            time.sleep(seconds)
            self.disk.set(hold_from=0, sync_s=0)
        elif name == "drain":
            drains.append((now(), now() + seconds + 1))
            host.start("drain", "holdfast", "drain", "--rate", "20")
            time.sleep(seconds)
            kit.wait(lambda: host.cli("drain", "--cancel"), 20)
            host.kill("drain")
        else:
            match = "meta l4proto tcp" + " numgen random mod 100 < 8" * (name == "loss")
            losses.append((now() - 0.2, seconds + 1))
            rig.lose(match, "input" if name == "one_way" else rng.choice(["input", "output"]))
            time.sleep(seconds / 2 if name == "cut" else seconds)
            rig.lose()

    def run(self, seconds):
        parts = {part: [name for name in names.split() if name in env("FAULTS", name).split(",")]
                 for part, names in PARTS.items()}
        parts = [names for part, names in parts.items() if names]
        end = now() + seconds
        while now() < end:
            first = parts[0] if self.rng.random() < 0.6 else self.rng.choice(parts)
            second = self.rng.choice([each for each in parts if each is not first])
            span = self.rng.choice([0.5, 2, 5])
            threads = [threading.Timer(self.rng.uniform(0, span * 0.7), self.make,
                                       [self.rng.choice(names), span * self.rng.uniform(0.5, 1)])
                       for names in ([] if kit.CONTROL else [first, second])]
            [each.start() for each in threads]
            [each.join() for each in threads]
            time.sleep(1.5)
            if self.host.procs["app"].poll() is not None:
                events.append(f"{now() - ZERO:.2f} the program had exited")
                self.start()


def judge(rows):
    wrong, counts = collections.defaultdict(list), collections.Counter()
    book = {key: pickle.loads(value) for key, value in rows.items() if key[:2] in
            (b"o/", b"m/", b"d/", b"e/", b"c/")}
    wrong["took effect twice"] = [key for key, value in book.items() if len(value) > 1]
    wrong["row never fell due"] = [key for key in rows if key.startswith(b"t/")]
    if STYLE != "rows":  # The link may have lost the RST of a terminal that left.
        gone = {f"{s.address}:{s.port}": s for s in sessions if s.fate != "refused"}
        for key, value in book.items():
            if key[:2] == b"o/" and b"c/" + key[2:] not in book:
                s = gone.get(value[0][0])
                is_lost = s and any(began < s.ended < began + seconds for began, seconds in losses)
                wrong["RST lost" if is_lost else "no close"].append(s or value)
    kept, ids = collections.defaultdict(bytes), collections.defaultdict(list)
    for key, value in rows.items():
        if key.startswith(b"holdfast/undelivered/"):
            kept[int(key.split(b"/")[2])] += value
    for key, value in book.items():
        if key[:2] == b"o/":
            ids[value[0][0]].append(int(key[2:]))
    for s in sessions:
        counts[s.fate] += 1
        if s.fate == "refused":
            continue
        done = {each[0]: book[b"m/" + each[0]][0] for each in s.messages if b"m/" + each[0] in book}
        owns = [next(iter(done.values()))[0]] if done else ids[f"{s.address}:{s.port}"]
        rest, reason, listed = book.get(b"c/%d" % (owns or [0])[-1], [(b"", "", None)])[0]
        left = b"".join(kept[own] + book.get(b"c/%d" % own, [(b"",)])[0][0] for own in owns)
        acts = {what for name, what, *_ in s.messages if name in done}
        numbers = [each[1] for each in done.values()]
        if PER == 1 and (numbers != sorted(numbers) or
                         list(done) != [each[0] for each in s.messages[:len(done)]]):
            wrong["out of order"].append(s)
        replies = {}
        for number, (name, what, size, data, end) in enumerate(s.messages, 1):
            counts["acknowledged"] += end <= s.acked
            if name in done:
                counts["handled"] += 1
                if done[name][2:4] != (number, len(data)):
                    wrong["wrong message"].append(s)
                if data in left and b"\n" + data in b"\n" + left:
                    wrong["handled and kept"].append(s)
                if what == "later" and b"d/" + name not in book:
                    wrong["no due event"].append(s)
                elif book[b"d/" + name][0][0] if what == "later" else done[name][4]:
                    replies[name] = len(name) + size + 2
            elif end <= s.acked and data not in left:
                cut = acts & {"close"} and (b"\n" in left or STYLE == "rows")
                wrong["BX1" if cut else "lost input"].append(f"{s}: {name} {reason} {left[:30]}")
            elif end <= s.acked and not acts & {"close", "abort"} and STYLE == "steps":
                wrong["kept with no close"].append(s)
        *lines, _ = bytes(s.got).split(b"\n")
        read = [(each.split(b" ")[0], len(each) + 1) for each in lines]
        if len(set(read)) < len(read) or not set(read) <= set(replies.items()):
            wrong["wrong reply"].append(s)
        if STYLE == "steps" and not set(listed or []) <= set(replies.items()):
            wrong["wrong list"].append(s)
        unlisted = sum(replies.values()) - (
            sum(size for _, size in listed or []) if STYLE == "steps" else listed or 0)
        if listed is not None and unlisted > s.received:
            wrong["neither received nor listed"].append(f"{s}: {unlisted} {s.received} {reason}")
        if s.fate == "hung":
            wrong["hung"].append(f"{s}: {reason}")
        elif s.fate == "reset" and not (acts & {"close", "abort"} or
                                        any(each[1] == "abort" for each in s.messages)):
            met = [kind for kind, spans in (("K41", drops), ("drained", drains))
                   for began, ended in spans if began < s.ended and s.born < ended and not s.got]
            wrong[[*met, "reset"][0]].append(f"{s}: {reason}, {len(done)} handled")
        elif s.fate == "closed" and not acts & {"close", "abort"} and not left and (
                len(done) < len(s.messages)):
            wrong["closed early"].append(f"{s}: {reason}")
    return {kind: cases for kind, cases in wrong.items() if cases}, counts


def case(host):
    global ZERO
    ZERO, done = now(), threading.Event()
    if env("RTT"):
        kit.delay_link(float(env("RTT")))
    rig.sh("; ".join(f"ip addr add 198.18.0.{10 + n}/24 dev wire" for n in range(200)))
    for side in env("MICROSECONDS", "").split():
        rig.sh({"host": "ip netns exec gw", "terminals": ""}[side] + f" {sys.executable} "
               f"{os.path.dirname(os.path.abspath(__file__))}/microseconds.py")
    host.start_daemon()
    faults = Faults(host)
    faults.start()
    host.listening()

    async def crowd():
        await asyncio.gather(*(terminal(n, done) for n in range(int(env("TERMINALS", 120)))))

    thread = kit.spawn(asyncio.run, crowd())
    time.sleep(2)
    faults.run(float(env("DURATION", 60)))
    done.set()
    thread.join()
    kit.wait(lambda: host.cli("sessions", "--json").strip() == "[]", 15)
    time.sleep(3)
    print("sessions left:", " ".join(host.cli("sessions").split("\n")[1:4]))
    faults.stop(host.procs["app"])
    faults.start(DUMP=f"{host.tmp}/dump")
    rig.until(lambda: os.path.exists(f"{host.tmp}/dump"), "the rows")
    wrong, counts = judge(pickle.load(open(f"{host.tmp}/dump", "rb")))
    print("; ".join(events))
    for kind, cases in wrong.items():
        print(f"{kind}: {len(cases)}", *cases[:6], sep="\n    ")
    if env("KEEP"):
        rig.sh(f"cat {host.tmp}/app.log {host.tmp}/daemon.log > {env('KEEP')}")
    faults = sum("dropping" not in each and "exited" not in each for each in events)
    held = not set(wrong) - {"K41", "BX1", "RST lost", "drained"}
    return held, f"{faults} faults, {dict(counts)}, {host.reasons()}"


kit.run(case)

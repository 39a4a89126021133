"""Usage: clearing.py NEW OLD steps|handler SEED FAULT[,FAULT...] [COUNT]

Terminals, an issuer and a back end record what clearing.cpp gives them through those faults, or
through COUNT drawn from them. NEW and OLD are builds. See README.md.
"""
import asyncio
import collections
import fcntl
import itertools
import json
import os
import random
import shutil
import signal
import socket
import struct
import sys
import termios
import threading
import time

from harness import HOST, PORT, TERMINAL, Rig, wait_until

NEW, OLD, MODE, SEED, PLAN = sys.argv[1:6]
TERMINALS = int(os.environ.get("TERMINALS", 1000))
rng, now, rig = random.Random(SEED), time.monotonic, Rig()
found, notes = collections.defaultdict(list), collections.Counter()
calls, marks, waits, senders, links, dumps = {}, [], [], [], [], []
paid, reversed_at, answered_at, closes = {}, {}, {}, {}
numbers, ending, share = itertools.count(1), threading.Event(), {}


class Call:
    """One connection of a terminal."""

    def __init__(self, habit):
        self.id, self.habit, self.asked, self.replies = next(numbers), habit, [], {}
        self.fate, self.born = "hung", now()
        calls[self.id] = self

    def request(self):
        mark = "n" if rng.random() < 0.005 else "-"  # The issuer never answers n or d.
        if self.habit == "steady" and self.replies:
            mark = next((each for each in share if rng.random() < share[each]), mark)
            mark = marks.pop() if marks else mark
        self.asked.append((now(), mark))
        return f"PAY {self.id} {len(self.asked) - 1} {mark} {'.' * rng.randrange(600)}\n".encode()

    async def talk(self, pause):
        peer = rig.net.terminal.open_socket()
        peer.setblocking(False)
        peer.bind((f"198.19.{self.id // 250 % 250}.{self.id % 250 + 1}", 0))
        await asyncio.get_running_loop().sock_connect(peer, (HOST, PORT))
        reader, self.writer = await asyncio.open_connection(sock=peer)
        for turn in itertools.count():
            last = ending.is_set() or (self.habit in ("closes", "aborts") and turn == 2)
            text = b"".join(self.request() for _ in range(
                1 if self.habit == "steady" else rng.randint(1, 12)))
            if rng.random() < 0.1:
                self.writer.write(text[:-5])
                text = text[-5:]
                await asyncio.sleep(0.05)
            self.writer.write(text)
            if last and self.habit == "aborts":
                while fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) != bytes(4):
                    await asyncio.sleep(0.01)
                    if reader.exception():
                        raise reader.exception()
                peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                return "aborted"
            while len(self.replies) < len(self.asked):
                line = await reader.readline()
                if not line:
                    return "early FIN"
                verb, call, n = line.decode().split()
                if verb == "WRONG" or int(call) != self.id or int(n) in self.replies:
                    found["a wrong or second reply"].append(line)
                self.replies[int(n)] = verb
                if self.asked[int(n)][1] == "-":
                    waits.append((self.asked[int(n)][0], now()))
                elif self.asked[int(n)][1] != "n":
                    senders.append((self.asked[int(n)][0], now()))
            if last:
                self.writer.write_eof()
                return "bytes after the last reply" if await reader.read() else "closed"
            await asyncio.sleep(min(rng.expovariate(1 / pause), 5))


async def terminal(index):
    habit = {0: "closes", 1: "aborts", 2: "pipelines"}.get(index % 50, "steady")
    pause = 0.02 if index in (3, 4, 5) else 4 if habit == "steady" else 1
    await asyncio.sleep(rng.random() * 2)
    while not ending.is_set():
        call = Call(habit)
        try:
            call.fate = await call.talk(pause)
        except OSError as error:
            call.fate = type(error).__name__
        call.died = now()
        if hasattr(call, "writer"):
            call.writer.transport.abort()
        await asyncio.sleep(0.3)


async def issuer(reader, writer):
    def answer(key, mark):
        answered_at[key] = now()
        writer.write(f"OK {key[0]} {key[1]} {mark}\n".encode())

    links.append(writer)
    try:
        while line := await reader.readline():
            verb, *words = line.decode().split()
            if verb in ("ROW", "END"):
                dumps.append((verb, *words))
                continue
            key = int(words[0]), int(words[1])
            book = {"PAY": paid, "REVERSE": reversed_at, "CLOSED": closes, "LATE": {}}[verb]
            if key in book:
                found[f"{verb} twice"].append(key)
            book[key] = now()
            if verb == "PAY" and words[2] not in "nd":
                asyncio.get_running_loop().call_later(rng.random() / 20, answer, key, words[2])
        found["the issuer got a FIN"].append(now())
    except OSError as error:
        found["the issuer's link broke"].append((now(), error))
    links.remove(writer)


class Operator:
    """Starts a gateway again when it has ended, as the shipped unit does."""

    def __init__(self, build):
        self.build, self.release, self.workers = build, "good", 4 if MODE == "steps" else 2
        self.gateways, self.spells = [], []
        self.start_daemon(build)
        self.gateway = self.start()
        wait_until(lambda: links, "the issuer's link")

    def start_daemon(self, build=NEW):
        os.environ["HOLDFAST_BUILD_DIR"] = build
        self.daemon = rig.start_daemon(service=f'upstreams = ["{TERMINAL}:5000"]')

    def start(self, how="refuse"):
        self.gateways.append(rig.spawn(
            f"{self.build}/bin/clearing", MODE, f"{HOST}:{PORT}", f"{TERMINAL}:5000", rig.dir,
            self.workers, how, self.release, env={"LD_LIBRARY_PATH": f"{self.build}/lib"}))
        return self.gateways[-1]

    def watch(self, seconds):
        end = now() + seconds
        while now() < end:
            time.sleep(0.1)
            if not self.gateway.running():
                notes[f"exit {self.gateway.status()} of a {self.release} release"] += 1
                self.gateway.kill()
                self.gateway = self.start()

    def turn_on(self, name, *then):
        (rig.dir / name).touch()
        time.sleep(rng.uniform(1, 5))
        for action in then:
            action()
        (rig.dir / name).unlink()

    def kill(self, outage=None):
        self.gateway.kill()
        time.sleep(rng.choice([0, 0, 1, 5]) if outage is None else outage)
        self.gateway = self.start()

    def kill_now(self):
        self.kill(0)

    def kills(self):
        for _ in range(4):
            self.kill(0)
            time.sleep(rng.uniform(0.02, 0.4))

    def stop(self):
        notes[f"exit {self.gateway.terminate()} at a stop"] += 1
        self.gateway = self.start()

    def standby(self, end="terminate"):
        old, self.gateway = self.gateway, self.start("standby")
        self.gateway.wait_for("standing by")
        time.sleep(rng.random())
        getattr(old, end)()

    def failover(self):
        self.standby("kill")

    def take_over(self):
        old = self.gateway
        old.freeze()
        self.gateway = self.start("take-over")
        time.sleep(rng.uniform(0, 2))
        old.thaw()
        old.wait()

    def freeze(self):
        self.gateway.freeze()
        time.sleep(rng.uniform(1, 5))
        self.gateway.thaw()

    def freeze_for_good(self):
        old = self.gateway
        self.standby("freeze")
        time.sleep(8)
        old.kill()

    def signal_worker(self, number):
        os.kill(rng.choice(self.gateway.children()), number)

    def kill_worker(self):
        self.signal_worker(signal.SIGKILL)

    def freeze_worker(self):
        self.signal_worker(signal.SIGSTOP)
        time.sleep(5)

    def rescale(self):
        self.workers = rng.randint(1, 4)
        rng.choice([self.kill, self.stop, self.standby])()

    def drop(self):
        rig.drop_state()

    def kill_daemon(self):
        self.daemon.kill()
        if rng.random() < 0.5:
            self.kill(0)
        time.sleep(rng.uniform(0, 4))
        self.start_daemon()

    def cut(self):
        rig.net.router.nft("table inet cut { chain c { type filter hook forward priority 0;"
                           " ip saddr 198.19.0.0/16 drop; ip daddr 198.19.0.0/16 drop; }; }")
        self.kill(1)
        time.sleep(1)
        rig.net.router.nft("delete table inet cut")

    def stall(self):
        self.turn_on("stall")

    def stall_kill(self):
        self.turn_on("stall", rng.choice([self.kill, self.failover, self.stop]))

    def disk(self):
        self.turn_on("disk")

    def disk_kill(self):
        self.turn_on("disk", self.kill, lambda: time.sleep(3))

    def away_kill(self):
        self.turn_on("away", self.kill)

    def damage(self):
        """Of one copy, while no gateway runs."""
        self.gateway.kill()
        mirror = rng.random() < 0.5
        for file in (rig.dir / "store").rglob("*"):
            if (file.name.startswith(("log-", "pieces", "records-")) and file.stat().st_size
                    and (file.parent.name == "mirror") == mirror):
                with file.open("r+b") as opened:
                    opened.seek(rng.randrange(file.stat().st_size))
                    opened.write(b"\xff")
        self.gateway = self.start()

    def change_to(self, build, how):
        def replace():
            asked = sum(len(each.asked) for each in calls.values())
            print(f"  {asked - len(paid)} requests and {len(paid) - len(waits)} answers are open")
            how()

        self.build = build
        self.turn_on("stall" if MODE == "steps" else "away", replace)

    def upgrade(self):
        self.change_to(NEW, self.kill)

    def upgrade_standby(self):
        self.change_to(NEW, self.standby)

    def upgrade_stop(self):
        self.change_to(NEW, self.stop)

    def go_back(self):
        """The old release must serve, or refuse with the sessions held."""
        self.change_to(OLD, self.stop)
        time.sleep(3)
        print(f"  0.4.0 has status {self.gateway.status()}: {self.gateway.output()[-300:]}")
        self.build = NEW
        self.kill(0)

    def bad(self, mark, part="0", seconds="12", rollback="kill_now"):
        """A release that dies of one marked request, or of a part of all, and its rollback."""
        (rig.dir / "deaths").write_text("")
        self.release = "bad"
        self.stop()
        self.watch(1)
        share[mark] = float(part)
        marks.extend(mark * (part == "0"))
        self.watch(float(seconds))
        share.clear()
        deaths = collections.Counter((rig.dir / "deaths").read_text().splitlines())
        print(f"  {deaths.total()} deaths of {len(deaths)} causes, {deaths.most_common(2)}")
        self.release = "good"
        getattr(self, rollback)()

    def bad_event(self, event, seconds="10"):
        """The same, but it dies in every opened, closed or resumed event."""
        (rig.dir / event).touch()
        self.bad("-", "0", seconds)
        (rig.dir / event).unlink()

    def run(self, plan):
        self.watch(5)
        for fault in plan:
            began = now()
            name, *arguments = fault.split(":")
            getattr(self, name)(*arguments)
            self.spells.append((fault, began, now()))
            self.watch(rng.uniform(2, 4))


def judge(operator):
    rows = [(each[1], each[2:]) for each in dumps if each[0] == "ROW"]
    kept = {key: value[:4] for key, value in rows if key.startswith("holdfast/")}
    notes["kept as undelivered"] = len(kept)
    notes["ended as hung"] = sum(each.output().count(" hangs") for each in operator.gateways)
    handled, histories = set(), 0
    for call in calls.values():
        bad_marks = {mark for _, mark in call.asked} - set("-n")
        count = 0
        for n, (_, mark) in enumerate(call.asked):
            key, reply = (call.id, n), call.replies.get(n)
            notes[reply or "no reply read"] += 1
            if key in paid or reply == "DECLINED":
                handled.add(key)
                count += 1
            elif reply or call.fate == "aborted":
                found["acknowledged, and never paid"].append((key, reply))
            if reply and (reply == "TIMEOUT") != (key in reversed_at):
                found["the reply and the reversal disagree"].append(key)
            if key in reversed_at and mark == "-" and answered_at[key] < paid[key] + 1:
                found["reversed, though answered in time"].append((key, paid[key]))
            if paid.get(key, 1e99) < paid.get((call.id, n - 1), 0):
                found["out of order"].append(key)
        histories += min(count, 5)
        if call.fate not in ("closed", "aborted"):
            found[f"{call.fate}, {'after a' if count else 'before any'} payment"].append(
                (call.id, call.habit, bad_marks, call.born, getattr(call, "died", None)))
        elif closes.get((call.id, count), -1) < paid.get((call.id, count - 1), 0):
            found["no close, or not last"].append((call.id, call.fate, call.died))
    for name, there, wanted in (
            ("accounts", sum(int(n[0]) for key, n in rows if key[:2] == "a/"), len(handled)),
            ("history rows", sum(int(each[1]) for each in dumps if each[0] == "END"), histories),
            ("open payments", sum(key[:2] == "p/" for key, _ in rows), 0)):
        if there != wanted:
            found[name].append(f"{there} in place of {wanted}")
    if MODE == "handler":
        books = {}
        for words in map(str.split, (rig.dir / "books").read_text().splitlines()):
            if len(words) == 5:
                key = int(words[2]), int(words[3])
                if books.setdefault(tuple(words[:2]), key) != key or words[4] != "0":
                    found["a damaged record, or a name used twice"].append(words)
        if sorted(books.values()) != sorted(handled):
            found["records"].append(f"{len(books)} for {len(handled)} payments")
    for fault, began, over in operator.spells:
        own = [(a, b) for a, b in waits if b > began and a < over + 0.5] or [(over, over)]
        print(f"  {began:.1f} {fault} for {over - began:.1f} s: longest wait "
              f"{max(b - a for a, b in own):.2f} s, "
              f"{max(b - max(a, over) for a, b in own):.2f} s after")
        if late := [b - over for a, b in senders if began < a < over < b]:
            print(f"    {len(late)} senders had replies {min(late):.1f} to {max(late):.1f} s after")
    for kind, cases in found.items():
        print(f"BREACH {kind}: {len(cases)}, such as {cases[:3]}")
    print(f"{len(calls)} connections, {len(paid)} payments, {len(operator.spells)} faults,",
          dict(notes), list(kept.items())[:2])


async def main():
    plan = PLAN.split(",")
    if len(sys.argv) > 6:
        plan = rng.choices(plan, k=int(sys.argv[6]))
    if int(SEED) % 2:
        (rig.dir / "key").write_bytes(os.urandom(32))
        (rig.dir / "key").chmod(0o600)
    rig.net.terminal.ip("route add local 198.19.0.0/16 dev lo")
    rig.net.router.ip(f"route add 198.19.0.0/16 via {TERMINAL}")
    listener = rig.net.terminal.open_socket()
    listener.bind((TERMINAL, 5000))
    await asyncio.start_server(issuer, sock=listener)
    operator = await asyncio.to_thread(Operator, OLD if "upgrade" in PLAN else NEW)
    try:
        await asyncio.sleep(1)
        terminals = [asyncio.create_task(terminal(index)) for index in range(TERMINALS)]
        await asyncio.to_thread(operator.run, plan)
        ending.set()
        for task in (await asyncio.wait(terminals, timeout=80))[0]:
            task.result()
        await asyncio.sleep(6)
        for link in links:
            link.write(b"DUMP\n")
        await asyncio.sleep(3)
        judge(operator)
        resets = json.loads(rig.cli("resets", "--json", "--last", "9999").stdout)
        print("resets:", collections.Counter(each["reason"] for each in resets))
        return bool(found)
    finally:
        if folder := os.environ.get("KEEP"):
            os.makedirs(folder, exist_ok=True)
            for each in [*operator.gateways, operator.daemon]:
                shutil.copy(each.log, folder)


try:
    sys.exit(asyncio.run(main()))
finally:
    rig.close()

"""Impatient terminals and a slow issuer, through outages. Checks order, time-outs and ages.

overtake.py BUILD SEED handler|steps [FAULT,...] [addresses]. A terminal that has no reply in 0.4 s
leaves its connection, and sends its next request on a new one.
"""
import asyncio
import collections
import fcntl
import os
import random
import signal
import socket
import struct
import sys
import termios
import threading
import time
from pathlib import Path

from harness.network import HOST, TERMINAL
from harness.rig import Rig

BUILD, SEED, STEPS = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3] == "steps"
ALL = ("kill,term,one,freeze,freeze_one,stall,standby,daemon,kill_twice,drop,kill_drop,"
       "kill_resize,kill_daemon")
FAULTS = (ALL if sys.argv[4:5] in ([], ["all"]) else sys.argv[4]).split(",")
ADDRESSES = int(sys.argv[5]) if len(sys.argv) > 5 else 60
PATIENCE = float(os.environ.get("PATIENCE", 0.4))
os.environ.update(HOLDFAST_BUILD_DIR=str(BUILD), LD_LIBRARY_PATH=str(BUILD / "lib"))

rig, rng, now = Rig(), random.Random(SEED), time.monotonic
books, events, sent, answered, replied, done = rig.dir / "books", [(0,
                                                                    "none")], {}, {}, set(), False
Sent = collections.namedtuple("Sent", "at connection")
left = {}  # When and how each connection was left.
unacknowledged, forwarded = set(), set()


async def issuer(reader, writer):
    def answer(line):
        writer.write(line)
        answered[line.decode().strip()] = now()
    while line := await reader.readline():
        forwarded.add(line.decode().strip())
        if rng.random() < 0.95:
            asyncio.get_running_loop().call_later(rng.choice([0.01, 0.2, 0.6]), answer, line)


async def terminal(index):
    number, kept = 0, []
    while not done:
        try:
            reader, writer = await asyncio.open_connection(
                HOST, 7000, local_addr=(f"198.18.0.{10 + index % ADDRESSES}", 0))
        except OSError:
            await asyncio.sleep(0.1)
            continue
        connection = (index, number)
        try:
            while not done:
                name = f"{index}-{(number := number + 1)}"
                writer.write(f"{name}\n".encode())
                sent[name] = Sent(now(), connection)
                assert await asyncio.wait_for(reader.readline(), PATIENCE) == f"{name}\n".encode()
                replied.add(name)
                await asyncio.sleep(rng.random() * (0.02 if index < 3 else 0.8))
        except ConnectionError:
            left[connection] = now(), "WAS RESET"
        except TimeoutError:
            left[connection] = now(), (how := ["fin", "stay", "reset", "fin"][index % 4])
            if any(fcntl.ioctl(writer.get_extra_info("socket"), termios.TIOCOUTQ, bytes(4))):
                unacknowledged.add(name)
            if how == "reset":
                writer.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            kept.append(writer) if how == "stay" else writer.close()
    await asyncio.sleep(99)


async def beat():
    _, writer = await asyncio.open_connection(HOST, 7000)
    while True:
        writer.write(b"beat\n")
        await asyncio.sleep(0.2)


async def peers():
    await asyncio.start_server(issuer, TERMINAL, 9000)
    await asyncio.sleep(1.5)
    await asyncio.gather(*map(terminal, range(int(os.environ.get("TERMINALS", 60)))),
                         *(beat() for _ in range(5)))


def run_peers():
    with rig.net.terminal.entered():
        asyncio.run(peers())


def start(index, *more):
    return rig.spawn(BUILD / "bin/teller", f"dir={rig.dir}/store{index}", f"books={books}",
                     *["steps=1"] * STEPS, *more)


def suffer(fault, seconds):
    global daemon
    pid = rng.choice([each.pid for each in apps] if STEPS else apps[0].children())
    if fault.startswith("kill") or fault == "term":
        [each.terminate() if fault == "term" else each.kill() for each in apps]
        time.sleep(seconds)
        if fault in ("kill_drop", "kill_resize", "kill_daemon"):
            return suffer_host(fault[5:]), time.sleep(0.5), restart()
        if fault == "kill_twice":
            restart(), time.sleep(rng.uniform(0.02, 0.15)), [each.kill() for each in apps]
        restart()
    elif fault == "one":
        os.kill(pid, signal.SIGKILL), time.sleep(seconds), restart()
    elif fault == "freeze":
        [each.freeze() for each in apps], time.sleep(seconds), [each.thaw() for each in apps]
    elif fault == "freeze_one":
        os.kill(pid, signal.SIGSTOP), time.sleep(seconds), os.kill(pid, signal.SIGCONT)
    elif fault.startswith("stall"):
        Path(f"{books}.{pid}").touch(), time.sleep(seconds)
        if fault == "stall_kill":
            [each.kill() for each in apps], restart()
        elif fault != "stall":
            suffer_host(fault[6:]), time.sleep(1)
        Path(f"{books}.{pid}").unlink()
    elif fault == "standby":
        new = [start(index, "standby=1") for index in range(len(apps))]
        time.sleep(1), [each.kill() for each in apps]
        apps[:] = new
    else:
        suffer_host(fault)


def suffer_host(fault):
    global daemon
    if fault == "daemon":
        daemon.kill(), time.sleep(1)
        daemon = rig.start_daemon()
    elif fault == "drop":
        rig.drop_state()
    else:
        configure(), rig.cli("reload")


def configure():
    rig.write_config(f"max_sessions = {rng.randint(30000, 40000)}\nmax_handshakes = 16384\n"
                     "input_copy_mib = 32\n",
                     f'upstreams = ["{TERMINAL}:9000"]\n' + os.environ.get("SERVICE", ""))


def restart():
    apps[:] = [each if each.running() else start(index) for index, each in enumerate(apps)]


def check():
    found, last = collections.defaultdict(list), {}

    def breach(kind, at, detail):
        found[kind, max(each for each in events if each[0] <= at)[1]].append(detail)
    for at, pid, kind, name, *facts in map(str.split, books.read_text().splitlines()):
        if kind != "book" or (kind, name) not in last:  # A back end ignores a repeat.
            last[kind,
                 name] = float(at), pid, facts  # The last handling is the one that was durable.
    for connection, (at, how) in left.items():
        if how == "WAS RESET":
            breach("reset", at, connection)
    highest = {}
    for (kind, name), (at, pid, facts) in sorted(last.items(), key=lambda each: each[1]):
        if kind in ("pay", "book"):
            index, number = map(int, name.split("-"))
            later = highest[kind, index] = max(highest.get((kind, index), (0,)), (number, at, pid))
            how = left.get(sent[name].connection, (now(), "open"))
            if later[0] > number:
                breach(f"{kind} overtaken", at,
                       f"{name} by {later[0]} {how[1]} {at - later[1]:.3f}s same={pid == later[2]}")
        if kind == "pay" and facts[0] != "-1":
            error = int(facts[0]) / 1000 - (at - sent[name].at)
            if abs(error) > 0.6:
                breach("age too " + ("low" if error < 0 else "high"), at,
                       f"{name} {facts[0]}ms {error:.2f}")
            closed = how[1] in ("fin", "reset")
            if facts[1] == "1" and not closed or facts[1] == "0" and closed and how[0] < at - 0.7:
                breach(f"peer_closed is {facts[1]}", at, f"{name} {how[1]}")
        if kind == "timeout" and answered.get(name, now()) < last["pay", name][0] + 0.9:
            breach("timed out although answered", at,
                   f"{name} {answered[name] - last['pay', name][0]:.2f}")
        if kind == "idle":
            breach("idle", at, name)
    for name, (at, connection) in sent.items():
        if ("pay", name) not in last:
            if name in replied or left.get(connection, (0, ""))[1] != "reset":
                breach("never handled, " + left.get(connection, (0, "open"))[1], at, name)
        elif ("answer", name) not in last and ("timeout", name) not in last:
            is_void = (name in unacknowledged and name not in forwarded and name not in replied
                       and ("book", name) not in last and left[connection][1] == "reset")
            breach("never committed" if is_void else "no answer and no time-out", at, name)
    print(f"seed {SEED} {sys.argv[3]}: {len(sent)} requests, {len(left)} redials,", "FAILED"
          if found else "clean",
          [name for _, name in events[1:]])
    waits, zero = collections.defaultdict(list), min(each.at for each in sent.values())
    for (kind, name), (at, _, _) in last.items():
        waits[int(at - zero) // 3].extend([at - sent[name].at] if kind == "pay" else [])
    print("   handled/worst wait each 3 s:",
          *(f"{len(v)}/{max(v):.1f}" for _, v in sorted(waits.items()) if v))
    for key, details in sorted(found.items()):
        print("  ", key, len(details), details[:3])


try:
    rig.net.terminal.ip(*(f"addr add 198.18.0.{10 + i}/24 dev eth0" for i in range(ADDRESSES)))
    configure()
    daemon = rig.start_daemon()
    threading.Thread(target=run_peers, daemon=True).start()
    apps = [start(index) for index in range(3 if STEPS else 1)]
    time.sleep(3)
    for fault in rng.sample(FAULTS, len(FAULTS)):
        events.append((now(), fault))
        suffer(fault, rng.uniform(1.5, float(os.environ.get("LONGEST", 3))))
        time.sleep(float(os.environ.get("CALM", 3)))
        assert all(each.running() for each in apps), rig.report()
    done = True
    time.sleep(6)
    check()
    if os.environ.get("LOGS"):
        print(rig.report())
except Exception as error:
    print(f"seed {SEED}: FAILED {error!r}", events)
finally:
    rig.close()
    sys.stdout.flush()
    os._exit(0)

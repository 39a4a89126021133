"""Clients that wait for a descriptor of examples/resp-counter must be served as others leave.

100 clients of one address each connect and send PING, and the counter has room for about 46.
Those that are answered stay for STAY_S seconds (0.3). From then on each client leaves as soon as
it has its answer, in whatever order. Nothing is killed or stopped. Every client must get its
answer. With CONTROL=1 each client has an address of its own.
"""
import os
import select
import sys
import time
import traceback
from pathlib import Path

ROOT = Path.cwd()
CLIENTS, HOLD_S = 100, 20
CROWDED = """
import contextlib, os, sys
used = []
with contextlib.suppress(OSError):
    while len(used) < 100_000:
        used.append(os.dup(0))
for each in used[:-60]:
    os.set_inheritable(each, True)
os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
"""
PING = b"*1\r\n$4\r\nPING\r\n"


def trial(rig, harness):
    sources = [
        f"198.18.0.{2 + each * (os.environ.get('CONTROL') == '1')}" for each in range(CLIENTS)
    ]
    rig.net.terminal.ip(*(f"addr replace {each}/24 dev eth0" for each in sources))
    rig.start_daemon(hold_seconds=HOLD_S)
    counter = rig.spawn(
        sys.executable,
        "-Bc",
        CROWDED,
        ROOT / "examples/resp-counter/counter.py",
        f"{harness.HOST}:{harness.PORT}",
        rig.dir / "counters.db",
        env={
            "PYTHONPATH": str(ROOT / "python"),
            "PYTHONDONTWRITEBYTECODE": "1",
            "LD_LIBRARY_PATH": os.environ["HOLDFAST_BUILD_DIR"] + "/lib",
        },
    )
    harness.wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {harness.PORT}"))
    peers = []
    for source in sources:
        peers.append(rig.net.terminal.open_socket())
        peers[-1].settimeout(20)
        peers[-1].bind((source, 0))
        peers[-1].connect((harness.HOST, harness.PORT))
        peers[-1].sendall(PING)
        time.sleep(0.005)
    time.sleep(float(os.environ.get("STAY_S", 0.3)))
    first = len(select.select(peers, [], [], 0)[0])
    assert first < CLIENTS, "the counter had room for all"
    began, served, reset, last = time.monotonic(), 0, 0, 0.0
    while peers and time.monotonic() < began + HOLD_S + 15:
        for peer in select.select(peers, [], [], 0.1)[0]:
            try:
                assert peer.recv(100) == b"+PONG\r\n"
                served += 1
                last = time.monotonic() - began
            except ConnectionResetError:
                reset += 1
            peers.remove(peer)
            peer.close()
    assert counter.running(), counter.output()
    print(rig.processes[0].output()[-600:])
    broken = served < CLIENTS
    return broken, (
        f"{'BROKEN' if broken else 'HOLDS'}: {first} of {CLIENTS} clients were served at "
        f"once and {served} in the end, the last after {last:.1f} s; {reset} were reset "
        f"and {len(peers)} still wait"
    )


def main():
    os.environ.setdefault("HOLDFAST_BUILD_DIR", str((ROOT / "build").resolve()))
    sys.path.insert(0, str(ROOT / "tests/harness"))
    import harness

    rig = harness.Rig()
    try:
        broken, verdict = trial(rig, harness)
    finally:
        rig.close()
    print(verdict)
    return int(broken)


try:
    status = main()
except BaseException:
    traceback.print_exc()
    print("NOT STAGED")
    status = 2
sys.exit(status)

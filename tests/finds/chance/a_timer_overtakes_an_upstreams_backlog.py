"""A time-out must not overtake an upstream's answer that was sent in time.

A terminal sets a timer of 2 s, and the server is killed. The upstream then hands its kernel
2,000 messages of 400 bytes and the answer, at least 1 s before the deadline. After the deadline
a successor starts. Each message takes its handler 2 ms, or with CONTROL=1 no time. With PAUSE_S,
the successor is also stopped once for so long. The terminal must get the answer before the
time-out, in all six rounds.
"""
import fcntl
import os
import socket
import sys
import termios
import time
import traceback
from pathlib import Path

ROOT = Path.cwd()
SO_SNDBUFFORCE = 32


def unacknowledged(peer):
    return int.from_bytes(fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def trial(rig, testbed):
    listener = testbed.listen_upstream(rig)
    bed = testbed.Bed(rig, testbed.UPSTREAM)
    far = testbed.Client(listener.accept()[0])
    far.socket.settimeout(20)
    far.socket.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2 << 20)  # Linux's largest default.
    waiter = bed.client()
    waiter_id = waiter.ask("id")
    began = time.monotonic()
    assert waiter.ask("timer 2000", "echo set") == "set"
    bed.process.kill()
    verb = "cancel " if os.environ.get("CONTROL") == "1" else "work "
    far.say(*[verb.ljust(399, "x")] * 2000, f"tell {waiter_id} approved")
    early = began + 2 - time.monotonic()
    assert early > 1, "the answer was sent too late"
    time.sleep(3)
    backlog = unacknowledged(far.socket)
    bed.spawn()
    while unacknowledged(far.socket) == backlog:
        assert time.monotonic() < began + 30
        time.sleep(0.0005)
    if "PAUSE_S" in os.environ and os.environ.get("CONTROL") != "1":
        bed.process.freeze()
        time.sleep(float(os.environ["PAUSE_S"]))
        bed.process.thaw()
    heard = [waiter.hear(), waiter.hear()]
    assert sorted(heard) == ["approved", "tick"], heard
    broken = heard[0] == "tick"
    return broken, (
        f"{'BROKEN' if broken else 'HOLDS'}: the answer was sent {early:.2f} s before the "
        f"deadline behind {backlog} bytes, and the terminal heard {heard}"
    )


def main():
    os.environ.setdefault("HOLDFAST_BUILD_DIR", str((ROOT / "build").resolve()))
    sys.path[:0] = [str(ROOT / "tests/harness"), str(ROOT / "tests/server")]
    import harness
    import testbed

    for number in range(1, int(os.environ.get("ROUNDS", 6)) + 1):
        rig = harness.Rig()
        try:
            broken, verdict = trial(rig, testbed)
        finally:
            rig.close()
        if broken:
            break
    print(f"{verdict} in round {number}")
    return int(broken)


try:
    status = main()
except BaseException:
    traceback.print_exc()
    print("NOT STAGED")
    status = 2
sys.exit(status)

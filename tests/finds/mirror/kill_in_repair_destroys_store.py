"""The mirror's disk is away, an old copy is accepted, and it serves. The disk comes back, and
the start that repairs it is killed.

The next start must still have all that the accepted store answered, and its session. CONTROL=1
does not kill that start. FAULT=error=EIO fails the one write in place of the kill.
"""
import os
import time
from kit import CONTROL, Peer, run, sh, soon, wait_until
import struct


def case(host):
    host.boot()
    store, mirror = host.tmp / "store", host.tmp / "mirror"
    host.options["mirror"] = mirror
    gateway = host.start()
    Peer(host).pay()
    assert gateway.terminate() == 0
    sh("cp", "-a", store, host.tmp / "backup")
    gateway = host.start()
    peer = Peer(host)
    for _ in range(300):
        peer.pay()

    def first_batch(name):
        return struct.unpack_from(
            "<Q", (mirror / "store-0" / name).read_bytes()[:32].ljust(32, b"\0"), 24
        )[0]

    def newer_log():
        return max(("log-0", "log-1"), key=first_batch)

    log, since = newer_log(), 0
    for _ in range(2000):  # A busy store's log is longer than one write of a repair.
        peer.pay(100_000)
        log, since = newer_log(), since + 1 if log == newer_log() else 0
        if since == 10:
            break
    assert host.audit() == (0, 0)
    host.kill(gateway)
    log = mirror / "store-0" / newer_log()

    mirror.rename(host.tmp / "away")
    sh("rm", "-r", store)
    sh("cp", "-a", host.tmp / "backup", store)
    (store / "accept-loss").touch()
    host.back_end(False)
    host.answered.clear()
    gateway = host.start()
    peer = Peer(host)
    for number in range(20):
        peer.pay()
        peer.ask(f"put row-{number} 0 value")
    host.kill(gateway)

    sh("rm", "-r", mirror)
    (host.tmp / "away").rename(mirror)
    fault = (
        []
        if CONTROL
        else ["-e", f"inject=pwrite64:{os.environ.get('FAULT', 'signal=KILL')}:when=2"]
    )
    gateway = host.start(
        under=["strace", "-f", "-o", host.tmp / "calls", "-P", log, "-e", "trace=pwrite64", *fault]
    )
    wait_until(
        lambda: "serving with" in gateway.output() or "killed by signal" in gateway.output(),
        "the repair",
    )
    host.kill(gateway)
    time.sleep(0.5)

    gateway = host.start()
    soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    served = peer.is_served(5)
    reader = gateway.running() and Peer(host)
    rows = sum(reader.ask(f"get row-{number}") == "value" for number in range(20)) if reader else 0
    lost, damaged = host.audit(5)
    return served and rows == 20 and lost == 0, (
        f"the next start {'serves' if gateway.running() else 'fails'}; {lost} of 20 answered payments and {20 - rows} of 20 rows "
        f"are missing, {damaged} records came as damaged, and the session {'goes on' if served else 'is lost'}"
    )


run(case)

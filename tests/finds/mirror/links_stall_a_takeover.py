"""A standby has read the store, so it takes over at once. A store with 450 MB of rows gets a backup
of hard links, and its gateway is killed. The stall must stay under three times that without links.

CONTROL=1 makes no links.
"""
import time
from pathlib import Path
from kit import CONTROL, Peer, run, sh, soon


def case(host):
    host.boot()
    gateway, peer = host.start(), Peer(host)
    for number in range(500):
        peer.ask(f"put k{number} 0 {'x' * 900000}")
    stalls, memory = [], []
    for links in (False, not CONTROL):
        standby = host.start(standby=1)
        assert soon(lambda: "standing by" in standby.output(), 30)
        time.sleep(2)
        if links:
            sh("cp", "-al", host.tmp / "store", host.tmp / "backup")
        began = time.monotonic()
        host.kill(gateway)
        peer.pay(seconds=50)
        stalls.append(round(time.monotonic() - began, 2))
        gateway = standby
        status = Path(f"/proc/{gateway.children()[0]}/status").read_text()
        memory.append(int(status.split("VmHWM:")[1].split()[0]) >> 10)
    return stalls[1] < 3 * stalls[0], f"the two takeovers stalled for {stalls} s, with peaks of {memory} MiB"


run(case)

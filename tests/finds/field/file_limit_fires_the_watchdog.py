"""BZ1. The Redis example, which uses Streams, runs under the shipped unit with a low limit on open
files. It has 40 clients, and then 80 more dial, so that it reaches the limit. It must go on
serving the first 40, and systemd must not kill it. CONTROL=1 takes the watchdog out of the unit.
"""
import os
import time
from vm import Broken, CONTROL, STORE, Untried, dial, gateway, log, run, show

PING = b"*1\r\n$4\r\nPING\r\n"


def ping(peers, seconds):
    deadline, results = time.monotonic() + seconds, []
    for each in peers:
        try:
            each.settimeout(max(0.05, deadline - time.monotonic()))
            each.sendall(PING)
            results.append("answered" if each.recv(99) else "closed")
        except TimeoutError:
            results.append("waiting")
        except OSError:
            results.append("reset")
    return {kind: results.count(kind) for kind in sorted(set(results))}


def case():
    program = f"{os.getcwd()}/examples/resp-counter/counter.py"
    gateway(
        "ExecStart=",
        f"ExecStart=/usr/bin/python3 -B {program} 0.0.0.0:7000 {STORE}/counters",
        "ProtectHome=read-only",
        "LimitNOFILE=100",
        *["WatchdogSec=0"] * CONTROL,
    )
    first = [dial() for _ in range(40)]
    time.sleep(4)
    if ping(first, 10) != {"answered": 40} or show("gateway", "NRestarts") != "0":
        raise Untried("below the limit: " + log()[-400:])
    later = [dial() for _ in range(80)]
    for each in later:
        each.sendall(PING)
    time.sleep(int(os.environ.get("HOW") or 20))
    figures = (
        f"systemd's watchdog fired {log().count('Watchdog timeout')} times, the gateway was "
        f"restarted {show('gateway', 'NRestarts')} times, and the first 40 are {ping(first, 15)}"
    )
    if "Watchdog timeout" in log():
        raise Broken(figures)
    return figures


run(case)

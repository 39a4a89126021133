"""The whole virtual machine is paused for 3 s, as for a snapshot or a migration. Time for which
the watcher was itself stopped must not count.
"""
import os
import signal
import time
from vm import Broken, CONTROL, Untried, exchange, log, pair, run, show, terminals, until


def case():
    units = pair()
    peers = terminals()
    time.sleep(3)
    if log().count("Watchdog timeout"):
        raise Untried("this machine is too busy")
    for _ in range(5):
        print("PAUSE NOW", flush=True)
        time.sleep(8)
        result = exchange(peers, 60)
        until(lambda: all(show(each, "ActiveState") == "active" for each in units), 60)
    kills = [log(each).count("Watchdog timeout") for each in units]
    figures = f"in 5 pauses systemd killed the two healthy instances {kills} times, and the terminals are {result}"
    if any(kills):
        raise Broken(figures)
    return figures


def pause(line, boot):
    if "PAUSE NOW" in line and not CONTROL:
        os.killpg(boot.pid, signal.SIGSTOP)
        time.sleep(3)
        os.killpg(boot.pid, signal.SIGCONT)


run(case, pause, env={"REAL_TIME_CPUS": "2"})

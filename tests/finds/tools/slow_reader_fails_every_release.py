"""A terminal that reads slowly is no fault of the application's. Beside 20 busy terminals of the
reference gateway, one asks for a download of 8 MB, which it reads at 100 KB/s, and sends a small
request behind it. The operator then switches to a sound release. The switch must succeed, and
the metric behind the critical alert HoldfastInputUnhandled must stay under its 5 s.

CONTROL=1 leaves out the small request.
"""
import re
import threading
import time
import urllib.request
from rig import CONTROL, NEW, Broken, Load, Units, Untried, run


def case(lab):
    lab.daemon(top='metrics = "127.0.0.1:9747"\nmax_sessions = 2000\n')
    units = Units(lab)
    old, new = (
        lab.write(name, f'#!/bin/sh\nexec {NEW.bin}/holdfast-gateway "$@"\n')
        for name in ("old", "new")
    )
    if (done := units.switch("--watch", 0, old))[0] != 0:
        raise Untried(done[1])
    load, [slow] = Load(lab, 20, gap=0.1, seconds=110), lab.terminals(1)
    slow.ask(reply=8_000_000)
    if not CONTROL:
        slow.ask()

    def download():
        for _ in range(1100):
            slow.sock.recv(10_000)
            time.sleep(0.1)

    threading.Thread(target=download, daemon=True).start()
    time.sleep(8)
    page = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open("http://127.0.0.1:9747/metrics", timeout=10)
        .read()
        .decode()
    )
    waited = float(re.search(r"^holdfast_oldest_unhandled_seconds\S* (\S+)", page, re.M)[1])
    status, said = units.switch("--watch", 15, new)
    if failures := load.finish():
        raise Untried(f"the other terminals failed: {failures}")
    figure = (
        f"holdfast_oldest_unhandled_seconds was {waited:.1f}; the switch to a sound release exited with {status}, said {said!r}, and left "
        f"{units.programs()} running; the other terminals had {load.done.value} replies and no failure"
    )
    if status != 0 or waited > 5:
        raise Broken(figure)
    return figure


run(case)

#!/usr/bin/python3
"""Store a has an acknowledged payment whose step fails. DO lists what follows. The reversal must wait or be marked, and then so must the payment."""
import os
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import os, sys, time
from holdfast import *
for s in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"))):
    if s.body == b"pay" and not os.path.exists(sys.argv[3]): print("tried", flush=True); s.roll_back(); continue
    if s.body: print("ev", time.monotonic(), s.body.decode(), int(s.may_overtake), int(s.overtaken), flush=True)
    s.commit()
"""
DO = os.environ.get("HOW") or ("reboot,b,rev" if kit.CONTROL else "reboot,dk,ds,b,rev")


def case(host):
    def start(n):
        host.start(n, sys.executable, "-u", "-c", APP, rig.LISTEN, f"{host.store}-{n}", f"{host.tmp}/ok")
        time.sleep(1.5)

    def ev():
        return sorted((float(e[0]), *e[1:]) for n in "ab" for e in kit.lines(host, "ev", n))

    host.configure(service="hold_seconds = 5")
    host.start_daemon()
    start("a")
    host.listening()
    t = rig.connect()
    t.sendall(b"pay\n")
    rig.until(lambda: "tried" in host.log("a"), "try")
    time.sleep(1)
    start("b")
    time.sleep(2)
    socks = []
    for d in DO.split(","):
        if d == "reboot":
            host.reboot()
        elif d == "drop":
            host.drop_state()
        elif d == "rst":
            kit.reset(t)
        elif d == "dk":
            host.kill("daemon")
        elif d == "dt":
            host.signal("daemon", 15)
            host.procs.pop("daemon").wait()
        elif d == "rmrun":
            rig.sh(f"find {host.run} /dev/shm -type f ! -name ledger -delete")
        elif d == "ds":
            host.start_daemon()
        elif d == "erase":
            host.erase_records()
        elif d == "resize":
            host.configure("max_sessions = 20000\ninput_copy_mib = 16", "hold_seconds = 5")
            host.cli("reload")
        elif d in "ab":
            start(d)
        elif d == "ka":
            host.kill("a")
        elif d == "ta":
            host.signal("a", 15)
            host.procs.pop("a").wait()
        elif d == "dial":
            socks = [rig.connect() for _ in range(8)]
        elif d == "rev":
            socks = socks or [rig.connect() for _ in range(8)]
            [s.sendall(b"rev\n") for s in socks]
            time.sleep(1.5)
        else:
            time.sleep(float(d))
    open(f"{host.tmp}/ok", "w").close()
    "daemon" in host.procs or host.start_daemon()
    "a" in host.procs or start("a")
    kit.wait(lambda: len(ev()) == 9, 8)
    e = [x[1:] for x in ev()]
    at = [x[0] for x in e].index("pay") if any(x[0] == "pay" for x in e) else None
    ok = at is not None and all(x[1] == "1" for x in e[:at]) and (at == 0 or e[at][2] == "1")
    return ok, f"{DO}: {' '.join(''.join(x) for x in e)}"


kit.run(case)

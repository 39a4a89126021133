#!/usr/bin/python3
"""A payment is stored, and its process stays away for longer than the hold time (5 s). Another process gets the reversal.
It must wait, or both must be marked. DO is the list of what happens after the kill: see below. CONTROL=1 leaves the faults out."""
import os
import socket
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
APP = """
import os, sys, time
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
for step in steps:
    if step.body in (b"payment", b"reversal") and not os.path.exists(sys.argv[3] + step.body.decode()):
        step.roll_back()
        continue
    if step.body: print("got", step.body.decode(), step.may_overtake, step.overtaken, round(time.monotonic() % 1000, 1), flush=True)
    step.commit()
"""
HOLD = "hold_seconds = " + os.environ.get("HOLD", "5")
DO = os.environ.get("DO", "rst,dial,send,2,drop,12").split(",")


def case(host):
    def start(name):
        host.start("app", "/usr/bin/python3", "-c", APP, rig.LISTEN, host.store + name, f"{host.tmp}/")
        host.procs[name] = host.procs.pop("app")

    def listens(name):
        rig.until(lambda: f"pid={host.procs[name].pid}," in rig.sh("ip netns exec gw ss -Hltnp"), "a listener")

    def dial(port=0):
        sock = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("198.18.0.2", port)), sock.settimeout(20), sock.connect(rig.ADDRESS)
        return sock

    def allow(name): return open(f"{host.tmp}/{name}", "w").close()
    "block" in DO or allow("reversal")
    host.configure(service=HOLD)
    host.start_daemon()
    start("first"), listens("first")
    old = dial(30000)
    old.sendall(b"payment\n")
    rig.until(lambda: rig.unacknowledged(old) == 0, "the ACK")
    start("second"), listens("second")
    if "prerst" in DO:
        kit.reset(old), time.sleep(0.5)
    host.kill("first")
    for do in DO:
        if do[0].isdigit():
            time.sleep(float(do))
        if do == "rst":
            kit.reset(old)
        if do == "fin":
            old.close()
        if do == "dial":
            new = dial()
        if do == "same":
            new = dial(30000)
        if do == "hello":
            new.sendall(b"hello\n")
        if do == "hangup":
            kit.reset(new)
        if do == "send":
            new.sendall(b"reversal\n")
        if do == "allow":
            allow("reversal")
        if do == "back":
            start("first"), listens("first")
        if kit.CONTROL:
            continue
        if do == "away":
            host.kill("first")
        if do == "drop":
            host.drop_state(), print("table lost at", round(time.monotonic() % 1000, 1), end="; ")
        if do == "nodaemon":
            host.kill("daemon")
        if do == "daemon":
            host.start_daemon()
        if do == "second":
            host.kill("second"), start("second"), listens("second")
        if do == "reset":
            assert host.cli("reset", "--service", "gateway", "--state", "held")
        if do == "resize":
            host.configure("max_sessions = 12000\ninput_copy_mib = 16", HOLD)
            assert host.cli("reload")
    "daemon" in host.procs or host.start_daemon()
    allow("payment")
    "first" in host.procs or start("first")
    def got(): return [g for g in kit.lines(host, "got") if g[0] != "hello"]
    kit.wait(lambda: len(got()) == 2, 15)
    got = got()
    return len(got) == 2 and (got[0][0] == "payment" or got[0][1] == got[1][2] == "True"), f"(message, may_overtake, overtaken): {kit.lines(host, 'got')}"


kit.run(case)

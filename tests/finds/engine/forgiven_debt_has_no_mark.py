#!/usr/bin/python3
"""A payment is stored and acknowledged, and its step is rolled back. The terminal dials again and reverses. There is no order_limit.
HOW=hold: the payment's process is down for longer than the hold time (10 s), and another process has the reversal.
HOW=reset: that process is down, and the operator resets its sessions. HOW=reboot: the host reboots before the redial.
The reversal must wait, or be marked. CONTROL=1: the process is back after 3 s.
"""
import os
import time
import kit
import rig
APP = """
import os, sys
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
for step in steps:
    if step.body == b"payment" and not os.path.exists(sys.argv[3]):
        step.roll_back()
        continue
    if step.body: print("got", step.body.decode(), getattr(step, "may_overtake", None), getattr(step, "overtaken", None), flush=True)
    step.commit()
"""
HOW = "short" if kit.CONTROL else os.environ.get("HOW", "hold")


def case(host):
    def start(name):
        host.start("app", "/usr/bin/python3", "-c", APP, rig.LISTEN, host.store + name, f"{host.tmp}/up")
        host.procs[name] = host.procs.pop("app")

    host.configure(service="hold_seconds = 10")
    host.start_daemon()
    start("first")
    host.listening()
    old = rig.connect()
    old.sendall(b"payment\n")
    rig.until(lambda: rig.unacknowledged(old) == 0, "the ACK")
    if HOW == "reboot":
        host.reboot()
        start("first")
        host.listening()
    else:
        start("second")
        rig.until(lambda: rig.sh("ip netns exec gw ss -Hltnp").count(f"pid={host.procs['second'].pid},"), "the second listener")
        host.kill("first")
        time.sleep(1)
    new, began = rig.connect(), time.monotonic()
    new.sendall(b"reversal\n")
    if HOW == "reset":
        time.sleep(1)
        assert host.cli("reset", "--service", "gateway", "--state", "held")
    kit.wait(lambda: kit.lines(host, "got"), 30 if HOW == "hold" else 3)
    took = time.monotonic() - began
    open(f"{host.tmp}/up", "w").close()
    if HOW != "reboot":
        start("first")
    rig.until(lambda: len(kit.lines(host, "got")) == 2, "both")
    got = kit.lines(host, "got")
    return got[0][0] == "payment" or got[0][1] == "True", f"waited {took:.1f} s; (message, may_overtake, overtaken): {got}"


kit.run(case)

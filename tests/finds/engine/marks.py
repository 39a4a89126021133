#!/usr/bin/python3
"""A reversal goes ahead at order_limit, with its mark. The stored payment must have overtaken() when it comes.
HOW=kill|reboot|table|nolimit|daemon.
"""
import os
import time
import kit
import rig
APP = """
import os, sys
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"), order_limit_ms=int(sys.argv[3])))
for step in steps:
    if step.body == b"payment" and not os.path.exists(sys.argv[2] + ".up"):
        step.roll_back()
        continue
    if step.body: print("got", step.body.decode(), step.may_overtake, step.overtaken, flush=True)
    step.commit()
"""
HOW = "kill" if kit.CONTROL else os.environ.get("HOW", "reboot")


def case(host):
    host.start_daemon()
    host.start_python(APP, "500")
    host.listening()
    first = rig.connect()
    first.sendall(b"payment\n")
    rig.until(lambda: rig.unacknowledged(first) == 0, "the payment's ACK")
    time.sleep(0.5)
    second = rig.connect()
    second.sendall(b"reversal\n")
    rig.until(lambda: kit.lines(host, "got"), "the reversal")
    time.sleep(1)
    host.kill("app")
    if HOW == "reboot":
        host.reboot()
    if HOW == "table":
        host.drop_state()
    if HOW == "daemon":
        host.kill("daemon")
        host.start_daemon()
    open(host.store + ".up", "w").close()
    host.start_python(APP, "0" if HOW == "nolimit" else "500")
    rig.until(lambda: len(kit.lines(host, "got")) > 1, "the payment")
    got = kit.lines(host, "got")
    return got[1][2] == "True", f"(message, may_overtake, overtaken): {got}"


kit.run(case)

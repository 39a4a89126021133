#!/usr/bin/python3
"""In an outage of the database, a payment's step is rolled back. Its reversal goes ahead at order_limit, is stored, and is rolled back too.
After the events in HOW (of reset, close, kill, table, reboot, wait), the reversal succeeds first. It must still have may_overtake().
CONTROL=1 has no such event.
"""
import os
import time
import kit
import rig
APP = """
import os, sys
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"), order_limit_ms=500))
for step in steps:
    word = step.body.decode()
    if word and not os.path.exists(f"{sys.argv[2]}.{word}"):
        print("tried", word, step.may_overtake, step.overtaken, flush=True)
        step.roll_back()
        continue
    if word: print("got", word, step.may_overtake, step.overtaken, flush=True)
    step.commit()
"""
HOW = [] if kit.CONTROL else os.environ.get("HOW", "reboot").split(",")


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks = []
    for line in b"payment\n", b"reversal\n":
        socks.append(rig.connect())
        socks[-1].sendall(line)
        rig.until(lambda: rig.unacknowledged(socks[-1]) == 0, "the ACK")
        time.sleep(0.5)
    assert ["reversal", "True", "False"] in kit.lines(host, "tried")
    for event in HOW:
        if event == "reset":
            for each in socks:
                kit.reset(each)
        elif event == "close":
            for each in socks:
                each.close()
        elif event == "wait":
            time.sleep(float(os.environ.get("WAIT", 30)))
        elif event == "drop":
            host.drop_state()
        else:
            host.kill("app")
            if event == "reboot":
                host.reboot()
            if event == "table":
                host.drop_state()
            host.start_python(APP)
            host.listening()
        time.sleep(1.5)
    for count, word in enumerate(("reversal", "payment")):
        open(f"{host.store}.{word}", "w").close()
        rig.until(lambda: len(kit.lines(host, "got")) > count, word, 15)
    got = kit.lines(host, "got")
    return got[0][1] == "True", f"(message, may_overtake, overtaken): {got}"


kit.run(case)

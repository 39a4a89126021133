"""Programs on handlers can be drained. The operator runs `holdfast drain` as soon as the restarted
reference gateway has answered a terminal, ten times. It must never be refused.

CONTROL=1 waits for 2 s first.
"""
import time
from rig import CONTROL, NEW, Broken, run, until


def case(lab):
    lab.daemon()
    refusals = []
    for number in range(10):
        lab.gateway()
        terminal = lab.terminals(1)[0]
        time.sleep(2 if CONTROL else 0)
        command = lab.start(f"drain{number}", f"{NEW.bin}/holdfast", "drain", "--rate", "200")
        terminal.sock.close()
        until(lambda: command.poll() is not None, 10)
        if command.poll():
            refusals.append(lab.log(f"drain{number}").strip())
        lab.cli("drain", "--cancel")
        lab.stop()
        time.sleep(0.5)
    if refusals:
        raise Broken(f"{len(refusals)} of 10 drains were refused: {refusals[0]}")
    return "no drain was refused"


run(case)

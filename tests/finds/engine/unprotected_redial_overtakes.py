"""With `drain = true`, a redial's reversal overtakes a protected payment, and neither is marked.

A terminal with a protected session pays, and the payment is acknowledged while its step waits 3 s
for a database. The terminal gives up, dials again and sends a reversal. The operator has set
`drain = true` since the first connection opened. With CONTROL=1 that setting is left alone.
With BOTH=1 the setting is there from the start, so that neither connection is protected.
"""
import os
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import os, sys, threading, time
from holdfast import Framing, ServerOptions, StepKind, Steps
framing = Framing.delimiter(b"\\n")
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing))
def work():
    for step in steps:
        if step.kind != StepKind.MESSAGE:
            step.commit()
            continue
        if step.body.startswith(b"pay"):
            time.sleep(3)
        is_marked = getattr(step, "may_overtake", False) or getattr(step, "overtaken", False)
        line = b"did %s %d\\n" % (step.body, is_marked)
        if step.reply(b"ok\\n"):
            os.write(1, line)
for _ in range(12):
    threading.Thread(target=work).start()
"""
COUNT = 5


def case(host):
    def drain():
        host.configure(service="drain = true")
        if not kit.CONTROL and not host.cli("reload"):
            raise rig.Unstaged("the reload failed")

    def dial(number):
        return rig.socket.create_connection(rig.ADDRESS, 10, (f"198.18.0.{10 + number}", 0))

    for number in range(COUNT):
        rig.sh(f"ip addr add 198.18.0.{10 + number}/24 dev wire")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    if os.environ.get("BOTH"):
        drain()
    terminals = [dial(number) for number in range(COUNT)]
    time.sleep(0.5)
    drain()
    for number, each in enumerate(terminals):
        each.sendall(b"pay %d\n" % number)
    rig.until(lambda: not any(map(rig.unacknowledged, terminals)), "the ACKs", 2)
    time.sleep(1)
    for number, each in enumerate(terminals):
        each.close()
        terminals[number] = dial(number)
        terminals[number].sendall(b"reverse %d\n" % number)
    rig.until(lambda: len(kit.lines(host, "did")) == 2 * COUNT, "all steps")
    done = kit.lines(host, "did")
    place = {(what, int(number)): at for at, (what, number, _) in enumerate(done)}
    ahead = sum(place["reverse", number] < place["pay", number] for number in range(COUNT))
    marked = sum(mark == "1" for _, _, mark in done)
    return ahead == 0 or marked == 2 * COUNT, (
        f"{ahead} of {COUNT} reversals went ahead of their acknowledged payments, "
        f"and {marked} steps were marked"
    )


kit.run(case)

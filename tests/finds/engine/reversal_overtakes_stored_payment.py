"""A reversal overtakes an acknowledged payment that is still in the store, once its session has
been over for a hold time.

The gateway gives each step a thread. A terminal's payment is acknowledged, and its step waits
for a slow service. The terminal gives up with a reset. 75 s later it dials again and sends a
reversal, and 3 s after that the slow service answers. There is no fault, and the hold time is
the default. With CONTROL=1 the terminal dials again after 20 s.
"""
import os
import time
import kit
import rig

APP = """
import os, sys, threading, time
from holdfast import Framing, ServerOptions, StepKind, Steps
def handle(step):
    if step.kind != StepKind.MESSAGE:
        return step.commit()
    if step.body == b"pay":
        while os.path.exists(os.environ["SLOW"]):
            time.sleep(0.02)
        step.put(b"payment", b"")
        result = "charged"
    else:
        result = "unknown" if step.take(b"payment") is None else "refunded"
    if step.reply(result.encode() + b"\\n"):
        print("booked", result)
for step in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"))):
    threading.Thread(target=handle, args=[step]).start()
"""


def case(host):
    open(slow := f"{host.tmp}/slow", "w").close()
    host.start_daemon()
    host.start_python(APP, SLOW=slow)
    host.listening()
    first = rig.connect()
    first.sendall(b"pay\n")
    rig.until(lambda: rig.unacknowledged(first) == 0, "the acknowledgment")
    kit.reset(first)
    time.sleep(20 if kit.CONTROL else 75)
    second = rig.connect()
    second.sendall(b"reverse\n")
    time.sleep(3)
    os.remove(slow)
    rig.until(lambda: len(kit.lines(host, "booked")) == 2, "both steps")
    booked = [what for what, in kit.lines(host, "booked")]
    return (
        booked == ["charged", "refunded"],
        f"the two steps were committed as: {', '.join(booked)}",
    )


kit.run(case)

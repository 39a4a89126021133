"""Steps that print all that they are given. Usage: ledger_steps.py ADDR:PORT DIR [stall] [plain].

"put KEY" makes a row that is due at once. Each message is answered with its step's number. With
`stall`, due steps and those of "slow" are never committed. "mark" is answered with the
store's high-water mark, which may be given back as one more argument.
"""
import os
import re
import signal
import sys

from holdfast import Framing, ServerOptions, StepKind, Steps

marks = [(int(store), int(position))
         for store, position in re.findall(r"mark=(\d+):(\d+)", " ".join(sys.argv))]
# This program also runs on earlier releases, which lack that option and may_repeat.
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                            framing=Framing.delimiter(b"\n"), plain="plain" in sys.argv,
                            **({"high_water": marks} if marks else {})))
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
os.write(1, b"READY\n")
stalled = []
for step in steps:
    slow = step.kind == StepKind.DUE or (step.kind == StepKind.MESSAGE and step.body == b"slow")
    if slow and "stall" in sys.argv:
        stalled.append(step)
        continue
    with step:
        if getattr(step, "may_repeat", False):
            os.write(1, f"may repeat: {step.kind.name.lower()}\n".encode())
        if step.kind == StepKind.MESSAGE:
            command, _, key = step.body.partition(b" ")
            if command == b"put":
                step.put(key, b"", 0)
            answer = b"mark=%d:%d" % steps.high_water() if command == b"mark" else b""
            step.send_body(step.connection, answer or b"%d" % step.number)
            os.write(1, b"MESSAGE %b\n" % step.body)  # One write, which the log cannot split.
        else:
            os.write(1, f"{step.kind.name} {'stale' if step.stale else 'current'}\n".encode())

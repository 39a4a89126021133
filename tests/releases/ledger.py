"""A program on steps that both releases run. Usage: ledger.py ADDR:PORT DIR [KEY].

Each line is answered with its sequence number, the last line and the rows, and is then kept as a
row. While DIR.paused exists, no line is committed. The line "later" also sets a row that falls due.
"""
import os
import sys

from holdfast import Framing, ServerOptions, StepKind, Steps

listen, directory, *key = sys.argv[1:]
steps = Steps(ServerOptions(listen=listen, directory=directory, store_key=key[0] if key else None,
                            framing=Framing.delimiter(b"\n")))
print("ready", flush=True)
for step in steps:
    with step:
        if step.kind in (StepKind.MESSAGE, StepKind.DUE) and os.path.exists(directory + ".paused"):
            step.roll_back()
        elif step.kind == StepKind.DUE:
            step.send_body(int(step.data), b"due stale=%d" % step.stale)
        elif step.kind == StepKind.MESSAGE:
            rows = b",".join(step.rows(b"line ").values())
            step.put(b"line %d" % step.sequence, step.body)
            if step.body == b"later":
                step.put(b"timer", b"%d" % step.connection, 2)
            step.reply(b"%d %s [%s]\n" % (step.sequence, step.state, rows), step.body)

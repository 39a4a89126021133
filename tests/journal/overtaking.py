"""A program on steps that both releases run. Usage: overtaking.py ADDR:PORT DIR IF_TAKEN.

Each line is answered with its sequence number and itself. With REFUSE, a line that begins with
"slow" is never committed, so later ones overtake it. "fill" puts 5,000 rows, and "count"
counts them.
"""
import sys

from holdfast import Framing, IfTaken, ServerOptions, StepKind, Steps

listen, directory, how = sys.argv[1:]
steps = Steps(ServerOptions(listen=listen, directory=directory, if_taken=IfTaken[how],
                            framing=Framing.delimiter(b"\n")), per_connection=4)
print("ready", flush=True)
kept = []
while step := steps.next():
    if step.kind == StepKind.MESSAGE and step.body.startswith(b"slow") and how == "REFUSE":
        kept.append(step)
        continue
    with step:
        if step.kind == StepKind.CLOSED:
            lost = [each for each in step.unacknowledged if b"slow" in each]
            print("closed with", lost, flush=True)
        elif step.kind == StepKind.MESSAGE:
            print("handled", step.body.decode(), flush=True)
            for number in range(5000 if step.body == b"fill" else 0):
                step.put(b"row %d" % number, b"")
            answer = b"%d" % len(step.rows(b"row ")) if step.body == b"count" else step.body
            step.reply(b"%d %s\n" % (step.sequence, answer))

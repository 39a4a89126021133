"""Steps that tell each upstream its index. Usage: upstream_steps.py OPTIONS, as JSON.

A terminal's line goes to every upstream with its index. An upstream's line is answered with the
index in its step, and its closed step is rolled back until there is a connection to it again.
"""
import json
import sys

from holdfast import Framing, IfTaken, ServerOptions, StepKind, Steps

options = json.loads(sys.argv[1])
options["if_taken"] = IfTaken[options.get("if_taken", "REFUSE")]
steps = Steps(ServerOptions(**options, framing=Framing.delimiter(b"\n")))
print("opened", file=sys.stderr)
for step in steps:
    with step:
        if step.kind == StepKind.MESSAGE and step.upstream is None:
            for index in range(len(options["upstreams"])):
                step.send_body(steps.upstream(index), b"%s %d" % (step.body, index))
        elif step.kind in (StepKind.MESSAGE, StepKind.OPENED) and step.upstream is not None:
            step.send_body(step.connection, b"you are %d" % step.upstream)
        elif step.kind == StepKind.CLOSED and step.upstream is not None:
            if not step.send_body(steps.upstream(step.upstream), b"again %d" % step.upstream):
                step.roll_back()

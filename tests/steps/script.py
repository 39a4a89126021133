"""script.cpp in Python."""
import os
import sys
import threading
import time

from holdfast import Framing, ServerOptions, StepKind, Steps


def upstream_of(step):
    return -1 if step.upstream is None else step.upstream


def await_file(path):
    print("awaiting", path, file=sys.stderr)
    while not os.path.exists(path):
        time.sleep(0.002)


def run(step, name, first=b"", second=b"", delay=b"-1"):
    def connection():
        return {b"me": step.connection, b"up": steps.upstream()}.get(first) or int(first)

    def begin():
        with steps.begin(int(second or 0)) as begun:
            begun.send(step.connection, (begun.state if second else first) + b"\n")
            if second:
                begun.set_state(first)

    questions = {
        b"about": lambda: b"%d %d %d %d %d" % (step.sequence, step.deliveries, upstream_of(step),
                                               len(step.data), len(step.body)),
        b"id": lambda: b"%d" % step.connection,
        b"number": lambda: b"%d" % step.number,
        b"age": lambda: b"%d" % (step.age * 1000),
        b"peer": lambda: steps.peer(step.connection).encode(),
        b"connections": lambda: b"%d" % len(steps.connections()),
        b"state": lambda: step.state,
        b"echo": lambda: first,
        b"get": lambda: step.get(first) or b"none",
        b"take": lambda: step.take(first) or b"none",
        b"send": lambda: b"%d" % step.send_body(connection(), second),
        b"rows": lambda: b"".join(b"%s=%s," % row for row in step.rows(first).items()),
    }
    if name in questions:
        return questions[name]()
    {
        b"setstate": lambda: step.set_state(first),
        b"put": lambda: step.put(first, second, None if int(delay) < 0 else int(delay) / 1000),
        b"end": lambda: step.end_output(connection()),
        b"close": lambda: step.close(connection()),
        b"abort": lambda: step.abort(connection()),
        b"begin": begin,
        b"await": lambda: await_file(first.decode()),
        b"rollback": lambda: step.deliveries <= int(first) and step.roll_back(),
        b"reply": lambda: step.reply(first + b"\n", second),
    }[name]()
    return b"ok"


def handle(step):
    if step.kind == StepKind.OPENED:
        step.send_body(step.connection, b"hello %d" % upstream_of(step))
    elif step.kind == StepKind.DUE:
        step.send_body(int(step.data), b"due %s %d" % (step.key, step.stale))
    elif step.kind == StepKind.CLOSED:
        lost = b"".join(b"|%d:%c" % (len(each), each[0]) for each in step.unacknowledged)
        step.put(b"closed-%d" % step.connection, b"%d|%s" % (step.reason.status, step.state) + lost)
    else:
        results = [run(step, *each.split()) for each in step.body.split(b";") if step.handle]
        if step.handle:
            step.send_body(step.connection, b";".join(results))


def work():
    for step in steps:
        with step:
            handle(step)


steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                            framing=Framing.delimiter(b"\n", limit=1000)))
print("ready", file=sys.stderr)
for _ in range(3):
    threading.Thread(target=work).start()
work()

"""After a kill in a stall of the disk, a time-out of 5 s runs 1 s after its request has left.

A switch on steps forwards five payments to an issuer that answers in 2 s. The disk stalls for 6 s
in the sync of that batch. The switch is killed just before the stall's end, and restarted at once.
With CONTROL=1 it is not killed. With CONTROL=2 it is killed just after the stall's end.
"""
import os
import socket
import sys
import threading
import time

sys.path.append("tests/finds/engine")
import kit
import rig
from disk import Disk

APP = """
import sys
from holdfast import Framing, ServerOptions, StepKind, Steps
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                            framing=Framing.delimiter(b"\\n")))
for step in steps:
    if step.kind == StepKind.MESSAGE and step.upstream is None:
        step.send(steps.upstream(), step.data)
        step.put(step.body, b"%d" % step.connection, 5)
    elif step.kind == StepKind.MESSAGE and (terminal := step.take(step.body)):
        step.send(int(terminal), b"approved\\n")
    elif step.kind == StepKind.DUE:
        is_marked = getattr(step, "may_overtake", False)
        step.send(int(step.data), b"marked\\n" if is_marked else b"declined\\n")
    step.commit()
"""


def case(host):
    def start():
        host.start_python(APP, "%s:%d" % kit.ISSUER, **disk.env)

    def answer():
        while not (request := kit.line_from(link, 60)).startswith("("):
            asked.append(time.monotonic())
            threading.Timer(2, link.sendall, [request.encode() + b"\n"]).start()

    disk, asked = Disk(host), []
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    start()
    host.listening()
    link = issuer.accept()[0]
    kit.spawn(answer)
    terminal = rig.connect()
    terminal.sendall(b"pay-0\n")
    if kit.line_from(terminal, 10) != "approved":
        raise rig.Unstaged("the first payment failed")
    time.sleep(10)  # The store's erasure is over, so the next sync is that of the payments.
    disk.set(hold_from=1)
    terminal.sendall(b"".join(b"pay-%d\n" % number for number in range(1, 6)))
    time.sleep(6)
    if len(asked) != 1:
        raise rig.Unstaged("a request left during the stall")
    if not kit.CONTROL:
        host.kill("app")
    disk.set(hold_from=0)
    if os.environ.get("CONTROL") == "2":
        time.sleep(0.3)
        host.kill("app")
    if "app" not in host.procs:
        start()
    verdicts = [kit.line_from(terminal, 20) for _ in range(5)]
    return set(verdicts) <= {"approved", "marked"}, (
        f"{rig.tally(verdicts)}, {time.monotonic() - asked[1]:.1f} s after the issuer got the "
        "requests; it answers in 2 s, and the time-out is 5 s"
    )


kit.run(case)

"""TC1. After a restart, terminals read an early reply, acknowledge it, and hang up with a RST.

A closed step lists a message only if its ACK was lost or came just before a crash (steps.md), and a
switch reverses what is listed. APP=handler asks on_close instead. With END=abort the application
resets each terminal that says it has its reply. With CONTROL=1 they pay after the splices.
"""
import os
import selectors
import socket
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import CONTROL, PRELUDE, greet, reset, rig, run, said, wait

STEPS = r"""
for step in Steps(options()):
    if step.kind == StepKind.MESSAGE and step.body == b"thanks": step.abort(step.connection)
    elif step.kind == StepKind.MESSAGE: step.send(step.connection, b"ok\n" if step.body == b"hello" else b"approved\n")
    elif step.kind == StepKind.CLOSED: say("CLOSED", int(b"approved\n" in step.unacknowledged))
    step.commit()
"""
HANDLER = r"""
class App(Handler):
    def on_message(self, peer, frame):
        peer.abort() if frame.body == b"thanks" else peer.send(b"ok\n" if frame.body == b"hello" else b"approved\n")
    def on_close(self, peer, reason): say("CLOSED", int(b"approved" in peer.unacknowledged))
sys.exit(serve(options(), App()))
"""
APP = PRELUDE + (HANDLER if os.environ.get("APP") == "handler" else STEPS)
PAYING = 25  # Too few for a paced recovery.


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks = greet([rig.connect() for _ in range(3000)])
    time.sleep(1)
    host.kill("app")
    if CONTROL:
        host.start_python(APP)
        rig.until(lambda: "resumed 3000" in host.log("app"), "the splices")
    waiting = selectors.DefaultSelector()
    for each in socks[-PAYING:]:
        each.sendall(b"pay\n")
        waiting.register(each, selectors.EVENT_READ)
    if not CONTROL:
        host.start_python(APP)
    while waiting.get_map():
        for key, _ in waiting.select(20) or sys.exit("no reply came"):
            each = waiting.unregister(key.fileobj).fileobj
            assert each.recv(100) == b"approved\n"
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)  # The ACK leaves now.
            each.sendall(b"thanks\n") if os.environ.get("END") == "abort" else reset(each)
    wait(lambda: len(said(host, "CLOSED")) >= PAYING, 20)
    closed = said(host, "CLOSED")
    return closed == ["0"] * PAYING, f"{closed.count('1')} of {len(closed)} closes list an approval that its terminal had acknowledged"


run(case)

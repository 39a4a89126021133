"""A session that ended in order is called lost when its close is tried again by the next process.

Ten terminals pay, read their approvals and close in order. The release's on_close throws, so the closes wait. The operator
starts a mended release when the hold time, here 5 s, has passed. It reverses the last payment of a session that did not finish.
With CONTROL=1 it is started at once. BY=daemon|table starts it at once, after a restart of the daemon or a table loss.
With STEPS=1 the closed step is rolled back instead.
"""
import os
import time
import kit
import rig

APP = """
import os, signal, sys
from holdfast import *
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"))
def close(reason):
    print("tried" if os.environ["BAD"] else "closed", "finished" if reason.status == Status.FINISHED else f"reversed: {reason}")
    return not os.environ["BAD"]
class Switch(Handler):
    def on_message(self, peer, frame):
        peer.send(b"approved\\n")
    def on_close(self, peer, reason):
        if not close(reason):
            raise RuntimeError("a bug of this release")
if not os.environ.get("STEPS"):
    sys.exit(serve(options, Switch()))
steps = Steps(options)
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
for step in steps:
    if step.kind == StepKind.MESSAGE:
        step.reply(b"approved\\n")
    elif step.kind == StepKind.CLOSED and not close(step.reason):
        step.roll_back()
    else:
        step.commit()
"""
BY = os.environ.get("BY")


def case(host):
    host.configure(service="" if BY else "hold_seconds = 5")
    host.start_daemon()
    host.start_python(APP, BAD="1")
    host.listening()
    for _ in range(10):
        with rig.connect() as terminal:
            terminal.sendall(b"pay\n")
            if kit.line_from(terminal, 5) != "approved":
                raise rig.Unstaged("no approval")
    rig.until(lambda: len(kit.lines(host, "tried")) >= 10, "the first closes")
    if {each[0] for each in kit.lines(host, "tried")} != {"finished"}:
        raise rig.Unstaged("a session did not finish")
    if BY == "daemon":
        host.kill("daemon")
        host.start_daemon()
    if BY == "table":
        host.drop_state()
    time.sleep(1 if kit.CONTROL or BY else float(os.environ.get("WAIT", 15)))
    host.procs["app"].terminate()
    host.procs["app"].wait(20)
    host.start_python(APP, BAD="")
    rig.until(lambda: len(kit.lines(host, "closed")) == 10, "the mended closes")
    wrong = [" ".join(each) for each in kit.lines(host, "closed") if each != ["finished"]]
    return not wrong, f"{len(wrong)} of 10 sessions that had finished were given another reason: {set(wrong)}"


kit.run(case)

"""A request that comes after a table loss under a frozen gateway has an age of almost zero.

The program refuses payments that are over 5 s old. It is stopped, the table is lost, and ten idle
terminals pay. It goes on 7 s later. With CONTROL=1 the table is kept, with CONTROL=2 the table is
lost after the payments, and with CONTROL=3 the program is killed in place of being stopped.
"""
import os
import signal
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import sys, time
from holdfast import Framing, ServerOptions, StepKind, Steps
framing = Framing.delimiter(b"\\n")
for step in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing)):
    if step.kind == StepKind.MESSAGE:
        print("age", step.age, time.monotonic() - float(step.body))
        step.send(step.connection, b"refused\\n" if step.age > 5 else b"paid\\n")
    step.commit()
"""
CONTROL = os.environ.get("CONTROL")
COUNT = 10


def case(host):
    def pay():
        for each in terminals:
            each.sendall(b"%f\n" % time.monotonic())

    host.start_daemon()
    host.start_python(APP)
    host.listening()
    terminals = [rig.connect() for _ in range(COUNT)]
    pay()
    if {kit.line_from(each, 5) for each in terminals} != {"paid"}:
        raise rig.Unstaged("the first payments failed")
    time.sleep(1)
    host.kill("app") if CONTROL == "3" else host.signal("app", signal.SIGSTOP)
    if CONTROL not in ("1", "2"):
        host.drop_state()
    pay()
    if CONTROL == "2":
        host.drop_state()
    time.sleep(7)
    host.start_python(APP) if CONTROL == "3" else host.signal("app", signal.SIGCONT)
    fates = [kit.line_from(each, 30) for each in terminals]
    if not set(fates) <= {"paid", "refused"}:
        raise rig.Unstaged(rig.tally(fates))
    age, truly = min(tuple(map(float, each)) for each in kit.lines(host, "age")[COUNT:])
    return "paid" not in fates, (
        f"{rig.tally(fates)}; the lowest age was {age:.1f} s, {truly:.1f} s after it was sent"
    )


kit.run(case)

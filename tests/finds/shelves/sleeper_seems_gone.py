"""TC7. The table is lost while a replacement has idle sessions asleep, and the program pushes to them.

Their terminals are connected all along, so send() must take each push, which must arrive. To widen
the moment, the splices are slowed down, and the daemon is away for a second. CONTROL=1 keeps the table.
"""
import os
import signal
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import CONTROL, PRELUDE, flag, line, lines, rig, run, said

APP = (
    PRELUDE
    + r"""
steps = Steps(options())
def push():
    while not flag("push"): time.sleep(0.01)
    with steps.begin() as step: say("TAKEN", sum(step.send(int(each), b"pushed\n") for each in flags), "and", len(steps.connections()), "are listed")
flags and threading.Thread(target=push).start()
for step in steps:
    step.reply(b"%d\n" % step.connection) if step.kind == StepKind.MESSAGE else step.commit()
"""
)


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks = [rig.connect() for _ in range(1200)]
    [each.sendall(b"id\n") for each in socks]
    ids = lines(socks, 30)
    time.sleep(3)
    host.kill("app")
    host.start_python(APP, *ids[-100:], LD_PRELOAD=f"{host.bin}/../lib/libaudit-slow-splices.so")
    socks[0].sendall(b"id\n")
    line(socks[0])
    host.signal("app", signal.SIGSTOP)
    CONTROL or host.drop_state()
    host.kill("daemon")
    flag(host, "push")
    host.signal("app", signal.SIGCONT)
    time.sleep(1)
    host.start_daemon()
    pushes = lines(socks[-100:], 12)
    [each.sendall(b"id\n") for each in socks[-100:]]
    alive = sum(map(str.__eq__, lines(socks[-100:], 20), ids[-100:]))
    return set(pushes) == {"pushed"}, f"of 100 pushes, send() took {said(host, 'TAKEN')[0]}; {pushes.count('pushed')} came, and {alive} of those sessions go on"


run(case)

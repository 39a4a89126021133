"""KB8. A terminal sends ten payments, which are acknowledged while the first one's step is slow.
Meanwhile a due row, its session's expiry, closes the connection.

Acknowledged input is offered, or is in the closed step, or is kept as a row (server.md, rule 2).
steps.md excepts close() and abort(). HOW=abort uses the latter. With CONTROL=1 the operator
resets the session instead.
"""
import os
import time
from kit import CONTROL, PRELUDE, flag, greet, line, rig, run, said

APP = (
    PRELUDE
    + r"""
steps = Steps(options())
def work():
    for step in steps:
        with step:
            if step.kind == StepKind.DUE:
                if flags: getattr(step, flags[0])(int(step.data))
                say("EXPIRED")
            elif step.kind == StepKind.CLOSED: say("SHOWN", repr(step.data), repr(step.unacknowledged))
            elif step.kind == StepKind.MESSAGE and step.body == b"hello":
                step.put(b"expiry", b"%d" % step.connection, 2)
                say("SHOWN", step.rows())
                step.send(step.connection, b"ok\n")
            elif step.kind == StepKind.MESSAGE:
                while flag("slow"): time.sleep(0.05)
                say("SHOWN", step.body)
in_threads(2, work)
"""
)


def case(host):
    host.start_daemon()
    host.start_python(APP, *[os.environ.get("HOW", "close")] * (not CONTROL))
    host.listening()
    flag(host, "slow")
    (sock,) = greet([rig.connect()])
    sock.sendall(b"".join(b"pay %d\n" % number for number in range(10)))
    rig.until(lambda: not rig.unacknowledged(sock), "the ACK")
    if said(host, "EXPIRED"):
        raise rig.Unstaged("the ACK came after the close")
    rig.until(lambda: said(host, "EXPIRED"), "the expiry")
    if CONTROL:
        host.cli("reset", "--service", "gateway")
    time.sleep(0.5)
    flag(host, "slow", False)
    line(sock, 5)
    sock.close()
    time.sleep(3)
    greet([rig.connect()])
    shown = " ".join(said(host, "SHOWN"))
    lost = sum(f"pay {number}" not in shown for number in range(10))
    return (
        not lost,
        f"{lost} of 10 acknowledged payments became no step, and are in no closed step and no row",
    )


run(case)

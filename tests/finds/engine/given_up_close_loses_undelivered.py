"""When a closed step is given up, the approvals that its peer never got vanish, although the log
says that they are kept.

The manual says that a committed message is either acknowledged or listed by the closed step, and
that the messages of an event which never succeeds are kept as rows. A terminal's link fails
before its approval arrives, and it resets. The bad release crashes when it reverses that
approval. An operator restarts it whenever the step has been set aside, which stands for the 15
minutes that the pauses would take. After the sixth crash comes the rollback. With CONTROL=1 it
comes after the fifth.

With FAULT=database the release is sound. The reversal raises an exception for 20 s, which ends
the program each time, and a health check connects once a second. Its control has no health
check.
"""
import contextlib
import os
import signal
import time
import kit
import rig

APP = """
import os, resource, signal, sys
from holdfast import Framing, ServerOptions, StepKind, Steps
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"))) as steps:
    signal.signal(signal.SIGTERM, lambda *_: steps.stop())
    for step in steps:
        if step.kind == StepKind.MESSAGE and step.body == b"rows":
            step.send_body(step.connection, repr(step.rows()).encode())
        elif step.kind == StepKind.MESSAGE and step.send_body(step.connection, b"approved"):
            print("sent approval")
        elif step.kind == StepKind.CLOSED and step.unacknowledged:
            if sys.argv[3] == "bad":
                os.abort()
            if sys.argv[3] == "no database":
                raise ConnectionRefusedError("the database is down")
            print("reversed approval")
        step.commit()
"""
OUTAGE = os.environ.get("FAULT") == "database"


def case(host):
    host.start_daemon()
    host.start_python(APP, "no database" if OUTAGE else "bad")
    host.listening()
    sock, idle = rig.connect(), rig.connect()  # noqa: F841
    time.sleep(0.3)
    rig.lose("ip saddr 198.18.0.1 tcp flags & psh == psh")
    sock.sendall(b"pay\n")
    rig.until(lambda: kit.lines(host, "sent") and not rig.unacknowledged(sock), "the approval")
    kit.reset(sock)
    for tick in range(200 if OUTAGE else 0):
        time.sleep(0.1)
        if host.procs["app"].poll() is not None:
            host.start_python(APP, "no database")
        if tick % 10 == 9 and not kit.CONTROL:
            with contextlib.suppress(ConnectionRefusedError):
                rig.connect().close()
    if OUTAGE:
        host.kill("app")
    for crash in range(0 if OUTAGE else 5 if kit.CONTROL else 6):
        if crash > 0:
            host.start_python(APP, "bad")
        if not kit.wait(lambda: host.procs["app"].poll(), 3):
            host.signal("app", signal.SIGTERM)
            host.procs["app"].wait(20)
            host.start_python(APP, "bad")
            kit.wait(lambda: host.procs["app"].poll(), 10)
        host.kill("app")
    rig.lose()
    host.start_python(APP, "good")
    host.listening()
    rig.connect().close()
    is_reversed = kit.wait(lambda: kit.lines(host, "reversed"), 5)
    sock = rig.connect()
    sock.sendall(b"rows\n")
    rows = kit.line_from(sock, 10)
    if not rows.startswith("{"):
        raise rig.Unstaged(f"no rows: {rows}")
    return bool(is_reversed) or "approved" in rows, (
        f"approvals reversed after the rollback: {len(is_reversed)} of 1; rows: {rows}; "
        f"log lines that say they are kept: {host.log('app').count('are kept under')}"
    )


kit.run(case)

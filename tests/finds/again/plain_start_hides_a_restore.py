"""V20. A backup has a payment's time-out. The gateway then runs with `plain` while the daemon is
down, and the answer takes that row.

The backup is put back, and daemon and gateway are started. A store is current, or it is refused
(server.md, rule 5), so the answered payment must not be reversed unmarked. It is enough that
the plain start is refused, and so answers nothing. With CONTROL=1 the
daemon runs during the plain start.
"""
import time
from kit import CONTROL, PRELUDE, line, rig, run, said, stop, wait

APP = (
    PRELUDE
    + r"""
steps = Steps(options(plain="plain" in flags))
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
for step in steps:
    with step:
        if step.kind == StepKind.MESSAGE:
            step.put(b"time-out", b"", 12) if step.body == b"pay" else say("TAKEN", step.take(b"time-out") is not None)
            step.send(step.connection, b"ok\n")
        elif step.kind == StepKind.DUE: say("MARKED" if step.stale or step.may_repeat else "REVERSED")
"""
)


def case(host):
    def serve(request, *flags):
        host.start_python(APP, *flags)
        host.listening()
        with rig.connect() as sock:
            sock.sendall(request)
            if line(sock) != "ok":
                raise rig.Unstaged("no answer")
        time.sleep(1)
        stop(host)

    host.start_daemon()
    serve(b"pay\n")
    rig.sh(f"cp -a {host.store} {host.store}.old")
    CONTROL or stop(host, "daemon")
    if not CONTROL:
        host.start_python(APP, "plain")
        wait(lambda: host.procs["app"].poll(), 10)
        if host.procs["app"].poll() and "no daemon answers" in host.log("app"):
            return True, "the plain start was refused"
        stop(host)
    serve(b"answer\n", "plain")
    if said(host, "TAKEN") != ["True"]:
        raise rig.Unstaged("the answer was late")
    host.restore(host.store)
    CONTROL or host.start_daemon()
    host.start_python(APP)
    wait(lambda: host.procs["app"].poll() or said(host, "MARKED") or said(host, "REVERSED"), 20)
    return (
        not said(host, "REVERSED"),
        f"the backup was {'refused' if host.procs['app'].poll() else 'admitted'}, and the answered payment was reversed {len(said(host, 'REVERSED'))} times with no mark",
    )


run(case)

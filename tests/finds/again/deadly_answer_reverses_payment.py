"""KB1. A bad release of a switch crashes on the issuer's approvals, which come at once. It is
rolled back 6 s later, well before the time-out of 15 s.

A time-out never overtakes an answer that came in time, and a rollback saves what a bad release
has failed (server.md, rules 3 and 4). So all five payments must be approved, and none reversed.
With CONTROL=1 the release crashes on the terminals' requests instead.
"""
import time
from kit import CONTROL, Issuer, PRELUDE, UPSTREAMS, Unit, addresses, dial, greet, lines, rig, run

APP = (
    PRELUDE
    + r"""
steps = Steps(options(upstreams=["198.18.0.2:7100"]))
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
for step in steps:
    with step:
        if step.kind == StepKind.DUE:
            step.send(steps.upstream(), b"reverse %s\n" % step.key)
            step.send(int(step.data), b"declined\n")
        elif step.kind == StepKind.MESSAGE:
            word, _, number = step.body.partition(b" ")
            if word.decode() in flags: os.abort()
            if word == b"pay":
                step.put(number, b"%d" % step.connection, 15)
                step.send(steps.upstream(), b"debit %s\n" % number)
            elif word == b"debited":
                if terminal := step.take(number): step.send(int(terminal), b"approved\n")
            else: step.send(step.connection, b"ok\n")
"""
)


def case(host):
    issuer = Issuer(
        lambda text: text.replace("debit", "debited") + "\n" if text.startswith("debit") else ""
    )
    host.configure(service=UPSTREAMS)
    host.start_daemon()
    unit = Unit(host, lambda: host.start_python(APP, "pay" if CONTROL else "debited"))
    rig.until(lambda: issuer.links, "the issuer's link")
    host.listening()
    socks = greet([dial(each) for each in addresses(5)])
    for number, each in enumerate(socks):
        each.sendall(b"pay %d\n" % number)
    time.sleep(6)
    unit.stop()
    host.start_python(APP)
    got = lines(socks, 25)
    time.sleep(1)
    count = sum(each.startswith("reverse") for each in issuer.got)
    return (
        set(got) == {"approved"} and not count,
        f"after {unit.deaths} crashes and a rollback: {rig.tally(got)}; {count} of 5 payments that were answered in time were reversed",
    )


run(case)

"""KB17. The step for one message of an upstream is always rolled back, as when the database
refuses its row. Another upstream is silent.

The service limits a time-out's wait for earlier input to 5 s, so ten payments to the silent
one must each have their time-out of 1 s within 45 s. With CONTROL=1 that message comes from a
terminal.
"""
import socket
import time
from kit import CONTROL, ISSUER, Issuer, PRELUDE, addresses, dial, greet, lines, rig, run

APP = (
    PRELUDE
    + r"""
steps = Steps(options(upstreams=["198.18.0.2:7100", "198.18.0.2:7101"], order_limit_ms=5000))
for step in steps:
    if step.kind == StepKind.MESSAGE and step.body == b"odd":
        step.roll_back()
        continue
    with step:
        if step.kind == StepKind.DUE: step.send(int(step.key), b"timed out\n")
        elif step.kind == StepKind.MESSAGE and step.body == b"pay":
            step.put(b"%d" % step.connection, b"", 1)
            step.send(steps.upstream(1), b"debit\n")
        elif step.kind == StepKind.MESSAGE: step.send(step.connection, b"ok\n")
"""
)


def case(host):
    issuer, silent = Issuer(), socket.create_server((ISSUER[0], 7101))  # noqa: F841
    host.configure(service='upstreams = ["198.18.0.2:7100", "198.18.0.2:7101"]')
    host.start_daemon()
    host.start_python(APP)
    rig.until(lambda: issuer.links, "the issuer's link")
    host.listening()
    odd, *socks = greet([dial(each) for each in addresses(11)])
    (odd if CONTROL else issuer.links[0]).sendall(b"odd\n")
    time.sleep(1)
    began = time.monotonic()
    for each in socks:
        each.sendall(b"pay\n")
    got = lines(socks, 45)
    return set(got) == {"timed out"}, f"after {time.monotonic() - began:.0f} s: {rig.tally(got)}"


run(case)

"""KB5. The issuer dials in to a switch that has four threads, and answers ten payments at once.
The first answer's step waits 10 s for a database.

A time-out never overtakes an answer that came in time (server.md, rule 3), so no payment may be
reversed by its time-out of 2 s. With CONTROL=1 the issuer is an upstream.
"""
import socket
import time
from kit import (
    CONTROL,
    ISSUER,
    PRELUDE,
    UPSTREAMS,
    addresses,
    dial,
    flag,
    greet,
    line,
    lines,
    rig,
    run,
)

APP = (
    PRELUDE
    + r"""
steps = Steps(options(upstreams=["198.18.0.2:7100"] * ("upstream" in flags)))
def work():
    for step in steps:
        with step:
            if step.kind == StepKind.DUE: step.send(int(step.data), b"reversed\n")
            if step.kind != StepKind.MESSAGE: continue
            word, _, number = step.body.partition(b" ")
            if word == b"pay":
                step.put(number, b"%d" % step.connection, 2)
                step.send(int(step.get(b"issuer")), b"debit %s\n" % number)
            elif word == b"debited":
                while flag("slow"): time.sleep(0.05)
                if terminal := step.take(number): step.send(int(terminal), b"approved\n")
            else:
                if word == b"issuer": step.put(b"issuer", b"%d" % step.connection)
                step.send(step.connection, b"ok\n")
in_threads(4, work)
"""
)


def case(host):
    listener = socket.create_server(ISSUER)
    listener.settimeout(20)
    host.configure(service=UPSTREAMS)
    host.start_daemon()
    host.start_python(APP, *["upstream"] * CONTROL)
    host.listening()
    link = listener.accept()[0] if CONTROL else rig.connect()
    link.sendall(b"issuer\n")
    line(link)
    socks = greet([dial(each) for each in addresses(10)])
    flag(host, "slow")
    began = time.monotonic()
    for number, each in enumerate(socks):
        each.sendall(b"pay %d\n" % number)
    link.sendall("".join(line(link).replace("debit", "debited") + "\n" for _ in socks).encode())
    rig.until(lambda: not rig.unacknowledged(link), "the answers' ACK")
    if (took := time.monotonic() - began) > 1.5:
        raise rig.Unstaged("the answers were late")
    time.sleep(10)
    flag(host, "slow", False)
    got = lines(socks, 20)
    return (
        set(got) == {"approved"},
        f"of 10 payments whose answers were acknowledged within {took:.2f} s: {rig.tally(got)}",
    )


run(case)

"""AA3. One terminal's step waits for a slow report, in a program with four threads. Ten other
terminals behind the same NAT address then dial and pay.

A step may block (steps.md), and the others must be answered within 30 s, since the service
limits their wait to 5 s. With CONTROL=1 they have another address.
"""
import time
from kit import CONTROL, PRELUDE, addresses, dial, greet, lines, rig, run

APP = (
    PRELUDE
    + r"""
steps = Steps(options(order_limit_ms=5000))
def work():
    for step in steps:
        if step.kind == StepKind.MESSAGE and step.body == b"report": time.sleep(300)
        step.reply(b"ok\n") if step.kind == StepKind.MESSAGE else step.commit()
in_threads(4, work)
"""
)


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    shop, other = addresses(2)
    (slow,) = greet([dial(shop)])
    slow.sendall(b"report\n")
    time.sleep(1)
    socks, began = [dial(other if CONTROL else shop) for _ in range(10)], time.monotonic()
    for each in socks:
        each.sendall(b"pay\n")
    got = lines(socks, 30)
    return (
        set(got) == {"ok"},
        f"the new terminals, after {time.monotonic() - began:.1f} s: {rig.tally(got)}",
    )


run(case)

"""N110. A terminal dials 2 s before the stored session's hold of 10 s ends, and the gateway is back
just after that end.

The young connection must be served. With CONTROL=1 the gateway is back just before that end.
"""
import time

from case import CONTROL, fate, is_readable, run, served


def case(rig):
    rig.start_daemon(hold_seconds=10)
    gateway = rig.start_gateway(workers=1)
    stored = served(rig)
    gateway.kill()
    time.sleep(8)
    young, dialled = rig.terminal(), time.monotonic()
    young.send()
    if not CONTROL:
        assert is_readable(stored.socket, 20), "the hold did not end"
        time.sleep(2)
    rig.start_gateway(workers=1)
    age = time.monotonic() - dialled
    assert age < 9, "the connection has had a hold time of its own"
    seen = fate(young.receive)
    return seen == "served", f"a connection that was {age:.1f} s old at the return was {seen}"


run(case)

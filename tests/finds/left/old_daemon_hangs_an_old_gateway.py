"""AB2. A gateway of 0.4.0 runs under this daemon. Every hook is removed, and the daemon of 0.4.0 is
started.

The gateway's session must go on. With CONTROL=1 the gateway is of this release.
"""
from case import CONTROL, fate, release, run, served
from harness.hooks import EGRESS, INGRESS, Hook


def case(rig):
    daemon = rig.start_daemon()
    with release(None if CONTROL else "0.4.0"):
        rig.start_gateway(workers=1)
    terminal = served(rig)
    daemon.kill()
    for hook in (Hook(rig, way, device) for way in (INGRESS, EGRESS) for device in ("eth0", "lo")):
        while hook.ids():
            hook.detach_first()
    with release("0.4.0"):
        rig.start_daemon()
    seen = fate(terminal.exchange)
    return seen == "served", f"the terminal was {seen}"


run(case)

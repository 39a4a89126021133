"""SR8. One of 50 terminals is switched off, and the gateway is restarted in order. It serves the
others at once. HoldfastSessionsHeld, which says that there has been no application for 10 s,
must stay quiet. With CONTROL=1 every terminal is on.
"""
import os
import signal
import time
from common import Prometheus, neighbour, switch_off_neighbour, verdict
from rig import Unstaged, exchange, run, tally, warm
from kit import CONTROL


def case(host):
    host.start_daemon(), host.start_gateway(), host.listening()
    off, others = neighbour(), warm(49)  # noqa: F841
    prometheus = Prometheus(host)
    if not CONTROL:
        switch_off_neighbour()
    began = time.monotonic()
    host.signal("app", signal.SIGTERM), host.procs["app"].wait(), host.start_gateway()
    if set(fates := exchange(others, 8)) != {"exact"}:
        raise Unstaged(tally(fates))
    took = time.monotonic() - began
    time.sleep(float(os.environ.get("SECONDS_WATCHED", 25)))
    fired = prometheus.fired()
    return verdict(
        "HoldfastSessionsHeld" not in fired,
        f"the gateway served again after {took:.1f} s, holdfast_recovery_seconds is "
        f"{prometheus.value('holdfast_recovery_seconds'):.0f}, and these alerts fired: {fired}",
    )


run(case)

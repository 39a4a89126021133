"""SR7. One of 50 terminals is switched off, and the gateway's worker is then killed ten times in
30 s. HoldfastRestartingOften must fire.

With CONTROL=1 every terminal is on.
"""
import os
import signal
import time
from common import Prometheus, neighbour, switch_off_neighbour, verdict
from rig import Unstaged, exchange, run, tally, warm
from kit import CONTROL, family


def case(host):
    host.start_daemon(), host.start_gateway(), host.listening()
    off, others = neighbour(), warm(49)  # noqa: F841
    prometheus = Prometheus(host)
    if not CONTROL:
        switch_off_neighbour()
    for _ in range(10):
        for pid in set(family(host)) - {host.procs["app"].pid}:
            os.kill(pid, signal.SIGKILL)
        if set(fates := exchange(others, 20)) != {"exact"}:
            raise Unstaged(tally(fates))
        time.sleep(3)
    time.sleep(5)
    fired = prometheus.fired()
    return verdict(
        "HoldfastRestartingOften" in fired,
        f"{prometheus.value('holdfast_owner_deaths_total'):.0f} deaths, "
        f"{prometheus.value('holdfast_recoveries_total'):.0f} recoveries counted, and these alerts fired: {fired}",
    )


run(case)

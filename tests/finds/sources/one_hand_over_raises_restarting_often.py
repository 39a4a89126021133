"""SR7. A gateway with WORKERS workers (16) hands over to its standby once, as in an upgrade. No
alert may fire.

With CONTROL=1 it has two workers.
"""
import os
import time
from common import Prometheus, verdict
from rig import LISTEN, Unstaged, exchange, run, tally, until, warm
from kit import CONTROL


def case(host):
    workers = 2 if CONTROL else int(os.environ.get("WORKERS", 16))
    host.start_daemon(), host.start_gateway(workers), host.listening()
    until(lambda: "serving with" in host.log("app"), "the workers")
    terminals = warm(200)
    host.start(
        "standby",
        "holdfast-gateway",
        "--standby",
        "--listen",
        LISTEN,
        "--dir",
        host.store,
        "--workers",
        str(workers),
    )
    until(lambda: "standing by" in host.log("standby"), "the standby")
    prometheus = Prometheus(host)
    host.procs["app"].terminate(), host.procs[
        "app"
    ].wait()  # The supervisor alone, as with KillMode=mixed.
    if set(fates := exchange(terminals, 20)) != {"exact"}:
        raise Unstaged(tally(fates))
    time.sleep(10)
    fired = prometheus.fired()
    return verdict(
        "HoldfastRestartingOften" not in fired,
        f"one hand-over of {workers} workers counted as "
        f"{prometheus.value('holdfast_recoveries_total'):.0f} recoveries, and these alerts fired: {fired}",
    )


run(case)

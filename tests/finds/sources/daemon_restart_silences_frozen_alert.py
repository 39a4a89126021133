"""SR9. The whole gateway is frozen, with nothing to replace it, and HoldfastGatewayFrozen fires.
The daemon is then restarted. The gateway is still frozen, so a critical alert must fire again
within 75 s. With CONTROL=1 the daemon is left alone.
"""
import signal
import time
from common import Prometheus, verdict
from rig import exchange, run, tally, until, warm
from kit import CONTROL


def case(host):
    host.start_daemon(), host.start_gateway(), host.listening()
    terminals, prometheus = warm(50), Prometheus(host)
    host.signal("app", signal.SIGSTOP)
    for each in terminals:
        each.ask()
    until(lambda: "HoldfastGatewayFrozen" in prometheus.fired(), "the alert")
    if not CONTROL:
        host.signal("daemon", signal.SIGTERM), host.procs["daemon"].wait(), host.start_daemon()
    time.sleep(75)
    firing = {
        each["metric"]["alertname"]: each["metric"]["severity"]
        for each in prometheus.query('ALERTS{alertstate="firing"}')
    }
    prometheus.fired()
    return verdict(
        "critical" in firing.values(),
        f"the terminals are {tally(exchange(terminals, 1, ask=False))}, and these alerts are firing: {firing}",
    )


run(case)

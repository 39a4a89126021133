"""BZ5. One of 51 terminals is switched off, and the gateway is restarted. 15 s later it is
restarted again, and is away for 7 s. Nobody but the absent terminal is held for 10 s, so no
critical alert may fire. CONTROL=1 leaves that terminal on.
"""
import time
from alerts import METRICS, Prometheus
from rig import CONTROL, SERVICE, Broken, Terminal, Untried, run


def case(lab):
    lab.daemon(top=METRICS)
    lab.gateway()
    terminals, prometheus = lab.terminals(50), Prometheus(lab)
    lab.sh("ip addr add 198.18.0.3/32 dev eth0", far=True)
    quiet = lab.socket()
    quiet.bind(("198.18.0.3", 0))
    quiet.connect(SERVICE)
    Terminal(quiet).exchange()
    if not CONTROL:
        lab.sh("ip addr del 198.18.0.3/32 dev eth0", far=True)
        lab.sh("ip neigh flush to 198.18.0.3")
    lab.stop()
    lab.gateway()
    time.sleep(15)
    if early := prometheus.alerts("firing"):
        raise Untried(f"before the second restart: {early}")
    began = time.monotonic()
    lab.stop()
    time.sleep(7)
    lab.gateway()
    for each in terminals:
        each.exchange()
    if (outage := time.monotonic() - began) > 9.5:
        raise Untried(f"the restart took {outage:.1f} s")
    time.sleep(6)
    fired = prometheus.query('max_over_time(ALERTS{severity="critical", alertstate="firing"}[1h])')
    figures = f"an outage of {outage:.1f} s fired {[each['metric']['alertname'] for each in fired]}"
    if fired:
        raise Broken(figures)
    return figures


run(case)

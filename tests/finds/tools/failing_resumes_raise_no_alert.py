"""BR4. A firewall reload adds a rule that established sessions do not notice and that stops their
resumes. The gateway is then restarted. All terminals stall, so a critical alert must fire within
35 s. HOW chooses the rule. CONTROL=1 leaves the gateway down instead, which raises one.
"""
import contextlib
import os
import time
from alerts import METRICS, Prometheus
from rig import CONTROL, Broken, Untried, run

RULES = {
    "limit": ("input", "tcp dport 7000 tcp flags syn limit rate over 1/minute burst 1 packets drop"),
    "reject": ("output", "ct state established,related accept; oif lo accept; tcp flags syn reject with tcp reset"),
    "closed": ("input", "tcp dport 7000 tcp flags syn drop"),
}


def served(terminals, seconds, size=100):
    """Each sends one request, unless it still waits for a reply. Counts the outcomes."""
    end, results = time.monotonic() + seconds, []
    for each in terminals:
        with contextlib.suppress(OSError):
            if not each.due:
                each.sock.settimeout(seconds)
                each.ask(size)
    for each in terminals:
        due = list(each.due)
        try:
            each.hear(max(0.05, end - time.monotonic()))
            results.append("answered")
        except TimeoutError:
            each.due = due
            results.append("waiting")
        except OSError:
            results.append("reset")
    return {kind: results.count(kind) for kind in sorted(set(results))}


def case(lab):
    lab.daemon(top=METRICS)
    lab.gateway()
    terminals, prometheus = lab.terminals(50), Prometheus(lab)
    hook, rule = RULES[os.environ.get("HOW") or "limit"]
    lab.sh(f"nft 'table inet site {{ chain own {{ type filter hook {hook} priority 0; {rule}; }}; }}'")
    if (result := served(terminals, 10)) != {"answered": 50}:
        raise Untried(f"before the restart: {result}")
    began = time.time()
    lab.kill()
    if not CONTROL:
        lab.gateway()
    result = served(terminals, 35)
    if "waiting" not in result:
        raise Untried(f"the rule stalled nobody: {result}")
    fired = sorted({each["metric"]["alertname"] for each in prometheus.query('max_over_time(ALERTS{severity="critical"}[1h])')})
    verify = lab.cli("verify", "--since", f"@{int(began)}")
    figure = (
        f"after 35 s the terminals are {result}, and {lab.status()['held']} are held; critical alerts: {fired}; "
        f"all alerts: {prometheus.alerts()}; verify exits with {verify.returncode}"
    )
    if not [each for each in fired if each != "HoldfastNoOwner"]:
        raise Broken(figure)
    return figure


run(case)

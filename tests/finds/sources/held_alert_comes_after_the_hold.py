"""SR5. Prometheus is set up just as docs/metrics.md says, so it evaluates the rules at its own
default interval. The gateway dies 5 s before an evaluation, and stays away. HoldfastSessionsHeld
must fire while the sessions can still be saved.

With CONTROL=1 evaluation_interval is 10 s. It takes up to three minutes.
"""
import json
import os
import select
import time
from common import verdict
from rig import listen_to, run, sh, tally, until, warm
from kit import CONTROL


def case(host):
    host.start_daemon(), host.start_gateway(), host.listening()
    terminals = warm(50)
    with open(f"{host.tmp}/prometheus.yml", "w") as f:
        json.dump(
            {
                "global": {
                    "scrape_interval": "15s",
                    **({"evaluation_interval": "10s"} if CONTROL else {}),
                },
                "rule_files": [os.path.abspath("packaging/alerts.yml")],
                "scrape_configs": [
                    {"job_name": "holdfast", "static_configs": [{"targets": ["127.0.0.1:9747"]}]}
                ],
            },
            f,
        )
    host.start(
        "prometheus",
        "prometheus",
        f"--config.file={f.name}",
        f"--storage.tsdb.path={host.tmp}/memory/tsdb",
        "--web.listen-address=127.0.0.1:9090",
    )

    def look() -> tuple[dict, dict] | None:
        text = sh(
            "nsenter --net=/run/netns/gw curl -sf --noproxy '*' http://127.0.0.1:9090/api/v1/rules; sleep 0.4"
        )
        return next(
            (
                (group, rule)
                for group in (json.loads(text)["data"]["groups"] if text else [])
                for rule in group["rules"]
                if rule["name"] == "HoldfastSessionsHeld" and rule["health"] == "ok"
            ),
            None,
        )

    interval = until(look, "an evaluation", 90)[0]["interval"]
    time.sleep(max(interval - 5, 0))
    host.kill("app")
    began = time.monotonic()
    until(
        lambda: look()[1]["state"] == "firing"
        or select.select([each.sock for each in terminals], [], [], 0)[0],
        "an alert or a reset",
        90,
    )
    took, fired = time.monotonic() - began, look()[1]["state"] == "firing"
    fates = listen_to([each.sock for each in terminals], 2)[1]
    return verdict(
        fired and set(fates) == {"open"},
        f"with an evaluation each {interval} s, the alert had {'' if fired else 'not '}fired after {took:.0f} s, and the terminals were {tally(fates)}",
    )


run(case)

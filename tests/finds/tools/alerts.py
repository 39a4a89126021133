"""A real Prometheus with the shipped rules, in the lab's namespace. It scrapes and evaluates
each second.
"""
import json
import urllib.parse
import urllib.request
from rig import ROOT, Untried, until

METRICS = "max_sessions = 20000\n"


class Prometheus:
    def __init__(self, lab):
        config = lab.write(
            "prometheus.yml",
            json.dumps(
                {
                    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                    "rule_files": [f"{ROOT}/packaging/alerts.yml"],
                    "scrape_configs": [
                        {
                            "job_name": "holdfast",
                            "static_configs": [{"targets": ["127.0.0.1:9747"]}],
                        }
                    ],
                }
            ),
        )
        lab.start(
            "prometheus",
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={lab.tmp}/run/tsdb",
            "--web.listen-address=127.0.0.1:9090",
            "--log.level=error",
        )
        if not until(lambda: self.query("sum_over_time(up[1m]) >= 2"), 40):
            raise Untried("Prometheus does not hear the daemon")

    def query(self, text):
        try:
            with urllib.request.urlopen(
                "http://127.0.0.1:9090/api/v1/query?query=" + urllib.parse.quote(text), timeout=5
            ) as f:
                return json.load(f)["data"]["result"]
        except OSError:
            return []

    def alerts(self, state="firing|pending"):
        return sorted(
            {each["metric"]["alertname"] for each in self.query('ALERTS{alertstate=~"%s"}' % state)}
        )

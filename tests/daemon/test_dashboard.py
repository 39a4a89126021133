"""The dashboard's queries, run by Prometheus over forty copies of a real daemon's page."""
import json
import re
from pathlib import Path

from harness import wait_until
from operating import reload, start_release
from test_metrics import promtool, scrape

DASHBOARD = Path(__file__).parents[2] / "packaging/dashboard.json"
HOSTS = [f"host{number}" for number in range(40)]
DOWN = "host39"
UPSTREAM = "198.18.0.2:9000"
GATEWAY = 'service="gateway"'

# A value for each minute, on every host or on one, in place of the page's own.
EVERYWHERE = {
    f'sessions{{{GATEWAY},state="live"}}': "60000x10",
    f'sessions{{{GATEWAY},state="held"}}': "0x10",
    f'owners{{{GATEWAY},role="active"}}': "4x10",
    f"commit_lag_seconds{{{GATEWAY}}}": "0x10",
    f"hold_remaining_seconds{{{GATEWAY}}}": "_",
    f"last_recovery_seconds{{{GATEWAY}}}": "_",
    f"oldest_unhandled_seconds{{{GATEWAY}}}": "0x10",
    f'upstream_links{{{GATEWAY},upstream="{UPSTREAM}",state="down"}}': "1x10",
    "table_entries": "90000x10", "table_capacity": "360000x10",
    "input_copy_bytes": "0x10", "input_copy_capacity_bytes": "1024x10",
}
ON_ONE = {
    "host1": {f'sessions{{{GATEWAY},state="live"}}': "0x10",
              f'sessions{{{GATEWAY},state="held"}}': "60000x10",
              f'owners{{{GATEWAY},role="active"}}': "0x10",
              f"hold_remaining_seconds{{{GATEWAY}}}": "42x10"},
    "host2": {f'sessions{{{GATEWAY},state="unprotected"}}': "7x10",
              f'service_mode{{{GATEWAY},mode="protect"}}': "0x10",
              f'service_mode{{{GATEWAY},mode="drain"}}': "1x10"},
    "host3": {f'resets_total{{{GATEWAY},reason="stale_store"}}': "0+30x10",
              'drops_total{reason="table_full"}': "0+120x10",
              f"last_recovery_seconds{{{GATEWAY}}}": "0.5x10",
              f"commit_lag_seconds{{{GATEWAY}}}": "3x10",
              "table_entries": "270000x10", "input_copy_bytes": "512x10"},
    "host4": {f"oldest_unhandled_seconds{{{GATEWAY}}}": "9x10",
              f'stalls_total{{{GATEWAY},cause="frozen"}}': "0+30x10",
              f"replies_total{{{GATEWAY}}}": "0+600x10",
              f"syncs_total{{{GATEWAY}}}": "0+120x10",
              f"sync_seconds_total{{{GATEWAY}}}": "0+30x10",
              f"loop_load_ratio{{{GATEWAY}}}": "1x10",
              f"memory_ratio{{{GATEWAY}}}": "0.5x10",
              f"record_backlog_bytes{{{GATEWAY}}}": "4096x10",
              f"undelivered_messages{{{GATEWAY}}}": "2x10",
              f"lost_races_total{{{GATEWAY}}}": "0+120x10"},
}


def expected(version):
    """For each panel, its samples by their labels."""
    return {
        "Daemons up": {"": 39},
        "Daemons down": {"": 1},
        "Live sessions": {"": 38 * 60000},
        "Held sessions": {"": 60000},
        "Unprotected sessions": {"": 7},
        "Services with no owner": {"": 1},
        "Sessions by state": {'state="live"': 38 * 60000, 'state="held"': 60000,
                              'state="unprotected"': 7},
        "Resets a minute": {'reason="stale_store"': 30},
        "Time until a held session is reset": {'instance="host1"': 42},
        "Last recovery": {'instance="host3"': 0.5},
        "Longest wait for a commit": {"": 3},
        "Dropped packets a second": {'reason="table_full"': 2},
        "Fullest session table": {"": 0.75},
        "Fullest input copy": {"": 0.5},
        "Services by mode": {'mode="protect"': 38, 'mode="drain"': 1},
        "Hosts by version": {version: 39},
        "Oldest unhandled message": {"": 9},
        "Stalls a minute": {'cause="frozen"': 30},
        "Replies a second": {"": 10},
        "Mean sync": {"": 0.25},
        "Busiest loop": {"": 1},
        "Fullest memory budget": {"": 0.5},
        "Backlog of records": {"": 4096},
        "Undelivered messages": {'instance="host4"': 2},
        "Lost races a second": {"": 2},
        "Upstream links down": {f'upstream="{UPSTREAM}"': 39},
    }


def series_of(host, page):
    yield {"series": f'up{{job="holdfast",instance="{host}"}}', "values": f"{host != DOWN:d}x10"}
    if host == DOWN:
        return
    changes = {**EVERYWHERE, **ON_ONE.get(host, {})}
    assert changes.keys() <= page.keys()
    for name, value in page.items():
        metric, _, labels = name.partition("{")
        yield {"series": f'holdfast_{metric}{{instance="{host}",{labels or "}"}',
               "values": changes.get(name, f"{value}x10")}


def test_every_panel_sums_up_forty_hosts(rig, stage):
    stage.open().exchange()
    stage.crash()
    wait_until(lambda: rig.status()["recovery"], "a recovery to begin")
    during = scrape(rig)
    stage.restart()
    wait_until(lambda: "\nholdfast_last_recovery_seconds" in scrape(rig), "its end")
    stage.crash()
    reload(rig, service=f'upstreams = ["{UPSTREAM}"]')
    start_release(rig, "sound", UPSTREAM)
    wait_until(lambda: "\nholdfast_upstream_links" in scrape(rig), "the gateway's health")
    # Some metrics exist only during a recovery, some only after one, and some only with a server.
    page = dict(re.findall(r"^holdfast_(\S+) (\S+)$", during + scrape(rig), re.MULTILINE))
    version, = re.findall(r'version="[^"]+"', " ".join(page))
    panels = {each["title"]: each["targets"][0]["expr"]
              for each in json.loads(DASHBOARD.read_text())["panels"]}
    assert panels.keys() == expected(version).keys()

    def query(title, samples, hosts=".*"):
        text = panels[title].replace("$instance", hosts).replace("$service", ".*")
        return {"expr": text.replace("$__rate_interval", "5m"), "eval_time": "10m",
                "exp_samples": [{"labels": f"{{{labels}}}", "value": value}
                                for labels, value in samples.items()]}

    queries = [query(*each) for each in expected(version).items()]
    queries.append(query("Live sessions", {"": 2 * 60000}, hosts="(host1|host2|host3)"))
    test = rig.dir / "dashboard_test.yml"
    test.write_text(json.dumps({"tests": [{
        "interval": "1m", "promql_expr_test": queries,
        "input_series": [each for host in HOSTS for each in series_of(host, page)]}]}))
    promtool("test", "rules", test)

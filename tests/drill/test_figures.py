"""The scripts in bench/ give whole figures, and no good one for a bad run."""

import json
import re
import subprocess

from drilling import BIN, SCENARIOS, fault

CARDS = """
duration_s = 1
daemon.hold_seconds = 1
[[class]]
name = "card"
count = 10
rate = 100
"""


def figures(folder, scenario, *systems):
    (folder / "scenario.toml").write_text(scenario)
    done = subprocess.run([SCENARIOS.parent / "bench/figures.py", folder / "scenario.toml",
                           *systems, "--runs", "1", "--drill", BIN / "holdfast-drill"],
                          capture_output=True, text=True)
    rows = (line.split(" | ") for line in done.stdout.splitlines())
    return done, {name: cells for name, *cells in rows}


def test_sessions_that_never_resume_fail_the_run_and_void_its_times(tmp_path):
    done, rows = figures(tmp_path, CARDS + fault(0.5, "kill", outage_s=0.3, store="empty"),
                         "holdfast")
    assert done.returncode == 1 and "promise 3 broken" in done.stderr
    assert rows["fault 1, kill: resume_p999_s"] == ["never"]
    assert rows["promise 3 violations"][0].startswith("10.00")


def test_a_rival_may_break_promises(tmp_path):
    done, rows = figures(tmp_path, CARDS + fault(0.5, "kill"), "plain")
    assert done.returncode == 0
    assert not rows["promise 3 violations"][0].startswith("0.00")


def test_another_build_needs_no_drill_of_its_own(tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/holdfast").symlink_to(BIN / "holdfast")
    done, _ = figures(tmp_path, CARDS, tmp_path)
    assert done.returncode == 1 and "holdfast-gateway is missing" in done.stderr
    (tmp_path / "bin/holdfast-gateway").symlink_to(BIN / "holdfast-gateway")
    assert figures(tmp_path, CARDS, tmp_path)[0].returncode == 0


def test_the_table_of_where_the_time_goes_has_every_worker_of_every_fault(tmp_path):
    done = subprocess.run([SCENARIOS.parent / "bench/where-time-goes", "kill", "--faults", "1",
                           "--scale", "0.005", "--build", BIN.parent, "--json", tmp_path / "all"],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert re.search(r"\| Judged \| \d+ / \d+ / \d+ \|", done.stdout)
    result = json.loads((tmp_path / "all").read_text())["kill"]
    [kill] = result["faults"]
    assert sorted(worker["store"] for worker in kill["workers"]) == ["store-0", "store-1"]
    assert sum(worker["stored"] for worker in kill["workers"]) > result["sessions"] / 2
    order = "fork lease read mirror rewrite load judge waiting all".split()
    for worker in kill["workers"]:
        ends = [worker["phases"][phase]["end_ms"] for phase in order]
        assert worker["began_ms"] > 0 and ends == sorted(ends)
        assert 0 < worker["phases"]["all"]["computing_ms"] <= ends[-1]

"""A fleet whose hosts, sites and link are separate programs, here in one namespace of their own."""

import json
import shlex
import subprocess

from drilling import BIN, SCENARIOS, assert_all_survive, broken, fault

FLEET = """
duration_s = 2
drain_s = 60
hosts = 2
bottleneck = { packets_per_s = 20000, queue = 5000 }
[[class]]
name = "card"
count = 31
rate = 10
arrivals = "even"
link.rtt_ms = 20
[[class]]
name = "six"
count = 6
rate = 1
ipv6 = true
reply_bytes = 20000
"""
LINK = "127.0.0.1:7399"


def run_apart(folder, scenario, extra):
    """`extra` has more options for some of the programs. Returns each one's exit status."""
    (folder / "fleet.toml").write_text(scenario)
    programs = {"link": ["link", "--listen", LINK]}
    for index in 0, 1:
        address = f"127.0.0.1:{7400 + index}"
        programs[f"host-{index}"] = ["host", "--index", index, "--listen", address]
        programs[f"site-{index}"] = ["site", "--index", index, "--host", address, "--link", LINK,
                                     "--json", f"site-{index}.json"]
    lines = ["ip link set lo up"]
    for name, words in programs.items():
        command = shlex.join(map(str, [BIN / "holdfast-drill", *words, "fleet.toml",
                                       *extra.get(name, [])]))
        lines.append(f"({command} >{name}.log 2>&1; echo $? >{name}.status) &")
    subprocess.run(["unshare", "--net", "sh", "-c", "\n".join([*lines, "wait"])], cwd=folder,
                   check=True)
    for name in programs:
        print(name, (folder / f"{name}.log").read_text())
    return {name: int((folder / f"{name}.status").read_text()) for name in programs}


def results_in(folder, statuses):
    return [{**json.loads((folder / f"{name}.json").read_text()), "exit_status": statuses[name]}
            for name in ("site-0", "site-1")]


def report_on(folder):
    return subprocess.run([SCENARIOS.parent / "bench/fleet-report", *folder.glob("site-*.json")],
                          capture_output=True, text=True)


def test_each_host_comes_back_in_its_turn_and_its_site_times_that(tmp_path):
    statuses = run_apart(tmp_path, FLEET + fault(0.5, "kill", outage_s=1, spread_s=1),
                         {"site-0": ["--segments", "segments"]})
    assert set(statuses.values()) == {0}
    results = results_in(tmp_path, statuses)
    assert [result["sessions"] for result in results] == [19, 18]
    for index, result in enumerate(results):
        assert_all_survive(result)
        [kill] = result["faults"]
        assert kill["outage_s"] > 0.5 + index
        assert kill["waiting"] > 0 and kill["never_resumed"] == 0
        assert sum(worker["stored"] for worker in kill["workers"]) == result["sessions"]
        assert result["bottleneck"]["outbound"]["carried"] > 0
    opened = {line.split()[2] for line in (tmp_path / "segments").read_text().splitlines()
              if " > S " in line}
    assert len(opened) == 19
    report = report_on(tmp_path)
    assert report.returncode == 0, report.stderr
    assert "2 hosts, 37 sessions, 0 lost" in report.stdout
    waiting = sum(result["faults"][0]["waiting"] for result in results)
    assert f"| Waiting sessions | {waiting} |" in report.stdout


def test_early_acknowledgments_fail_the_site_of_the_host_that_sent_them(tmp_path):
    statuses = run_apart(tmp_path, "gateway.sync_ms = 20" + FLEET,
                         {"host-1": ["--gateway", BIN / "holdfast-gateway-early-commit"]})
    assert [broken(result) for result in results_in(tmp_path, statuses)] == [set(), {1}]
    assert (statuses["site-0"], statuses["site-1"]) == (0, 1)
    report = report_on(tmp_path)
    assert report.returncode == 1
    assert "FAILED: host 1" in report.stderr and "host 0" not in report.stderr

"""Several gateway hosts in one run."""

from drilling import BIN, assert_all_survive, broken, fault

FLEET = """
duration_s = 2
drain_s = 60
hosts = 3
[[class]]
name = "card"
count = 30
rate = 20
arrivals = "even"
[[class]]
name = "six"
count = 6
ipv6 = true
"""


def test_every_host_is_struck_and_comes_back_in_its_turn(drill):
    result = drill.run(FLEET + fault(0.5, "kill", outage_s=1, spread_s=1))
    assert_all_survive(result)
    [kill] = result["faults"]
    assert len(kill["hosts"]) == 3
    assert all(host["outage_s"] >= 1 + index / 2 for index, host in enumerate(kill["hosts"]))
    assert sum(host["waiting"] for host in kill["hosts"]) == kill["waiting"] > 0
    assert sum(worker["stored"] for worker in kill["workers"]) == result["sessions"]


def test_early_acknowledgments_of_the_last_host_alone_are_caught(drill, tmp_path):
    gateway = tmp_path / "gateway"
    gateway.write_text(f"""#!/bin/sh
case "$*" in */host-2/*) exec {BIN}/holdfast-gateway-early-commit "$@"; esac
exec {BIN}/holdfast-gateway "$@"
""")
    gateway.chmod(0o755)
    result = drill.run("gateway.sync_ms = 20" + FLEET, "--gateway", gateway)
    assert broken(result) == {1}
    assert result["promises"][0]["violations"] <= result["sessions"] / 3

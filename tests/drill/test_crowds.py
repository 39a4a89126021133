"""Terminals that share an address, open late or give up, and workers that really crash."""

import pytest

from drilling import assert_all_survive, endings, fault

CROWD = """
duration_s = 2
drain_s = 60
addresses = 1
[[class]]
name = "card"
count = 40
rate = 5
arrivals = "together"
[[class]]
name = "hasty"
count = 10
rate = 5
patience_s = 0.7
link.rtt_ms = 10
[[class]]
name = "late"
count = 20
rate = 0.001
opens_at_s = 1
"""


@pytest.mark.parametrize("tls", ["none", "1.3"])
def test_a_crowd_behind_one_address_survives_a_crash(drill, tls):
    crash = fault(0.5, "kill", signal="abort", outage_s=2)
    result = drill.run(f'gateway.tls = "{tls}"' + CROWD + crash)
    assert_all_survive(result)
    classes = result["classes"]
    assert endings(result, "left") == classes["hasty"]["endings"]["left"] > 0
    assert classes["card"]["connections"] == 40
    assert result["faults"][0]["classes"]["late"]["new_connections"] == 20

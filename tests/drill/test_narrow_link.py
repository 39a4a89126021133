"""Recovery over a link that cannot take it all at once."""

import pytest

from drilling import assert_all_survive, fault

# The replies alone are over ten times what the queue holds.
NARROW = """
duration_s = 12
bottleneck = { packets_per_s = 1000, queue = 20 }
[[class]]
name = "card"
count = 300
rate = 0.3
link.rtt_ms = 10
[[class]]
name = "nagle"
count = 100
rate = 0.3
split = [4]
tcp = { nagle = true }
"""


@pytest.mark.parametrize("partition", ["", fault(3.9, "blackout", for_s=1)],
                         ids=["bottleneck", "partition"])
def test_every_waiting_session_is_served(drill, partition):
    result = drill.run(NARROW + fault(1, "kill", outage_s=3) + partition)
    assert_all_survive(result)
    (outage,) = result["faults"]
    assert outage["waiting"] > 100 and outage["never_resumed"] == 0
    assert result["bottleneck"]["outbound"]["carried"] > outage["waiting"]
    assert outage["floor_s"] == pytest.approx(outage["waiting"] / 1000 + 0.01)
    assert outage["floor_with_retries_s"] > outage["floor_s"]
    assert outage["packets"]["outbound"]["data"] > 0


def test_each_branch_has_a_link_of_its_own(drill):
    """The terminals ask for more than one such link carries, and a fifth of what twenty do."""
    result = drill.run("duration_s = 2" + "".join(f"""
        [[class]]
        name = "{branches}"
        count = 20
        rate = 10
        arrivals = "even"
        bottleneck = {{ branches = {branches}, packets_per_s = 100, queue = 10 }}
        """ for branches in (1, 20)))
    assert_all_survive(result)
    one, many = (each["bottleneck"]["inbound"] for each in result["classes"].values())
    assert one["dropped"] > 0 and many["dropped"] == 0 and many["carried"] > one["carried"]

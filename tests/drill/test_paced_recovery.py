"""A recovery that is large enough for the daemon to pace it.

A busy machine stalls the link and moves every count of drops and retransmissions. So
tests/daemon/pacer_test.cpp also judges those in a model's time, where it allows none.
"""

import pytest

from drilling import assert_all_survive, fault, may_miss, require_below, require_the_resume_time

# The link is half full, and the replies that wait after the outage are ten times its queue.
SHARED = """
duration_s = 9
bottleneck = { packets_per_s = 2500, queue = 100 }
[[class]]
name = "card"
count = 900
rate = 0.8
pipeline = 4
link.rtt_ms = 30
[[class]]
name = "v6"
count = 100
rate = 0.8
ipv6 = true
link.rtt_ms = 30
[[class]]
name = "nagle"
count = 50
rate = 0.8
split = [4]
tcp.nagle = true
link.rtt_ms = 30
""" + fault(1, "kill", outage_s=4)


@may_miss("K60")
def test_first_replies_are_not_lost_behind_the_backlog(drill):
    result = drill.run(SHARED)
    assert_all_survive(result)
    (outage,) = result["faults"]
    assert outage["waiting"] > 0 and outage["never_resumed"] == 0
    require_below("sessions that were not waiting", result["sessions"] - outage["waiting"], 150)
    # Unpaced, the link drops more packets than there are sessions.
    require_below("drops", result["bottleneck"]["outbound"]["dropped"], outage["waiting"])
    require_below("retransmissions", outage["packets"]["outbound"]["retransmission"],
                  outage["waiting"] / 2)
    require_the_resume_time(outage, rtt_s=0.03)


@pytest.mark.parametrize("upset", [
    fault(5.4, "daemon-kill", for_s=0.5),
    fault(5.4, "daemon-freeze", for_s=3),
    fault(5.4, "kill", outage_s=1),
    fault(5.4, "drop-state"),
], ids=["daemon-kill", "daemon-freeze", "second-kill", "table-loss"])
def test_no_queued_session_is_forgotten(drill, upset):
    assert_all_survive(drill.run(SHARED + upset))


@may_miss("K60")
def test_a_slow_link_resumes_in_the_required_time(drill):
    result = drill.run("""
        duration_s = 9
        bottleneck = { packets_per_s = 400, queue = 20 }
        class = [{ name = "card", count = 380, rate = 0.1, link.rtt_ms = 30 }]
        """ + fault(0.5, "kill", outage_s=6))
    assert_all_survive(result)
    require_the_resume_time(result["faults"][0], rtt_s=0.03)

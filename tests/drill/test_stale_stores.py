"""Stores that are rolled back or forked, and reboots, under an application that acts unprompted."""

import pytest

from drilling import SWITCH, endings, fault, may_miss, require_below

DOOMED = "resets_expected = true\ndaemon.hold_seconds = 3\n"
TICKER = """
duration_s = 5
application = { speaks_first = true, push_ms = 1000 }
class = [{ name = "display", count = 1000 }]
"""
# Forwarding a payment moves neither offset of its terminal's session.
WAITING_PAYMENTS = """
duration_s = 3
application = { relays = true, upstream_opens_at_s = 1, upstream_answer_ms = 4000 }
class = [{ name = "card", count = 100, rate = 10, arrivals = "even" }]
"""


def assert_all_are_reset(result):
    assert result["exit_status"] == 0
    assert endings(result, "reset") == result["sessions"]


@pytest.mark.parametrize("drop_state", [False, True])
def test_an_old_store_pushes_nothing(drill, drop_state):
    """Its timers are overdue, and one push each would cover all that the terminals have had.

    A session that has had no push since the copy rightly goes on, so the kill comes long after.
    """
    ticker = TICKER.replace("push_ms = 1000", "push_ms = 4000").replace("_s = 5", "_s = 10")
    assert_all_are_reset(drill.run(DOOMED + ticker + fault(0.3, "copy-store")
                                   + fault(6.8, "kill", store="old-copy", drop_state=drop_state)))


@pytest.mark.parametrize("drop_state", [False, True])
def test_the_other_branch_of_a_fork_is_refused(drill, drop_state):
    """Each branch has one push of the same length after the fork, so their offsets agree.

    The second branch pushes at about 3.7 s. Before that, a session may be the same in both.
    """
    ticker = TICKER.replace("push_ms = 1000", "push_ms = 2000").replace("_s = 5", "_s = 7")
    result = drill.run(DOOMED + ticker + fault(0.5, "kill", fork=True)
                       + fault(5.6, "kill", store="old-copy", drop_state=drop_state))
    assert_all_are_reset(result)


def test_an_old_store_with_the_same_offsets_pays_nothing_twice(drill):
    result = drill.run(DOOMED + WAITING_PAYMENTS + fault(0.7, "copy-store")
                       + fault(3, "kill", store="old-copy"))
    assert_all_are_reset(result)
    assert result["payments"] == result["sessions"]


@may_miss("K67")
@pytest.mark.parametrize("records", ["deleted", "other-boot"])
def test_a_reboot_resets_every_session_at_once(drill, records):
    """Even the quiet ones, before they next speak."""
    result = drill.run("resets_expected = true" + SWITCH.replace("_s = 3", "_s = 10")
                       + fault(1, "reboot", version_records=records))
    assert_all_are_reset(result)
    (reboot,) = result["faults"]
    assert reboot["resume_p999_s"] is None
    for each in result["classes"].values():
        assert each["last_reset_s"] < result["last_request_s"]
    require_below("seconds from the gateway's start to the last reset",
                  max(each["last_reset_s"] for each in result["classes"].values())
                  - reboot["at_s"] - reboot["outage_s"], 3)

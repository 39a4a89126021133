"""Short runs of the independent check, and proof that it can fail."""
import dataclasses

import pytest

from audit.faults import Faults
from audit.habits import USUAL
from audit.trials import TRIALS, Trial, run_trial


@pytest.mark.parametrize("name", ["impatient", "links"])
def test_a_short_trial_has_no_finding(name, tmp_path):
    """Not `table`, where a forgotten terminal may take two minutes to draw its reset."""
    habits = [each for each, habit in USUAL.items() if not habit.options]
    trial = dataclasses.replace(TRIALS[name], habits=habits)
    checker = run_trial(trial, f"1/{name}", tmp_path, terminals=150, seconds=20)
    assert not checker.findings
    assert checker.counts["faults"] > 0


def test_a_gateway_without_the_shim_is_caught(tmp_path):
    trial = Trial([[Faults.kill], [Faults.slow_disk]], keepalive=[2, 1, 3], plain=True)
    checker = run_trial(trial, "1", tmp_path, terminals=90, seconds=8)
    assert "promise 1: an ACK beyond what was durable" in checker.findings
    assert "promise 3: reset" in checker.findings

"""Short runs of the independent check, and proof that it can fail."""
import dataclasses
import json
import time

import pytest

from audit import harm
from audit.channel import Record
from audit.checker import Checker
from audit.excuses import OLD_STORE, Excuses
from audit.faults import Faults
from audit.habits import USUAL
from audit.running import run_trial
from audit.trials import TRIALS, Trial
from audit.waits import Waits
from verdicts import assert_no_finding, new_findings


@pytest.mark.parametrize("name", ["impatient", "links", "stale-switch", "stale-streams",
                                  "back-end"])
def test_a_short_trial_has_no_finding(name, tmp_path):
    """Not `table`, where a forgotten terminal may take two minutes to draw its reset."""
    habits = [each for each in TRIALS[name].habits if each in USUAL and not USUAL[each].options]
    trial = dataclasses.replace(TRIALS[name], habits=habits)
    checker = run_trial(trial, f"1/{name}", tmp_path, terminals=150, seconds=20)
    assert checker.counts["faults"] > 0
    assert_no_finding(checker)


def test_a_gateway_without_the_shim_is_caught(tmp_path):
    trial = Trial([[Faults.kill], [Faults.slow_disk]], keepalive=[2, 1, 3], plain=True)
    checker = run_trial(trial, "1", tmp_path, terminals=90, seconds=8)
    assert "promise 1: an ACK beyond what was durable" in checker.findings
    assert "promise 3: reset" in checker.findings


def test_a_payment_that_is_posted_twice_or_never_is_caught(tmp_path):
    """A sound run on steps is judged again, with what the upstream got changed."""
    trial = dataclasses.replace(TRIALS["steps"], tracks=[[Faults.kill]], habits=["ping-pong"])
    assert not new_findings(run_trial(trial, "1", tmp_path, terminals=12, seconds=4))
    payments = (tmp_path / "payments").read_bytes()

    def findings_with(changed):
        (tmp_path / "payments").write_bytes(changed)
        checker = Checker(tmp_path)
        checker.run()
        return checker.findings

    assert "promise 2: a payment twice or out of order" in findings_with(payments + payments[-16:])
    assert "promise 2: a reply without its payment" in findings_with(payments[:-16])


def test_a_restore_of_a_copy_that_may_still_be_current_has_no_finding(tmp_path):
    trial = Trial([[harm.old_store]], habits=["ping-pong"], hold_seconds=5)
    assert not new_findings(run_trial(trial, "1", tmp_path, terminals=30, seconds=6))


def test_a_reset_is_a_finding_without_the_fault_that_excuses_it(tmp_path):
    """The same run is judged three times, with its schedule changed."""
    def stale_store(faults):
        copied = harm.copy_store(faults)
        time.sleep(3)  # So that sessions have moved on, and the restore costs them.
        harm.restore_store(faults, copied, drop_state=False)

    trial = Trial([[stale_store]], habits=["ping-pong"], hold_seconds=5)
    assert not new_findings(run_trial(trial, "1", tmp_path, terminals=30, seconds=6))
    spans = json.loads((tmp_path / "spans.json").read_text())

    def findings_with(change):
        (tmp_path / "spans.json").write_text(json.dumps(
            [span | change if span["kind"] == "old store" else span for span in spans]))
        checker = Checker(tmp_path)
        checker.run()
        return checker.findings

    assert "promise 3: reset" in findings_with({"kind": "nothing"})
    assert f"promise 3: past the budget of {OLD_STORE.name}" in findings_with({"budget": 0})


@pytest.mark.parametrize("habit, kind, wait, too_long", [
    ("chatty", "outage", (10, 22.5), False), ("chatty", "outage", (10, 23.5), True),
    ("chatty", "outage", (1, 5), True), ("chatty", "bad link", (10, 32), False),
    ("chatty", "bad link", (10, 34), True), ("chatty", "bad link", (21, 25), True),
    ("corked", "outage", (10, 29), False), ("corked", "outage", (10, 218), True)])
def test_a_long_wait_with_everything_up_is_caught(tmp_path, habit, kind, wait, too_long):
    (tmp_path / "holdfast.toml").write_text("[[service]]\nhold_seconds = 60")
    (tmp_path / "events").touch()
    (tmp_path / "spans.json").write_text(json.dumps(
        [{"kind": each, "start": 10, "end": 20} for each in ("fault", kind)]))
    record = Record(habit, "", 0, "close", 0, waits=[wait])
    assert bool(Waits(Excuses(tmp_path)).too_long(record)) == too_long

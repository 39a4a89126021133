"""Runs holdfast-drill on a scenario and reads its results."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import pytest

BIN = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve() / "bin"
SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"

SWITCH = """
duration_s = 3
application = { speaks_first = true, push_ms = 150, relays = true }
[[class]]
name = "card"
count = 150
rate = 5
pipeline = 3
[[class]]
name = "quiet"
count = 50
link.rtt_ms = 20
tcp.options = false
"""

Result = dict[str, Any]


def fault(at_s: float, kind: str, **details: object) -> str:
    lines = [f"{key} = {json.dumps(value)}" for key, value in details.items()]
    return "\n".join(["", "[[fault]]", f"at_s = {at_s}", f'kind = "{kind}"', *lines, ""])


def main_job(duration_s: float, settings: str = "") -> str:
    """The start of a scenario with the main job's traffic."""
    return (f"classes_from = {json.dumps(str(SCENARIOS / 'tollgate.toml'))}\n"
            f"duration_s = {duration_s}\ngateway.workers = 8\n{settings}\n")


def broken(result: Result) -> set[int]:
    return {n for n, verdict in enumerate(result["promises"], 1) if verdict["violations"]}


def endings(result: Result, how: str) -> int:
    return sum(figures["endings"][how] for figures in result["classes"].values())


def assert_all_survive(result: Result) -> None:
    assert result["exit_status"] == 0
    assert result["promise_violations"] == 0
    assert result["sessions_lost"] == 0
    assert result["last_answers"] == result["sessions"]
    assert result["rig"]["acks_checked"] > 0


class Missed(Exception):
    """A bound that Holdfast does not meet in every run on a busy machine."""


def may_miss(bug: str) -> pytest.MarkDecorator:
    """Only a Missed bound is an expected failure. --runxfail makes it a real one."""
    return pytest.mark.xfail(reason=f"{bug}: a bound is missed at times", raises=Missed)


def require_below(what: str, value: float, bound: float) -> None:
    print(f"{what}: {value:g}, against a bound of {bound:g}")
    if value >= bound:
        raise Missed(f"{what}: {value:g} is not below {bound:g}")


def require_the_resume_time(outage: Result, rtt_s: float) -> None:
    require_below("p99.9 of the resume time", outage["resume_p999_s"], 1 + 3 * rtt_s)
    require_below("the worst resume time", outage["resume_max_s"], 3)


def require_no_long_wait(result: Result) -> None:
    require_below("waits of over 3 s with no fault in progress", result["long_waits"], 1)


class Drill:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def command(self, scenario: str | Path, *args: object) -> list[str]:
        if isinstance(scenario, str):
            (self.folder / "scenario.toml").write_text(scenario)
            scenario = self.folder / "scenario.toml"
        return [str(word) for word in (BIN / "holdfast-drill", "run", scenario, *args)]

    def run(self, scenario: str | Path, *args: object) -> Result:
        """The drill's output, with its seed, goes to pytest, which shows it on a failure."""
        report = self.folder / "result.json"
        status = subprocess.run(self.command(scenario, "--json", report, *args)).returncode
        assert status in (0, 1), "the drill could not run"
        return {**json.loads(report.read_text()), "exit_status": status}

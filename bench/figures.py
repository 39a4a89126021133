#!/usr/bin/python3
"""Runs a scenario on several systems in turn, and prints each figure's median and range.

Exits with 1 if a build of Holdfast failed a run. Rivals are expected to break promises.
"""
import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DRILL = Path(__file__).resolve().parents[1] / "build/bin/holdfast-drill"
FAULT_FIGURES = ("outage_s", "resume_p999_s", "floor_s", "floor_with_retries_s", "resume_max_s",
                 "waiting", "never_resumed",
                 "second_reply_p99_s", "backlog_p99_s", "extra_packets_each", "all_spliced_s",
                 "throughput_90_s", "stall_p999_s", "stall_max_s")
RUN_FIGURES = ("sessions_lost", "mbit_per_s", "requests_per_s", "cpu_seconds_per_gbit",
               "disk_bytes_per_s", "latency_p50_ms")
CPU_FIGURES = ("gateway_busy", "gateway_processes", "gateway_softirq", "other_tasks", "rig_busy")


def run(drill: Path, scenario: Path, system: str) -> Any:
    """One drill measures every build, so that their figures mean the same."""
    choice = ["--bin", f"{system}/bin"] if "/" in system else ["--system", system]
    with tempfile.NamedTemporaryFile() as results:
        status = subprocess.run([drill, "run", scenario, *choice, "--json", results.name],
                                stdout=subprocess.DEVNULL, check=False).returncode
        if status not in (0, 1):
            sys.exit(f"The drill could not run on {system}.")
        return {**json.load(results), "failed": status != 0}


def failures_of(result: Any) -> Iterator[str]:
    for number, verdict in enumerate(result["promises"], 1):
        if verdict["violations"]:
            yield f"promise {number} broken for {verdict['violations']} sessions"
    yield from result["problems"]


def figures_of(result: Any) -> Iterator[tuple[str, float | None]]:
    yield from ((name, result[name]) for name in RUN_FIGURES)
    for number, verdict in enumerate(result["promises"], 1):
        if verdict["judged"]:
            yield f"promise {number} violations", verdict["violations"]
    yield "other problems", len(result["problems"])
    yield from ((f"cores: {name}", result["cpu"][name]) for name in CPU_FIGURES)
    for quantile in ("p50", "p99", "p999") if "card" in result["classes"] else ():
        yield f"card latency {quantile} ms", result["classes"]["card"][f"latency_{quantile}_ms"]
    yield "latency cut short", result["latency_cut_short"]
    yield "terminals retransmitted", result["tcp"]["steady"]["terminals"]["retransmitted"]
    yield "zero windows sent", result["tcp"]["steady"]["gateway"]["zero_windows_sent"]
    for number, fault in enumerate(result["faults"], 1):
        label = f"fault {number}, {fault['kind']}"
        yield from ((f"{label}: {name}", fault[name]) for name in FAULT_FIGURES)


def summary(values: list[float | None]) -> str:
    known = [value for value in values if value is not None]
    if len(known) < len(values):
        return " ".join("never" if value is None else f"{value:.4g}" for value in values)
    digits = 0 if max(known) >= 100 else 2
    middle, least, most = statistics.median(known), min(known), max(known)
    return f"{middle:.{digits}f} ({least:.{digits}f}-{most:.{digits}f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("systems", nargs="+", help="holdfast, a rival, or another build directory")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--drill", type=Path, default=DRILL)
    options = parser.parse_args()
    table: dict[str, dict[str, list[float | None]]] = {}
    failures = []
    for _ in range(options.runs):
        for system in options.systems:
            result = run(options.drill, options.scenario, system)
            if result["failed"] and result["system"] == "holdfast":
                causes = "; ".join(failures_of(result))
                failures.append(f"FAILED: {system}, seed {result['seed']}: {causes}")
            for name, value in figures_of(result):
                table.setdefault(name, {}).setdefault(system, []).append(value)
    print(options.scenario.stem, *options.systems, sep=" | ")
    for name, row in table.items():
        print(name, *(summary(row.get(system, [None])) for system in options.systems), sep=" | ")
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()

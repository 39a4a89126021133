"""Runs the trials side by side. One that has a finding keeps its files, and fails the run."""
import argparse
import dataclasses
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from .habits import HABITS
from .running import run_trial
from .trials import TRIALS
from .world import BUILD

GUESTS = ("linux-6.1", "linux-6.12")
LONGEST = ("patient", "far", "walled", "restless", "rewired")


def report_from_guest(name: str, options: argparse.Namespace) -> bool:
    """On the kernel that the tests in tests/qemu have fetched."""
    done = subprocess.run(
        [Path(__file__).parents[2] / "qemu/boot", BUILD / "tests/qemu" / name, BUILD,
         "tests/audit/in_a_guest.py", "-rA", f"--audit-seed={options.seed}"],
        env=os.environ | {"REAL_TIME_CPUS": "2"},
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    verdicts = [line for line in done.stdout.splitlines() if line.startswith(("clean", "  allow"))]
    print(f"{name}:", *[done.stdout] if done.returncode else verdicts, sep="\n  ", flush=True)
    return done.returncode == 0


def report(name: str, options: argparse.Namespace) -> bool:
    if name in GUESTS:
        return report_from_guest(name, options)
    trial = dataclasses.replace(TRIALS[name], habits=options.habits or TRIALS[name].habits)
    seed, began = options.seed, os.times().elapsed
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{name}-{seed}-"))
    try:
        checker = run_trial(trial, f"{seed}/{name}", folder, options.terminals, options.seconds)
    except Exception:
        print(f"{name}: did not finish; see {folder}\n{traceback.format_exc()}", flush=True)
        return False
    cpu = sum(os.times()[:4])
    print(f"{name} ({os.times().elapsed - began:.0f} s, {cpu:.0f} s of CPU): {checker.summary()}",
          flush=True)
    if not checker.findings and not options.keep:
        shutil.rmtree(folder)
    return not checker.findings


def main() -> int:
    names = [*GUESTS, *sorted(TRIALS, key=lambda name: name not in LONGEST)]
    parser = argparse.ArgumentParser(prog="tests/audit/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--terminals", type=int, default=450, help="in each trial")
    parser.add_argument("--seconds", type=float, default=110, help="of faults")
    parser.add_argument("--trials", nargs="+", choices=names, default=names)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)) * 3 // 2,
                        help="trials at a time")
    parser.add_argument("--habits", nargs="+", choices=HABITS, help="instead of each trial's own")
    parser.add_argument("--keep", action="store_true", help="the files of clean trials too")
    options = parser.parse_args()
    print(f"seed {options.seed}", flush=True)
    with multiprocessing.Pool(min(options.jobs, len(options.trials)), maxtasksperchild=1) as pool:
        clean = pool.starmap(report, [(name, options) for name in options.trials], chunksize=1)
    print(f"{sum(clean)} of {len(clean)} are clean")
    return 0 if all(clean) else 1


if __name__ == "__main__":
    sys.exit(main())

"""Runs every trial at once. Exits with 0 only if none has a finding, and else keeps its files."""
import argparse
import dataclasses
import random
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .habits import HABITS
from .trials import TRIALS, run_trial


def report(name: str, options: argparse.Namespace) -> bool:
    trial = dataclasses.replace(TRIALS[name], habits=options.habits or TRIALS[name].habits)
    seed = options.seed
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{name}-{seed}-"))
    try:
        checker = run_trial(trial, f"{seed}/{name}", folder, options.terminals, options.seconds)
    except Exception:
        print(f"{name}: did not finish; see {folder}\n{traceback.format_exc()}", flush=True)
        return False
    print(f"{name}: {checker.summary()}", flush=True)
    if not checker.findings and not options.keep:
        shutil.rmtree(folder)
    return not checker.findings


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/audit/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--terminals", type=int, default=450, help="in each trial")
    parser.add_argument("--seconds", type=float, default=110, help="of faults")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=list(TRIALS))
    parser.add_argument("--habits", nargs="+", choices=HABITS, help="instead of each trial's own")
    parser.add_argument("--keep", action="store_true", help="the files of clean trials too")
    options = parser.parse_args()
    print(f"seed {options.seed}", flush=True)
    with ProcessPoolExecutor(len(options.trials)) as pool:
        runs = [pool.submit(report, name, options) for name in options.trials]
    return 0 if all(run.result() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())

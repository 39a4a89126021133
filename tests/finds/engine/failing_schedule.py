"""Runs one schedule of the engine's simulation with senders. SEED picks it. CONTROL=1 runs seed 1."""
import os
import subprocess
import sys

seed = "1" if os.environ.get("CONTROL") else os.environ["SEED"]
run = subprocess.run(["build/bin/engine-simulation", "--senders", "--seed", seed],
                     capture_output=True, text=True, check=False)
print("BROKEN: " * run.stdout.startswith("--seed") + run.stdout)
sys.exit(run.returncode)

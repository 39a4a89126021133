"""Starts this folder's programs that are written on the Python package."""
import json
import sys
from pathlib import Path

from harness import HOST, wait_until
from harness.network import endpoint
from harness.rig import program
from testbed import UPSTREAM

HERE = Path(__file__).parent
PYTHON = {"PYTHONPATH": str(HERE.parents[1] / "python"), "LD_LIBRARY_PATH": program("../lib")}


def start_steps(rig, line="opened", env={}, **options):
    options = {"listen": endpoint(HOST), "directory": str(rig.dir / "store"),
               "upstreams": [UPSTREAM], **options}
    process = rig.spawn(sys.executable, HERE / "upstream_steps.py", json.dumps(options),
                        env=PYTHON | env)
    wait_until(lambda: line in process.output(), line)
    return process


def start_relay(rig, workers, line="serving", store="store"):
    process = rig.spawn(sys.executable, HERE / "record_relay.py", endpoint(HOST), rig.dir / store,
                        str(workers), UPSTREAM, env=PYTHON)
    wait_until(lambda: line in process.output(), line)
    return process

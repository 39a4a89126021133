"""Runs each line of `index`. A case is expected to fail until the journal calls its bug fixed."""
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
ACCOUNTS = {path.name.split("-")[0]: path.read_text() for path in ROOT.glob("journal/bugs/*-*.md")}
LIMIT_S = 900
# Random loss or the machine's speed can hide these bugs, so their cases may also pass.
BY_CHANCE = set("AC3 AD7 BB6 BJ6 BP6 BW2 CF1 CF2 CH1 CH2 CL14 CO10 CO12 CW1 "
                "EN3 FR11 KB34 LG4 LG7 LG11 OP5 TL6".split())


class PromiseBroken(Exception):
    """The script staged its case, and its own check failed."""


def status_of(bug):
    """Asks the bug's own file, or else one that says that it is "also the account of" that bug."""
    shared = (text for text in ACCOUNTS.values()
              if re.search(rf"also the account of [^.]*\b{bug}\b", text))
    status = re.search(r"(?m)^Status: (.*)", ACCOUNTS.get(bug) or next(shared, ""))
    return status[1] if status else "open"


def cases():
    for line in (HERE / "index").read_text().splitlines():
        if not line.strip() or line.startswith("#"):
            continue
        bug, script, *variables = line.split()
        status = status_of(bug)
        must_hold = (status == "fixed" or "MUST_HOLD=1" in variables
                     or os.environ.get("CONTROL") == "1")
        mark = pytest.mark.xfail(not must_hold, reason=f"{bug} is {status}", raises=PromiseBroken,
                                 strict=status == "open" and bug not in BY_CHANCE)
        yield pytest.param(script, dict(each.split("=", 1) for each in variables), marks=mark,
                           id="-".join([bug, Path(script).stem, *variables]))


@pytest.mark.parametrize("script, variables", list(cases()))
def test_the_promise_holds(script, variables):
    done = subprocess.run(["timeout", str(LIMIT_S), sys.executable, "-B", HERE / script], cwd=ROOT,
                          env={**os.environ, **variables}, stdin=subprocess.DEVNULL, text=True,
                          errors="replace", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    print(done.stdout)
    # Python exits with 1 after a traceback too, so the status alone proves nothing.
    if done.returncode == 1 and (verdict := re.search(r"(?m)^BROKEN: .*", done.stdout)):
        raise PromiseBroken(verdict[0])
    assert done.returncode == 0, "the case could not be staged"

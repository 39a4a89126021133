"""The mark for the test of an open bug, and what these tests share."""
import ast
import functools
import inspect
import sys
from pathlib import Path

import pytest

from harness import wait_until
from harness.rig import program

ROOT = Path(__file__).parents[2]
PYTHON = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": program("../lib")}
# The longest wait for a reply that is allowed once the application is back.
PROMPTLY = 3


class PromiseBroken(Exception):
    """The test staged its case, and its own check failed."""


def known_issue(bug, summary, timing=False, checks=1):
    """The test asserts the promised behaviour, and fails until journal/bugs/<bug>-*.md is closed.
    A pass fails the run, so that the mark goes with the bug, unless `timing` can hide the bug.
    Its last `checks` statements are the check. A failure before them fails the run too."""
    def mark(test):
        lines, first = inspect.getsourcelines(test)
        checked_from = first - 1 + ast.parse("".join(lines)).body[0].body[-checks].lineno

        @functools.wraps(test)
        def judged(*arguments, **fixtures):
            try:
                test(*arguments, **fixtures)
            except Exception as error:
                if error.__traceback__.tb_next.tb_lineno < checked_from:
                    raise
                raise PromiseBroken(bug) from error

        return pytest.mark.xfail(reason=f"{bug}: {summary}", strict=not timing,
                                 raises=PromiseBroken)(judged)
    return mark


def start_python(rig, source, *arguments):
    """A program on the Python package. Its first argument is the store's directory."""
    return rig.spawn(sys.executable, "-uc", source, rig.dir / "store", *arguments, env=PYTHON)


def wait_for_line(process, text):
    wait_until(lambda: text in process.output(), repr(text))


def served(rig, count, **options):
    """Terminals that have each had one reply from holdfast-gateway."""
    terminals = [rig.terminal(**options) for _ in range(count)]
    exchange_all(terminals)
    return terminals


def exchange_all(terminals):
    for each in terminals:
        each.send()
    for each in terminals:
        each.receive_all()


def say(peer, session, data):
    """A scripted peer sends that, and the application reads it."""
    peer.send(data)
    assert session.read(len(data)) == data

"""The pytest plugin of .ci/repeat, which runs each case many times.

In the late runs the test itself is delayed, as it is on a busy machine, so that it fails if it
assumes an order of events that it does not enforce.
"""
import functools
import random
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from . import Puppet, Rig, ScriptedPeer

ACTIONS = [(Puppet, "call"), (Rig, "spawn"), (Rig, "connect"), (ScriptedPeer, "send"),
           (ScriptedPeer, "send_syn")]
CHANCE_OF_DELAY = 1 / 7
LONGEST_DELAY_S = 1.2
MOST_DELAYS = 12  # A loop over hundreds of sessions would otherwise take minutes.


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--plain-runs", type=int, default=20)
    parser.addoption("--late-runs", type=int, default=5)


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    # Short names, since they become part of the paths of Unix sockets.
    runs = [f"{kind[0]}{number}" for kind in ("plain", "late")
            for number in range(metafunc.config.getoption(f"{kind}_runs"))]
    metafunc.parametrize("repeated_run", runs, indirect=True)


@pytest.fixture(autouse=True)
def repeated_run(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    dice = random.Random(request.node.name)
    tests_thread = threading.current_thread()
    delays: list[str] = []

    def delayed(action: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(action)
        def wrapper(*arguments: Any, **options: Any) -> Any:
            if (threading.current_thread() is tests_thread and len(delays) < MOST_DELAYS
                    and dice.random() < CHANCE_OF_DELAY):
                seconds = dice.uniform(0, LONGEST_DELAY_S)
                delays.append(f"{seconds:.2f} s before {action.__name__}{arguments[1:2]!s:.40}")
                time.sleep(seconds)
            return action(*arguments, **options)
        return wrapper

    if request.param.startswith("l"):
        for owner, name in ACTIONS:
            monkeypatch.setattr(owner, name, delayed(getattr(owner, name)))
    yield
    print("\n".join(delays))

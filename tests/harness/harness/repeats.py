"""The pytest plugin of .ci/repeat, which runs each case many times.

Some runs make certain of a delay that a busy machine causes only now and then. A test fails in
them if it assumes an order of events that it does not enforce.
"""
import contextlib
import functools
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from . import Puppet, Rig, ScriptedPeer
from .network import Namespace
from .process import Process

RUNS = {"plain": 20, "late": 5, "commands": 2, "kills": 1, "starved": 10}
OF_A_CROWDED_PHASE = {"commands", "starved"}

CHANCE_OF_LATENESS = 1 / 7
LONGEST_LATENESS_S = 1.2
SLOW_COMMAND_S = 4
LATE_KILL_S = 0.7
RIVALS_FOR_THE_CORE = 2


class Delays:
    """Holds the test's own thread up at chosen calls. It does so at `most` times, since a loop over
    hundreds of sessions would otherwise take minutes."""

    def __init__(self, patches: pytest.MonkeyPatch, most: int) -> None:
        self._patches, self._left = patches, most
        self._thread = threading.current_thread()

    def add(self, owner: type, name: str, seconds: Callable[..., float],
            after: bool = False) -> None:
        """`seconds` gets the call's positional arguments."""
        call = getattr(owner, name)

        @functools.wraps(call)
        def wrapper(*arguments: Any, **options: Any) -> Any:
            ours = threading.current_thread() is self._thread and self._left
            if not ours or not (delay := seconds(*arguments)):
                return call(*arguments, **options)
            self._left -= 1
            print(f"{delay:.2f} s {'after' if after else 'before'} {name}{arguments[1:3]!s:.60}")
            time.sleep(0 if after else delay)
            result = call(*arguments, **options)
            time.sleep(delay if after else 0)
            return result

        self._patches.setattr(owner, name, wrapper)


def be_late(delays: Delays, dice: random.Random) -> None:
    def now_and_then(*_: Any) -> float:
        return dice.uniform(0, LONGEST_LATENESS_S) if dice.random() < CHANCE_OF_LATENESS else 0

    for owner, name in [(Puppet, "call"), (Rig, "spawn"), (Rig, "connect"), (ScriptedPeer, "send"),
                        (ScriptedPeer, "send_syn")]:
        delays.add(owner, name, now_and_then)


def slow_commands(delays: Delays, rig: Rig, after: bool) -> None:
    """Those that take the kernel's lock on network set-up, once the test has started a program."""
    def slow_if(condition: bool) -> float:
        return SLOW_COMMAND_S if condition and rig.processes else 0

    delays.add(Rig, "start_daemon", lambda _: slow_if(True), after)
    delays.add(Rig, "cli", lambda _, *words: slow_if(words[:1] in [("drop-state",), ("reload",)]),
               after)
    delays.add(Namespace, "run", lambda _, tool, *words: slow_if(
        tool in ("ip", "tc", "nft") and not {"show", "list"} & set(words)), after)


def kill_late(delays: Delays) -> None:
    for name in ("kill", "kill_leader", "freeze"):
        delays.add(Process, name, lambda process: LATE_KILL_S if process.running() else 0)


@contextlib.contextmanager
def starved(dice: random.Random) -> Iterator[None]:
    """The test and all that it starts share one core with busy loops."""
    with contextlib.ExitStack() as undo:
        cores = os.sched_getaffinity(0)
        undo.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {dice.choice(sorted(cores))})
        for _ in range(RIVALS_FOR_THE_CORE):
            undo.callback(Process(["sh", "-c", "while :; do :; done"], Path(os.devnull),
                                  os.environ).kill)
        yield


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--runs", default=",".join(f"{kind}={count}" for kind, count in RUNS.items()),
                     help="how many runs of each kind (default: %(default)s)")


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    wanted = dict(each.split("=") for each in metafunc.config.getoption("runs").split(","))
    if unknown := wanted.keys() - RUNS.keys():
        raise pytest.UsageError(f"--runs knows {', '.join(RUNS)}, and not {', '.join(unknown)}")
    if metafunc.definition.get_closest_marker("races_a_clock"):
        wanted = {kind: count for kind, count in wanted.items() if kind not in OF_A_CROWDED_PHASE}
    runs = [(kind, number) for kind, count in wanted.items() for number in range(int(count))]
    # Short names, since they become part of the paths of Unix sockets.
    metafunc.parametrize("repeated_run", runs, indirect=True,
                         ids=[f"{kind[0]}{number}" for kind, number in runs])


@pytest.fixture(autouse=True)
def repeated_run(request: pytest.FixtureRequest) -> Iterator[None]:
    kind, number = request.param
    dice = random.Random(request.node.name)
    # The rig is made and removed outside the delays, since others wait while a network is made.
    rig = request.getfixturevalue("rig") if "rig" in request.fixturenames else None
    with pytest.MonkeyPatch.context() as patches, contextlib.ExitStack() as conditions:
        if kind == "late":
            be_late(Delays(patches, most=12), dice)
        elif kind == "commands" and rig:
            slow_commands(Delays(patches, most=6), rig, after=number % 2 == 1)
        elif kind == "kills":
            kill_late(Delays(patches, most=6))
        elif kind == "starved":
            conditions.enter_context(starved(dice))
        yield

"""Runs a case of this folder on the rig of tests/harness. A case returns its verdict and a line."""
import contextlib
import os
import select
import socket
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.setdefault("HOLDFAST_BUILD_DIR", str(ROOT / "build"))).resolve()
CONTROL = os.environ.get("CONTROL") == "1"
sys.dont_write_bytecode = True
sys.path += [str(ROOT / "tests" / each)
             for each in ("harness", "daemon", "drill", "hosts", "server", "tls", "wire")]

import pytest
from harness import HOST, PORT, Process, Rig, Terminal, wait_until
from harness.network import endpoint

Verdict = tuple[bool, str]


@contextlib.contextmanager
def release(name: str | None) -> Iterator[None]:
    """Within it, the rig starts that release's programs. None is this build."""
    with pytest.MonkeyPatch.context() as patch:
        if name:
            patch.setenv("HOLDFAST_BUILD_DIR", str(BUILD / f"release-{name}/build"))
        yield


def start_python(rig: Rig, source: str, *arguments: str | Path, old: str | None = None) -> Process:
    """A program on the Python package. Its first arguments are the address and the store."""
    tree, build = (BUILD / f"release-{old}", BUILD / f"release-{old}/build") if old else (ROOT, BUILD)
    return rig.spawn(sys.executable, "-Buc", source, endpoint(HOST), rig.dir / "store", *arguments,
                     env={"PYTHONPATH": str(tree / "python"), "LD_LIBRARY_PATH": str(build / "lib")})


def wait_listening(rig: Rig) -> None:
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")


def comes_true(probe: Callable[[], object], seconds: float) -> bool:
    """As wait_until(), for the check itself, which must not raise."""
    deadline = time.monotonic() + seconds
    while not (result := probe()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return bool(result)


def is_readable(peer: socket.socket, seconds: float = 0) -> bool:
    return bool(select.select([peer], [], [], seconds)[0])


def fate(action: Callable[[], object]) -> str:
    try:
        action()
    except TimeoutError:
        return "left waiting"
    except ConnectionRefusedError:
        return "refused"
    except ConnectionError:
        return "reset"
    return "served"


def served(rig: Rig, **options: object) -> Terminal:
    terminal = rig.terminal(**options)
    terminal.exchange()
    return terminal


def conclude(holds: bool, seen: str) -> None:
    print(f"{'HOLDS' if holds else 'BROKEN'}: {seen}")
    sys.exit(0 if holds else 1)


def run(case: Callable[[Rig], Verdict]) -> None:
    rig = Rig()
    try:
        verdict = case(rig)
    except BaseException:
        print(rig.report())
        raise
    finally:
        rig.close()
    conclude(*verdict)

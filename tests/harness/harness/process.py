"""Child processes that cannot outlive the test, and waiting for things to happen."""
import contextlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

# Generous, because it only bounds a failing test: nothing here asserts speed.
PATIENCE = 20.0

_SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|SUMMARY): \w+Sanitizer|: runtime error: ")


def wait_until(probe: Callable[[], T | None], what: str = "", timeout: float = PATIENCE) -> T:
    """Polls until `probe` returns something true, and returns that."""
    deadline = time.monotonic() + timeout
    pause = 0.001
    while not (result := probe()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what or probe}"
        time.sleep(pause)
        pause = min(pause * 2, 0.05)
    return result


def _thread_states(group: int) -> Iterator[str]:
    """The letter of proc_pid_stat(5) for each thread in a process group."""
    gone = contextlib.suppress(FileNotFoundError, ProcessLookupError)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with gone:
            if os.getpgid(int(pid)) == group:
                for thread in Path("/proc", pid, "task").iterdir():
                    with gone:
                        yield (thread / "stat").read_text().rpartition(") ")[2][0]


class Process:
    """A program in a process group of its own. Its output goes to `log`, unless it is piped."""

    def __init__(self, argv: Sequence[str], log: Path, env: Mapping[str, str], **options: Any):
        self.log = log
        with log.open("ab") as output:
            options = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output, **options}
            self.popen: subprocess.Popen[bytes] = subprocess.Popen(
                argv, env=env, start_new_session=True, **options)
        self.pid = self.popen.pid
        # The pipe closes however the test ends, even by SIGKILL, and the group goes with it.
        self._watchdog = subprocess.Popen(
            ["sh", "-c", f"read _; kill -KILL -{self.pid}"], stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)

    def status(self) -> int | None:
        """As Popen.returncode. Only kill() reaps, so that no stranger can get the group's id."""
        if self.popen.returncode is not None:
            return self.popen.returncode
        ended = os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        if ended is None:
            return None
        return ended.si_status if ended.si_code == os.CLD_EXITED else -ended.si_status

    def running(self) -> bool:
        return self.status() is None

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def wait_for(self, text: str) -> str:
        """Returns the output once it has that text. A log line can follow what it reports."""
        return wait_until(lambda: output if text in (output := self.output()) else None,
                          f"{text!r} from {self.log.stem}")

    def has_sanitizer_report(self) -> bool:
        return _SANITIZER_REPORT.search(self.output()) is not None

    def children(self) -> list[int]:
        found: list[int] = []
        gone = contextlib.suppress(FileNotFoundError, ProcessLookupError)
        with gone:
            for thread in Path(f"/proc/{self.pid}/task").iterdir():
                with gone:  # A thread can end between the listing and this.
                    found += map(int, (thread / "children").read_text().split())
        return found

    def signal_group(self, number: int) -> None:
        if self._watchdog.returncode is None:  # After kill() the id may be someone else's.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def freeze(self) -> None:
        """Returns once no thread of the group can act. One in a system call ends it first."""
        self.signal_group(signal.SIGSTOP)
        wait_until(lambda: set(_thread_states(self.pid)) <= set("TtZX"),
                   f"every thread of {self.log.stem} to stop")

    def thaw(self) -> None:
        self.signal_group(signal.SIGCONT)

    def wait(self, timeout: float = PATIENCE) -> int:
        wait_until(lambda: not self.running(), f"the end of {self.log.stem}", timeout)
        return self.status() or 0

    def terminate(self) -> int:
        """Sends SIGTERM to the leader and returns its exit status."""
        os.kill(self.pid, signal.SIGTERM)
        return self.wait()

    def kill_leader(self) -> None:
        """kill -9 of the leader alone: its children live on."""
        os.kill(self.pid, signal.SIGKILL)
        self.wait()

    def kill(self) -> None:
        """kill -9 of the whole group."""
        self.signal_group(signal.SIGKILL)
        self._watchdog.kill()
        self._watchdog.communicate()
        self.popen.wait()

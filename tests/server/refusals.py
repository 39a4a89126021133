"""Starts that are refused, and the operator's step that accepts the loss."""
import fcntl
from collections.abc import Callable
from pathlib import Path

from harness.process import Process, wait_until


def accept_loss(directory: Path) -> None:
    """For the next start of any program on that directory."""
    (directory / "accept-loss").touch()


def is_unlocked(lease: Path) -> bool:
    with lease.open("rb") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def contents(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() if path.is_file() else b"" for path in directory.rglob("*")}


def expect_refusal(directory: Path, cause: str, start: Callable[[], Process]) -> str:
    """The program must fail, say why, and leave every byte as it was. Gives its output."""
    # A killed worker may outlive its supervisor, and its death is noted in its lease.
    wait_until(lambda: all(map(is_unlocked, directory.rglob("lease"))), "the last holders' end")
    before = contents(directory)
    process = start()
    assert process.wait() == 1, process.output()
    assert cause in process.output()
    after = contents(directory)
    changed = [path for path in before | after if before.get(path) != after.get(path)]
    assert not changed, changed
    return process.output()

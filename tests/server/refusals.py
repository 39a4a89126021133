"""Starts that are refused, and the operator's step that accepts the loss."""
from collections.abc import Callable
from pathlib import Path

from harness.process import Process


def accept_loss(directory: Path) -> None:
    """For the next start of any program on that directory."""
    (directory / "accept-loss").touch()


def contents(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() if path.is_file() else b"" for path in directory.rglob("*")}


def expect_refusal(directory: Path, cause: str, start: Callable[[], Process]) -> str:
    """The program must fail, say why, and leave every byte as it was. Gives its output."""
    before = contents(directory)
    process = start()
    assert process.wait() == 1, process.output()
    assert cause in process.output()
    after = contents(directory)
    assert [path for path in before | after if before.get(path) != after.get(path)] == []
    return process.output()

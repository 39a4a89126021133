"""Where the time of a recovery goes: how far the waiting payments have come, and who computed."""
import contextlib
import threading
import time
from pathlib import Path
from typing import NamedTuple

from audit import IDS_EACH, SECOND, Audit, Entry, Figures
from harness import Process

BETWEEN_SAMPLES_S = 0.05
SAMPLES = 120


class Spent(NamedTuple):
    name: str
    ran: int
    waited: int  # For a core.


def name_of(task: Path) -> str:
    leader = task.parents[1]
    name = (task / "comm").read_text().strip()
    is_own = name != (leader / "comm").read_text().strip()
    return name[-10:] if is_own else "main" if task.name == leader.name else "thread"


def threads_of(process: Process) -> list[Spent]:
    found = []
    tasks = Path(f"/proc/{process.pid}/task").glob("*")
    for task in sorted(tasks, key=lambda each: int(each.name)):
        with contextlib.suppress(OSError):
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
            found.append(Spent(name_of(task), ran, waited))
    return found


class Watch:
    """Samples the threads of the processes that have just started."""

    def __init__(self, parts: list[Process]) -> None:
        self.samples: list[tuple[int, list[list[Spent]]]] = []
        threading.Thread(target=self._sample, args=(parts,), daemon=True).start()

    def _sample(self, parts: list[Process]) -> None:
        for _ in range(SAMPLES):
            time.sleep(BETWEEN_SAMPLES_S)
            self.samples.append((time.monotonic_ns(), list(map(threads_of, parts))))

    def until(self, end: float) -> str:
        """Seconds that each busy thread ran and waited for a core, in the first and last part."""
        _, parts = min(self.samples, key=lambda sample: abs(sample[0] - end))
        texts = []
        for number in sorted({0, len(parts) - 1}):
            spent = parts[number]
            texts.append(f"part {number} " + " ".join(
                f"{name} {ran / SECOND:.2f}+{waited / SECOND:.2f}"
                for name, ran, waited in spent if ran >= max(spent, key=lambda s: s.ran).ran / 4))
        return "; ".join(texts)


def spread(times: list[int], since: int) -> str:
    """When the first, half, 90% and 99.9% had come."""
    times = sorted(each for each in times if each > since) or [since]
    return "/".join(f"{(times[int((len(times) - 1) * share)] - since) / SECOND:.2f}"
                    for share in (0, 0.5, 0.9, 0.999))


def describe(audit: Audit, struck: int, back: int, figures: Figures,
             watch: Watch | None) -> str:
    def seconds(name: str) -> str:
        return "never" if figures[name] is None else f"{figures[name]:.2f}"

    end = back + (figures["resume_p999_s"] or 0) * SECOND
    text = (f"p50 {seconds('resume_p50_s')} p99.9 {seconds('resume_p999_s')} "
            f"max {seconds('resume_max_s')} backlog {seconds('backlog_p99_s')}")
    if watch:
        first: dict[int, Entry] = {}
        for each in audit.payments:
            if each.due <= back and each.answered > struck and each.id not in audit.ignored:
                first.setdefault(each.id // IDS_EACH, each)
        debits = [audit.ledger[each.id][0].began for each in first.values()
                  if each.id in audit.ledger]
        replies = sum(back < each.answered <= end for each in audit.payments)
        text += (f"\n  {len(first)} waited; debited {spread(debits, back)}"
                 f" replied {spread([each.answered for each in first.values()], back)};"
                 f" {replies} replies\n  {watch.until(end)}")
    return text

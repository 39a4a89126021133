"""Judges how long terminals waited while no fault was in progress."""
import math
from collections.abc import Iterator

from .channel import Record
from .excuses import RESUME_SECONDS, Excuses
from .habits import HABITS
from .history import Story

LONG_WAIT = "main job: a long wait with everything up (K65)"
OWN_SECONDS = 7  # The longest that a terminal takes to send its requests, if it is not prompt.


class Waits:
    def __init__(self, excuses: Excuses) -> None:
        self.excuses = excuses
        self.spells = list(self.spells_without_a_fault())

    def spells_without_a_fault(self) -> Iterator[tuple[float, float]]:
        since = 0.0
        for start, end in sorted((span["start"], span["end"])
                                 for span in self.excuses.of("fault", "outage")):
            if since < start:
                yield since, start
            since = max(since, end)
        yield since, math.inf

    def is_slow_after_one_fault(self, record: Record) -> bool:
        """In the trials that have one fault at a time, each followed by a calm."""
        return HABITS[record.habit].is_prompt and any(
            min(end, calm["end"]) - max(start, calm["start"]) > RESUME_SECONDS
            for start, end in record.waits for calm in self.excuses.of("calm"))

    def timer_fires_by(self, start: float, time: float) -> float:
        """A bad link backs any TCP's timer off, by about as long as it has waited."""
        return max((2 * span["end"] - start for span in self.excuses.of("bad link")
                    if start < span["end"] <= time), default=start)

    def longest(self, record: Record) -> tuple[float, float]:
        """The longest that it waited with everything up, and when that was over."""
        return max(((min(end, until) - max(start, since, self.timer_fires_by(start, since)),
                     min(end, until))
                    for start, end in record.waits for since, until in self.spells), default=(0, 0))

    def kind_of(self, story: Story) -> str:
        """Where to begin tracing it. This excuses nothing."""
        _, end = self.longest(story.record)
        if story.record.habit == "corked":
            return "corked (K34)"
        if story.durable.at(end - 1)[0] == 0:
            return "a first request (AA3)"
        return "other" if story.has_timestamps else "no timestamps (K33)"

    def too_long(self, record: Record) -> float:
        """Its longest such wait, if that is over the limit."""
        limit = RESUME_SECONDS + OWN_SECONDS * (not HABITS[record.habit].is_prompt)
        longest, _ = self.longest(record)
        return longest if longest > limit else 0

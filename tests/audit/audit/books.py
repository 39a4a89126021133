"""Compares what the back end and the upstream got with what the terminals asked for and heard."""
import json
import math
import struct
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from .excuses import MARGIN_SECONDS, OLD_STORE, Excuses
from .history import Story

DAMAGED = 2**64 - 1  # What the handlers log in place of a damaged record.


@dataclass
class Books:
    folder: Path
    stories: list[Story]
    excuses: Excuses
    findings: defaultdict[str, list[str]]
    counts: Counter[str]

    def check(self) -> None:
        if (self.folder / "records").exists():
            self.check_records()
        if (self.folder / "payments").exists():
            paid = self.check_payments()
            if self.excuses.of("trial")[0]["steps"]:
                self.check_steps(paid)

    def check_records(self) -> None:
        """The back end gets each request once and in order, if it ignores numbers that it knows.

        Only a stale store may mark a record as damaged, and it must for each one that it has lost.
        """
        seen: dict[tuple[int, int], tuple[int, int]] = {}
        requests: Counter[int] = Counter()
        reported: set[tuple[int, int]] = set()
        for store, number, session, request in struct.iter_unpack(
                "4Q", (self.folder / "records").read_bytes()):
            if request == DAMAGED and self.excuses.of("old store"):
                reported.add((store, number))
                continue
            if (store, number) not in seen:
                seen[store, number] = session, requests[session]
                requests[session] += 1
            if seen[store, number] != (session, request):
                self.findings["server: a wrong record"].append(f"{store} {number} {request=}")
        self.counts["records"], self.counts["records in doubt"] = len(seen), len(reported)
        lost = 0
        for story in self.stories:
            # A rollback takes the records that the back end had yet to get, and the session too,
            # unless that has just ended.
            rolled_back = story.reset < math.inf and any(
                loss.reason == OLD_STORE and self.excuses.is_timely(story, loss)
                for loss in self.excuses.losses(story)) or any(
                span["start"] - 1 < story.record.ended < span["end"] + 1
                and story.durable.was_saved(span["copied"], span["end"])
                for span in self.excuses.of("old store"))
            missing = max(0, story.record.replies - requests[story.durable.session])
            if missing and not rolled_back:
                self.findings["server: a reply without its record"].append(str(story))
            lost += missing * rolled_back
        self.counts["records lost in a restore"] = lost
        if lost > len(reported):
            self.findings["server: a restore lost more records than it reported"].append(
                f"{lost} against {len(reported)}")

    def check_payments(self) -> Counter[int]:
        """The upstream gets each request once and in order, whatever was restored or reset."""
        paid: Counter[int] = Counter()
        for session, number in struct.iter_unpack("2Q", (self.folder / "payments").read_bytes()):
            if number != paid[session]:
                self.findings["promise 2: a payment twice or out of order"].append(
                    f"{session=:x} {number=} after {paid[session]}")
            paid[session] = max(paid[session], number + 1)
        self.counts["payments"] = paid.total()
        for story in self.stories:
            if paid[story.durable.session] < story.record.replies:
                self.findings["promise 2: a reply without its payment"].append(str(story))
        return paid

    def check_steps(self, paid: Counter[int]) -> None:
        """Even if the terminal has left, each message that was acknowledged gets its step.

        The closed step follows, and lists whatever the terminal has not acknowledged.
        """
        unlisted: Counter[int] = Counter()
        for session, sent, listed in struct.iter_unpack(
                "3Q", (self.folder / "closings").read_bytes()):
            unlisted[session] = max(unlisted[session], sent - listed)
        self.counts["closed steps"] = len(unlisted)
        still_open = {int(each["id"], 16)
                      for each in json.loads((self.folder / "sessions.json").read_text())}
        finished, = self.excuses.times("finished")
        for story in self.stories:
            record, session = story.record, story.durable.session
            if unlisted.get(session, 0) > story.delivered:
                self.findings["steps: a message neither acknowledged nor listed"].append(
                    f"{story} delivered={story.delivered} unlisted={unlisted[session]}")
            # A store that is rolled back forgets its steps.
            if story.outbound or record.ended > finished - MARGIN_SECONDS or any(
                    span["copied"] < record.ended + self.excuses.hold_seconds
                    and record.began < span["end"] for span in self.excuses.of("old store")):
                continue
            if paid[session] < record.requests - sum(
                    end > story.acknowledged for end in record.unanswered_ends):
                self.findings["steps: an acknowledged payment never posted"].append(str(story))
            if record.pushes and session not in unlisted and session not in still_open:
                self.findings["steps: no closed step"].append(str(story))

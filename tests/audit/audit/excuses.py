"""The only ways in which a session may end early. Each rests on promise 4 or on an exception."""
import itertools
import json
import re
import tomllib
from pathlib import Path
from typing import Any

from .history import Story

RESUME_SECONDS = 3  # The application is down until it has resumed, which may take this long.
DAEMON_SECONDS = 15  # The longest that a trial leaves a timer without a daemon or a link.
QUIET_SECONDS = 2  # A new table takes no proof for this long.
CRAWL_SECONDS = 30


class Excuses:
    def __init__(self, folder: Path) -> None:
        configuration = tomllib.loads((folder / "holdfast.toml").read_text())
        self.hold_seconds: int = configuration["service"][0]["hold_seconds"]
        self.spans: list[dict[str, Any]] = json.loads((folder / "spans.json").read_text())
        self.events = [line.split(" ", 1) for line in (folder / "events").read_text().splitlines()]
        self.sockets = (folder / "sockets").read_text()  # As `ss` showed them at the end.
        self.greetings: list[float] = []  # When the host sent a SYN-ACK, to anyone.

    def times(self, *beginnings: str) -> list[float]:
        return [float(time) for time, event in self.events if event.startswith(beginnings)]

    def of(self, kind: str) -> list[dict[str, Any]]:
        return [span for span in self.spans if span["kind"] == kind]

    def met(self, story: Story, kind: str) -> list[dict[str, Any]]:
        return [span for span in self.of(kind)
                if story.record.began < span["end"] and span["start"] < story.record.ended]

    def during(self, kind: str, time: float, margin: float = 0) -> bool:
        return any(span["start"] <= time <= span["end"] + margin for span in self.of(kind))

    def may_be_plain(self, story: Story) -> bool:
        """Whether it opened outside a canary, so that no promise covers it."""
        return any(
            story.record.address in span["addresses"] and span["start"] < story.greeted
            for span in self.met(story, "canary"))

    def is_orphan(self, story: Story) -> bool:
        """Whether an owner may have died between its handshake and the storing of its ticket."""
        stored = [*story.durable.times[1:], story.record.ended][0]
        return any(span["start"] < stored and story.greeted < span["end"] + 1
                   for span in self.of("outage") + self.of("lost owner"))

    def losses(self, story: Story) -> list[tuple[str, float]]:
        """Promise 4: the state of this very session that was lost, and when. Earliest first."""
        durable, found = story.durable, []
        for span in self.met(story, "lost table"):
            if (story.greeted < span["end"] and not durable.is_stored(span["end"])
                    and (self.is_orphan(story) or self.of("cookies") or story.outbound)):
                found.append(("table lost before its ticket was stored", span["end"]))
        if story.outbound and self.is_orphan(story):
            found.append(("dialled by an owner that never stored it", story.greeted))
        for span in self.met(story, "old store"):
            if durable.at(span["copied"]) != durable.at(span["end"]):
                found.append(("store rolled back over its progress", span["end"]))
            elif durable.is_stored(span["end"]) and not durable.is_stored(span["copied"]):
                found.append(("store rolled back over its ticket", span["end"]))
        for span in self.met(story, "damaged store"):
            if durable.batches & {tuple(batch) for batch in span["batches"]}:
                found.append(("one of its batches damaged", span["end"]))
            elif any(store in span["wholly"] for store, _ in durable.batches):
                found.append(("two batches in a row of its store damaged", span["end"]))
        for span in self.met(story, "deleted store"):
            if any(store == span["store"] for store, _ in durable.batches):
                found.append(("store deleted", span["end"]))
            elif story.greeted < span["end"] and not durable.is_stored(span["start"]):
                found.append(("a store deleted before its ticket was stored", span["end"]))
        for span in self.met(story, "late return"):
            if (story.greeted < span["start"] + 1
                    and story.record.ended > span["start"] + self.hold_seconds - 1):
                found.append(("no application within the hold time", span["end"]))
        # A session that has since been acknowledged for new input has outlived that loss.
        return sorted((loss for loss in found if story.acknowledged <= durable.at(loss[1])[0]),
                      key=lambda loss: loss[1])

    def is_doubtful(self, story: Story) -> bool:
        """Promise 4: rebuilt with no witness, it had input in flight and no retry in the hold time.

        Nothing then tells its store from one that is stale by that input.
        """
        rebuilds = [span["end"] for span in self.met(story, "blind") if span["end"] < story.reset]
        if story.reason != "unproven" or not rebuilds:
            return False
        # Each owner writes the witness afresh, so harm from before its last one does not count.
        owned = max((time for time in self.times("started gateway")
                     if time < story.durable.last_progress()), default=0)
        rebuilt = max(rebuilds)
        unwitnessed = any(owned < time < rebuilt
                          for time in self.times("tear_witness", "delete_witness"))
        table_born = max((span["end"] for span in self.met(story, "lost table")
                          if span["start"] < story.reset), default=0)
        resumed = max(rebuilt, table_born)
        return (unwitnessed and story.input_end > story.durable.at(story.reset)[0]
                and story.last_input < max(rebuilt, table_born + QUIET_SECONDS)
                and 0 <= story.reset - resumed - self.hold_seconds <= DAEMON_SECONDS)

    def for_reset(self, story: Story) -> str | None:
        record = story.record
        if record.misbehaved:
            return "its own malformed header"
        if any(span["address"] == record.address and story.greeted < span["end"]
               for span in self.met(story, "operator's reset")):
            return "the operator's command"
        if (self.met(story, "bypass") and story.reason == "filter_bypassed"
                or any(self.during("bypass", time, 1) for time in (story.greeted, story.reset))):
            return "the filter was detached by force"
        if self.of("small table") and not (record.received or story.acknowledged
                                           or story.durable.is_stored(record.ended)):
            return "refused by a full table"
        if self.is_doubtful(story):
            return "witness and table lost, and no retry within the hold time"
        return next((kind for kind, _ in self.losses(story)), None)

    def for_refusal(self, story: Story) -> str | None:
        detached = self.during("bypass", story.record.ended, 1)
        return "the filter was detached by force" if detached else None

    def is_corked(self, story: Story) -> bool:
        """Its kernel has nothing in flight, and keeps less than a segment from an open window."""
        record, (finished,) = story.record, self.times("finished")
        found = re.search(
            rf"ESTAB +0 +(\d+) +\[?{re.escape(record.address)}]?:{record.port} .*timer:\(persist.*"
            r"\n.* mss:(\d+) .* notsent:\1 .* snd_wnd:(\d+)", self.sockets)
        if record.habit != "corked" or not found:
            return False
        kept, segment, window = map(int, found.groups())
        return (kept < segment <= window
                and story.durable.at(finished) == (record.sent - kept, record.received))

    def was_aborted_unheard(self, story: Story) -> bool:
        """Its ticket went with the abort and its tombstone with the table, so nothing names it."""
        return story.record.misbehaved and self.during("bad link", story.reset) and any(
            max(story.reset, story.record.ended - self.hold_seconds) < span["end"]
            for span in self.met(story, "lost table"))

    def for_waiting(self, story: Story) -> str | None:
        if self.met(story, "lost table") and any(story.record.ended < time + self.hold_seconds
                                                 for _, time in self.losses(story)):
            return "state and table lost, and the hold time is not over"
        if self.was_aborted_unheard(story):
            return "the link took its RST, the table was lost, and the hold time is not over"
        if self.is_corked(story):
            return "resumed, and waiting for the timer of its own cork"
        sips = [*story.sips.values(), story.record.ended]
        if sips[0] < story.record.ended - CRAWL_SECONDS and all(
                later - earlier < RESUME_SECONDS for earlier, later in itertools.pairwise(sips)):
            return "resumed, and still getting all that its own small window admits"
        return None

    def has_no_listener(self, time: float) -> bool:
        """A gateway that has started still needs the daemon in order to listen."""
        frozen_early = [span for span in self.of("frozen") if not span["listening"]]
        for outage in self.of("outage") + frozen_early:
            end = outage["end"]
            for absence in self.of("no daemon"):
                if absence["start"] < end + 1:
                    end = max(end, absence["end"])
            if outage["start"] <= time <= end + RESUME_SECONDS:
                return True
        return False

    def has_greeted(self, since: float, until: float) -> bool:
        return any(since < each < until for each in self.greetings)

    def awaits_daemon(self, time: float) -> bool:
        """A successor has taken over, and the daemon has gone before it could listen."""
        return any(absence["start"] < lost["end"] + 1 and lost["start"] < min(time, absence["end"])
                   and absence["start"] <= time <= absence["end"] + RESUME_SECONDS
                   and not self.has_greeted(max(lost["start"], absence["start"]), time)
                   for lost in self.of("lost owner") for absence in self.of("no daemon"))

    def is_uncovered(self, time: float) -> bool:
        """No listener can be reached through a new interface until the filter is on it."""
        return any(span["start"] <= time <= span["end"] + RESUME_SECONDS
                   and not self.has_greeted(span["end"], time) for span in self.of("new link"))

    def for_time_out(self, story: Story) -> str | None:
        if not story.unanswered:
            lost = self.losses(story) and self.during("bad link", story.reset)
            return "the link took its RST, and it never spoke again" if lost else None
        if not story.record.connected and all(
                self.has_no_listener(time) or self.awaits_daemon(time) or self.is_uncovered(time)
                or self.during("bad link", time)
                for time in story.unanswered):
            return "never a session: no SYN of its met a listener"
        last = story.unanswered[-1]
        if self.during("blind", last, RESUME_SECONDS):
            return "exception 2: table lost and application down"
        if self.losses(story) and self.met(story, "lost table") or self.was_aborted_unheard(story):
            return "state and table lost, and it never spoke after the hold time"
        return None

    def is_overdue(self, story: Story) -> bool:
        """Promise 4: whether a session that was lost had to wait too long for its RST."""
        losses, patience = self.losses(story), self.hold_seconds + DAEMON_SECONDS
        if not losses:
            return False
        if not self.met(story, "lost table"):
            return min(story.reset, story.record.ended) > losses[-1][1] + patience
        # Nothing may name the terminal now, so the reset is owed only to one that speaks.
        return any(time > losses[-1][1] + patience and time < story.record.ended - 1
                   and not self.during("lost table", time, patience)
                   and not self.during("bad link", time, 1) for time in story.unanswered)

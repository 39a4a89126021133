"""The only ways in which a session may end early.

Each rests on promise 4 or on an exception to promise 3, and names one fault of the schedule. The
evidence is the schedule, the wire and what was synced. What the daemon says is never asked.
"""
import json
import math
import tomllib
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

from .history import Story

RESUME_SECONDS = 3  # The application is down until it has resumed, which may take this long.
MARGIN_SECONDS = 5  # For resets that are paced, and a link that is being replaced.

Span = dict[str, Any]


class Reason(NamedTuple):
    name: str
    budget: float  # What one fault may cost, as a share of the trial's terminals.
    nameless: bool = False  # Nothing but its store may name the peer, until that speaks.


# Terminals that come and go can each lose more than one session to a fault.
REBOOT = Reason("a reboot", 1.2, nameless=True)
OLD_STORE = Reason("a store rolled back over its progress", 1.2)
STRANDED = Reason("the switch's own abort, as its payment's upstream was lost", 1.2)
DAMAGED_STORE = Reason("one of its batches damaged", 1.2)
DELETED_STORE = Reason("its store deleted", 1.2)
DAMAGED_RECORD = Reason("a version record damaged", 0, nameless=True)
# Or each terminal that comes and goes, if those are more: any of them may dial during an outage.
NO_VERSION = Reason("the table lost before it had a version", 0.5, nameless=True)
HANDSHAKE = Reason("its process ended during its TLS handshake", 1.2)
LATE_RETURN = Reason("no application within the hold time", 1.2)
BYPASS = Reason("hooks and ruleset removed while no daemon ran", 1.5)
OPERATOR = Reason("the operator's command", 0.5)
# For each second of the trial. A terminal that is refused dials about three times a second.
FULL_TABLE = Reason("refused by a full table", 0.5)
# A closed port refuses every SYN, so this is bounded by time and not by a count.
CLOSED_PORT = Reason("never a session: nothing listened, and none was held", math.inf)
NOBODY_RUNNING = Reason("the table lost, with neither daemon nor application running", 1)
DEAD_LINK = Reason("a dead link took each of its RSTs, and it never spoke again", 0.2)
CANARY = Reason("opened outside a canary", 2)


class Excuse(NamedTuple):
    reason: Reason
    span: Span

    def budget(self, terminals: int) -> float:
        return float(self.span.get("budget", self.reason.budget * terminals))


def is_refused(story: Story) -> bool:
    record = story.record
    return not (record.received or story.acknowledged or story.durable.is_stored(record.ended))


class Excuses:
    def __init__(self, folder: Path) -> None:
        self.admitted: list[Story] = []  # Every connection that may have had an entry.
        configuration = tomllib.loads((folder / "holdfast.toml").read_text())
        self.hold_seconds: int = configuration["service"][0]["hold_seconds"]
        self.spans: list[Span] = json.loads((folder / "spans.json").read_text())
        self.events = [line.split(" ", 1) for line in (folder / "events").read_text().splitlines()]

    def times(self, *beginnings: str) -> list[float]:
        return [float(time) for time, event in self.events if event.startswith(beginnings)]

    def of(self, *kinds: str) -> list[Span]:
        return [span for span in self.spans if span["kind"] in kinds]

    def met(self, story: Story, kind: str) -> list[Span]:
        return [span for span in self.of(kind)
                if story.record.began < span["end"] and span["start"] < story.record.ended]

    def at(self, time: float, *kinds: str, margin: float = 0) -> Span | None:
        return next((span for span in self.of(*kinds)
                     if span["start"] <= time <= span["end"] + margin), None)

    def canary(self, story: Story) -> Excuse | None:
        """No promise covers a session that the operator left unprotected."""
        return next((Excuse(CANARY, span) for span in self.met(story, "canary")
                     if story.record.address in span["addresses"]
                     and span["start"] < story.greeted), None)

    def deaths(self, story: Story) -> list[Span]:
        """The faults that can have ended a process that had this session, or kept one from it."""
        return [span for span in self.of("outage", "lost owner")
                if story.greeted < span["end"] + RESUME_SECONDS
                and span["start"] < story.record.ended]

    def losses(self, story: Story) -> Iterator[Excuse]:
        """Promise 4: the faults that took state of this very session."""
        durable, trial = story.durable, self.of("trial")[0]
        for span in self.met(story, "reboot"):
            yield Excuse(REBOOT, span)
        for span in self.met(story, "lost table"):
            # A running application saves it, unless an earlier session's record has its port, or
            # the socket came from a SYN cookie and so cannot show that it was protected.
            if story.greeted < span["end"] and not durable.is_stored(span["end"]) and (
                    self.deaths(story) or self.met(story, "frozen") or story.follows_another
                    or trial["cookies"]):
                share = max(NO_VERSION.budget, trial["coming and going"])
                yield Excuse(NO_VERSION, span | {"budget": share * trial["terminals"]})
        if story.was_shaking_hands:
            yield from (Excuse(HANDSHAKE, span) for span in self.deaths(story))
        for span in self.met(story, "old store"):
            # The last batch of a fork's other branch was never synced, so nothing notes it.
            if (span["forked"] or durable.was_saved(span["copied"], span["end"])
                    or not durable.is_stored(span["end"])):
                yield Excuse(OLD_STORE, span)
        for span in self.met(story, "damaged store"):
            if durable.batches & {tuple(batch) for batch in span["batches"]} or any(
                    store in span["wholly"] for store, _ in durable.batches):
                yield Excuse(DAMAGED_STORE, span)
        for span in self.met(story, "deleted store"):
            if any(store == span["store"] for store, _ in durable.batches) or (
                    story.greeted < span["end"] and not durable.is_stored(span["start"])):
                yield Excuse(DELETED_STORE, span)
        for span in self.met(story, "damaged records"):
            yield Excuse(DAMAGED_RECORD, span)
        for span in self.met(story, "late return"):
            if story.record.ended > max(span["start"], story.greeted) + self.hold_seconds - 1:
                yield Excuse(LATE_RETURN, span)

    def deadline(self, loss: Span, *also: str) -> float:
        """For the RST. A new table or a daemon's return may start the hold again."""
        patience = self.hold_seconds + MARGIN_SECONDS
        deadline: float = loss["end"] + patience
        delays = self.of("lost table", "no daemon", "reload", *also)
        for span in sorted(delays, key=itemgetter("start")):
            if loss["start"] < span["end"] and span["start"] < deadline:
                deadline = max(deadline, span["end"] + patience)
        return deadline

    def search_at(self, time: float) -> Span | None:
        """With neither entry nor record no ACK is safe, so a bare SYN asks where the RST must go.

        But for a reboot, a terminal has a third of the hold time to redial first.
        """
        return next((span for span in self.of("reboot", "lost table")
                     if span["start"] + self.hold_seconds / 3 * (span["kind"] != "reboot") < time
                     < self.deadline(span, "outage")), None)

    def is_timely(self, story: Story, loss: Excuse) -> bool:
        # A session that has since been acknowledged for new input has outlived that loss.
        if loss.reason != HANDSHAKE and story.acknowledged > story.durable.at(loss.span["end"])[0]:
            return False
        deadline, reset = self.deadline(loss.span), min(story.reset, story.record.ended)
        if reset <= deadline:
            return reset >= loss.span["start"]
        return loss.reason.nameless and not story.durable.is_stored(reset) and not any(
            deadline < time < reset - 1 and not self.at(time, "bad link", "no daemon", margin=1)
            for time in story.ignored)

    def most_entries(self, time: float) -> int:
        """That the table can have held, by the wire: sessions, and tombstones that may be left."""
        linger = 2 * self.hold_seconds + MARGIN_SECONDS + sum(
            span["end"] - span["start"] for span in self.of("no daemon"))
        return sum(story.greeted <= time and (time < story.record.ended + linger
                                              or story.record.ending == "vanish")
                   for story in self.admitted)

    def strandings(self, story: Story, reset: float) -> Iterator[Excuse]:
        """A switch cannot tell whether such a payment was made, so it resets the terminal."""
        waiting = list(enumerate(story.record.unanswered_ends, story.record.replies))
        upstreams = [each for each in self.admitted
                     if each.outbound and each.record.ending == "stay"]
        for upstream in upstreams:
            # A successor syncs the last batch again, at about the time of that reset.
            taken = story.durable.at(upstream.reset + 0.1)[0]
            if any(end <= taken and not any(
                    [story.durable.session, number] in other.record.payments
                    for other in upstreams if other is not upstream) for number, end in waiting):
                for reason, span in self.losses(upstream):
                    if (reason in (OLD_STORE, DAMAGED_STORE)
                            and upstream.reset <= reset <= self.deadline(span)):
                        yield Excuse(STRANDED, span)

    def for_reset(self, story: Story) -> Excuse | None:
        record, reset = story.record, min(story.reset, story.record.ended)
        for span in self.met(story, "operator's reset"):
            if span["address"] == record.address and reset < span["end"] + MARGIN_SECONDS:
                return Excuse(OPERATOR, span)
        for span in self.of("bypass"):
            if record.began < span["end"] + 1 and 0 < reset - span["start"] and (
                    reset < span["end"] + MARGIN_SECONDS):
                return Excuse(BYPASS, span)
        for span in self.of("small table"):
            if is_refused(story) and self.most_entries(reset) >= span["entries"]:
                seconds = self.times("finished")[0] - float(self.events[0][0])
                budget = FULL_TABLE.budget * self.of("trial")[0]["terminals"] * seconds
                return Excuse(FULL_TABLE, span | {"budget": budget})
        losses = [loss for loss in self.losses(story) if self.is_timely(story, loss)]
        losses = losses or list(self.strandings(story, reset))
        # Any session can claim a damaged record, so that excuse comes last.
        return max(losses, key=lambda loss: (loss.reason != DAMAGED_RECORD, loss.span["start"]),
                   default=None)

    def for_refusal(self, story: Story) -> Excuse | None:
        """A closed port may refuse only once no session is held, and until a gateway listens."""
        time = story.record.ended
        if not self.at(time, "outage", "lost owner", "slow disk", margin=RESUME_SECONDS):
            return None
        if span := self.at(time, "bypass", margin=1):
            return Excuse(CLOSED_PORT, span)
        return next((Excuse(CLOSED_PORT, span) for span in self.of("reboot", "late return")
                     if span["start"] < time and not any(
                         span["end"] < other.greeted < story.record.began
                         for other in self.admitted)), None)

    def took_every_reset(self, story: Story) -> Span | None:
        spans = [self.at(time, "dead link") for time in story.resets]
        return spans[0] if spans and all(spans) else None

    def for_time_out(self, story: Story) -> Excuse | None:
        if not story.unanswered:
            span = self.took_every_reset(story)
            return Excuse(DEAD_LINK, span) if span and self.for_reset(story) else None
        last = story.unanswered[-1]
        absence = self.at(last, "no daemon", margin=1)
        if absence and self.at(last, "outage", "lost owner", "frozen", margin=RESUME_SECONDS):
            for span in self.of("lost table"):
                if span["start"] < absence["end"] and absence["start"] < span["end"]:
                    return Excuse(NOBODY_RUNNING, span)
        return None

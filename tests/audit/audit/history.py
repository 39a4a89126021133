"""Joins a finished run's three records into one Story for each session of a terminal."""
import bisect
import json
import math
import struct
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from operator import itemgetter
from pathlib import Path

from harness.network import PORT

from .channel import Record
from .habits import HABITS
from .recorder import ACK, FIN, RST, SYN, Segment, Terminal, packed

_IMAGE, _INPUT_ENDED, _OUTPUT_ENDED, _DISCARDING = 1, 8, 16, 128


def distance(number: int, base: int) -> int:
    return (number - base + 2**31) % 2**32 - 2**31


@dataclass
class Durable:
    """How far a session's two streams were on disk, over time. An end counts as one byte."""
    host_isn: int | None = None
    session: int = 0
    closed: float = math.inf  # When the application durably closed it, and so gave up its input.
    times: list[float] = field(default_factory=lambda: [0.0])
    offsets: list[tuple[int, int]] = field(default_factory=lambda: [(0, 0)])
    batches: set[tuple[int, int]] = field(default_factory=set)  # Store id and sequence number.

    def add(self, time: float, taken: int, given: int) -> None:
        self.times.append(time)
        self.offsets.append((max(taken, self.offsets[-1][0]), max(given, self.offsets[-1][1])))

    def at(self, time: float) -> tuple[int, int]:
        return self.offsets[bisect.bisect(self.times, time) - 1]

    def was_saved(self, since: float, until: float) -> bool:
        return bisect.bisect(self.times, since) < bisect.bisect(self.times, until)

    def is_stored(self, time: float) -> bool:
        return bisect.bisect(self.times, time) > 1


def read_durable(path: Path) -> defaultdict[tuple[Terminal, int], Durable]:
    """Keyed by the terminal and its initial sequence number."""
    sessions: defaultdict[tuple[Terminal, int], Durable] = defaultdict(Durable)
    by_id: dict[int, Durable] = {}
    for time, session, taken, given, flags, store, batch, ticket in sorted(
            struct.iter_unpack("q6Q32s40x", path.read_bytes()), key=itemgetter(0)):
        if flags & _IMAGE:
            address, host_port, port, host_isn, isn = struct.unpack(">16sHH4xII", ticket)
            by_id[session] = sessions[(address, port, host_port), isn]
            by_id[session].host_isn, by_id[session].session = host_isn, session
        if session in by_id:
            if flags & _OUTPUT_ENDED and flags & _DISCARDING:
                by_id[session].closed = min(by_id[session].closed, time / 1e9)
            by_id[session].batches.add((store, batch))
            by_id[session].add(time / 1e9, taken + bool(flags & _INPUT_ENDED),
                               given + bool(flags & _OUTPUT_ENDED))
    return sessions


@dataclass
class Story:
    record: Record
    durable: Durable = field(default_factory=Durable)
    isn: int | None = None
    greeted: float = math.inf  # When the host first answered its SYN.
    first_output: int | None = None  # The sequence number that the terminal agreed to.
    reset: float = math.inf  # When the host first sent it a RST.
    dialled: list[float] = field(default_factory=list)  # Its SYNs.
    resets: list[float] = field(default_factory=list)  # Each time that it did.
    follows_another: bool = False  # On the same pair of addresses.
    delivered: int = 0  # How much output it has acknowledged.
    own_reset: float = math.inf  # When it first sent one itself, having connected.
    unanswered: list[float] = field(default_factory=list)  # Its segments since the host's last.
    acknowledged: int = 0  # How much of its input the host has acknowledged.
    has_timestamps: bool = False  # The host has sent it one.
    closed: bool = False  # The host has sent it a FIN.
    ignored: list[float] = field(default_factory=list)  # What was unanswered at the first RST.
    reason: str = "no record"  # What `holdfast resets` says. It is shown, and never believed.

    @property
    def outbound(self) -> bool:
        return self.record.host_port != PORT

    def __str__(self) -> str:
        return (f"{self.record} isn={self.isn} greeted={self.greeted} rst={self.reset} "
                f"stored={self.durable.times[1:2]} durable={self.durable.offsets[-1]} "
                f"reason={self.reason} unanswered={self.unanswered[:1] + self.unanswered[1:][-1:]}")

    @property
    def was_shaking_hands(self) -> bool:
        """The host had not saved the end of its TLS handshake when it reset it."""
        return not self.record.pushes and self.durable.at(self.reset)[0] < self.record.handshake

    def note_delivery(self, segment: Segment) -> None:
        if not segment.from_host and segment.flags & ACK and self.first_output is not None:
            self.delivered = max(self.delivered, distance(segment.ack, self.first_output))

    def hear(self, segment: Segment) -> None:
        self.note_delivery(segment)
        if segment.from_host and segment.flags & SYN:
            self.has_timestamps |= 8 in segment.options_by_kind()
        if not segment.from_host:
            if self.first_output is None and segment.flags & (ACK | SYN) == ACK:
                self.first_output = segment.ack
            if segment.flags & RST and self.first_output is not None:
                self.own_reset = min(self.own_reset, segment.time)
            if segment.flags & SYN:
                self.dialled.append(segment.time)
            self.unanswered.append(segment.time)
            return
        if self.reset == math.inf:
            self.ignored = self.unanswered.copy()
        self.unanswered.clear()
        self.closed |= bool(segment.flags & FIN)
        if segment.flags & (ACK | RST) == ACK and self.isn is not None:
            if (offset := distance(segment.ack, self.isn + 1)) <= self.record.sent + 1:
                self.acknowledged = max(self.acknowledged, offset)
        if segment.flags & SYN and distance(segment.ack, self.isn or 0) == 1:
            self.greeted = min(self.greeted, segment.time)
        # A RST on a reused port may be meant for an earlier session. Its number tells.
        if segment.flags & RST and self.first_output is not None:
            if (0 <= distance(segment.seq, self.first_output) <= self.record.received + 1
                    or not HABITS[self.record.habit].reuses_port):
                self.reset = min(self.reset, segment.time)
                self.resets.append(segment.time)


def terminal_of(listed: dict[str, str]) -> Terminal:
    """Of a session in the JSON of `holdfast sessions` or `resets`."""
    (address, port), (_, host_port) = (listed[end].rsplit(":", 1) for end in ("peer", "local"))
    return packed(address.strip("[]")), int(port), int(host_port)


class History:
    def __init__(self, folder: Path) -> None:
        self.durable = read_durable(folder / "durable")
        self.stories: defaultdict[Terminal, list[Story]] = defaultdict(list)
        self.latest: dict[Terminal, Story] = {}
        for log in folder.glob("terminals-*.jsonl"):
            for line in log.read_text().splitlines():
                record = Record(**json.loads(line))
                terminal = packed(record.address), record.port, record.host_port
                self.stories[terminal].append(Story(record))
        for reset in json.loads((folder / "resets.json").read_text() or "[]"):
            time = datetime.fromisoformat(reset["time"]).timestamp()
            story = self.story_at(terminal_of(reset), time, margin=2)
            if story and reset["reason"] != "reset_by_peer":
                story.reason = reset["reason"]

    def story_at(self, terminal: Terminal, time: float, margin: float = 0) -> Story | None:
        return next((story for story in self.stories[terminal]
                     if story.record.began <= time <= story.record.ended + margin), None)

    def hear(self, segment: Segment) -> None:
        story = self.story_at(segment.terminal, segment.time)
        if story is None:
            if segment.terminal in self.latest:  # Its kernel can outlast a terminal's record.
                self.latest[segment.terminal].note_delivery(segment)
            return
        story.follows_another |= self.latest.get(segment.terminal, story) is not story
        self.latest[segment.terminal] = story
        if story.isn is None and segment.flags & SYN and not segment.from_host:
            story.isn, story.durable = segment.seq, self.durable[segment.terminal, segment.seq]
            if story.outbound:
                story.record.began = story.greeted = segment.time
                story.first_output = segment.ack
        if story.isn is not None:
            story.hear(segment)

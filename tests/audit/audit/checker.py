"""Judges a finished run from its files: the terminals' logs, the wire, and the disk's notes."""
import json
import re
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from harness.network import PORT

from .books import Books
from .excuses import Excuse, Excuses, is_refused
from .habits import HABITS, NO_MULTIPATH
from .history import History, Story, distance, terminal_of
from .recorder import ACK, ECE, FIN, SYN, Segment, Terminal, segments
from .waits import LONG_WAIT, Waits

_SHIFT = 2**30  # A protected socket sees the peer's numbers this much lower.
_CRASH = (r"^.*(?:killed by signal (?!9\b|15\b)|Traceback|Exception in thread|A fatal error"
          r"|in native method).*")


class Checker:
    def __init__(self, folder: Path) -> None:
        self.findings: defaultdict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.allowed: Counter[str] = Counter()  # Early ends, by their excuse.
        self.spent: Counter[tuple[str, float]] = Counter()  # The same, for each fault.
        self.folder, self.history = folder, History(folder)
        self.excuses, self.durable = Excuses(folder), self.history.durable
        self.waits = Waits(self.excuses)
        self.long_waits: defaultdict[str, list[float]] = defaultdict(list)  # By their kind.
        self.terminals: int = self.excuses.of("trial")[0]["terminals"]
        self.fins: dict[tuple[Terminal, int], float] = {}  # When each was last sent, by its number.
        self.heads: dict[tuple[Terminal, int], bytes] = {}
        self.is_encrypted = (folder / "tls.pem").exists()
        self.lacks_multipath = NO_MULTIPATH in (folder / "events").read_text()

    def run(self) -> None:
        every_isn: defaultdict[Terminal, list[int]] = defaultdict(list)
        for segment in segments(self.folder / "wire"):
            self.history.hear(segment)
            isns = every_isn[segment.terminal]
            if not segment.from_host and segment.flags & FIN:
                self.fins[segment.terminal, (segment.seq + segment.size) % 2**32] = segment.time
            if segment.from_host and isns:
                self.check_segment(segment, isns)
            elif not segment.from_host and segment.flags & SYN and segment.seq not in isns[-1:]:
                isns.append(segment.seq)
        stories = [story for each in self.history.stories.values() for story in each]
        self.excuses.admitted = [story for story in stories if not is_refused(story)]
        for story in stories:
            self.check_story(story)
        Books(self.folder, stories, self.excuses, self.findings, self.counts).check()
        self.check_leftovers()
        self.check_history()
        self.check_crashes()
        if paced := (self.folder / "daemon.log").read_text().count("will be paced"):
            self.counts["paced recoveries"] = paced
        if not self.counts["replies"] or not self.counts["segments"]:
            self.findings["rig: nothing was recorded"].append("")

    def check_segment(self, segment: Segment, isns: list[int]) -> None:
        if self.may_be_plain(segment.terminal, segment.time):
            return
        if self.excuses.at(segment.time, "bypass"):
            self.counts["segments in a bypass"] += 1
            return self.check_escaped(segment, isns)
        self.counts["segments"] += 1
        self.check_durability(segment, isns)
        self.check_flags(segment)
        self.check_repeat(segment)

    def check_escaped(self, segment: Segment, isns: list[int]) -> None:
        """It may have the socket's own numbers, but a peer must take its ACK for an old one."""
        def is_harmless(edge: int) -> bool:
            return any(distance(edge, isn + 1) <= self.may_acknowledge(segment, isn)
                       for isn in isns)

        if segment.flags & ACK and not all(map(is_harmless, [segment.ack, *segment.sack_edges()])):
            self.findings["promise 1: an escaped ACK beyond what was durable"].append(
                f"{segment} isn={isns[-1]} allowed={self.may_acknowledge(segment, isns[-1])}")

    def may_acknowledge(self, segment: Segment, isn: int) -> int:
        """An application that has closed commits nothing more, and the peer's FIN needs its ACK."""
        durable = self.durable[segment.terminal, isn]
        taken, _ = durable.at(segment.time)
        return taken + (durable.closed < segment.time
                        and (segment.terminal, (isn + 1 + taken) % 2**32) in self.fins)

    def may_be_plain(self, terminal: Terminal, time: float) -> bool:
        """Or an earlier session on that port, which may still be closing."""
        return bool(self.excuses.of("canary")) and any(
            story.record.began <= time and self.excuses.canary(story)
            for story in self.history.stories[terminal])

    def summary(self) -> str:
        verdict = f"see {self.folder}" if self.findings else "clean"
        lines = [f"{verdict} {dict(self.counts)}"]
        lines += [f"  allowed, {excuse}: {count}" for excuse, count in sorted(self.allowed.items())]
        lines += [f"  {NO_MULTIPATH}"] * self.lacks_multipath
        for finding, cases in self.findings.items():
            lines += [f"  {finding}: {len(cases)}", *(f"    {case}" for case in cases[:3])]
        lines += [f"  waits, {kind}: {len(seconds)}, of up to {max(seconds):.1f} s"
                  for kind, seconds in sorted(self.long_waits.items())]
        return "\n".join(lines)

    def check_story(self, story: Story) -> None:
        record = story.record
        self.counts.update(sessions=1, replies=record.replies, pushes=record.pushes,
                           bytes=record.sent + record.received)
        self.counts["longest wait"] = max(self.counts["longest wait"], int(record.longest_wait))
        if HABITS[record.habit].is_prompt:
            self.counts["of small requests"] = max(self.counts["of small requests"],
                                                   int(record.longest_wait))
        if fault := self.fault_in(story):
            self.findings[fault].append(str(story))
        if self.waits.is_slow_after_one_fault(record):
            self.findings["main job: a slow resume"].append(str(story))
        elif seconds := self.waits.too_long(record):
            self.findings[LONG_WAIT].append(f"{seconds:.1f} s, {story}")
            self.long_waits[self.waits.kind_of(story)].append(seconds)

    def check_leftovers(self) -> None:
        """A session that closed in order, long enough ago for every retry, is no longer listed."""
        listed = self.folder / "sessions.json"
        finished, = self.excuses.times("finished")
        for session in json.loads(listed.read_text()):
            stories = self.history.stories[terminal_of(session)]
            if session["state"] == "unprotected":
                if not self.may_be_plain(terminal_of(session), finished):
                    self.findings["daemon: an unprotected session"].append(str(session))
            elif any(story.record.result == "complete" and story.record.ended < finished - 90
                     and story.durable.session == int(session["id"], 16)
                     and not self.owes_fin(terminal_of(session), story, finished)
                     for story in stories):
                self.findings["daemon: a closed session is still listed"].append(str(session))

    def owes_fin(self, terminal: Terminal, story: Story, now: float) -> bool:
        """A fault took its last FIN, and its timer, of 120 s at most, may still be running."""
        sent = self.fins.get((terminal, ((story.isn or 0) + 1 + story.record.sent) % 2**32), 0)
        return sent > now - 120 and bool(self.excuses.at(sent, "bad link", "lost table"))

    def check_history(self) -> None:
        """A reset is recorded once. Only a new table can bring its session back for another."""
        latest: dict[str, float] = {}
        for reset in json.loads((self.folder / "resets.json").read_text() or "[]"):
            time = datetime.fromisoformat(reset["time"]).timestamp()
            if reset["id"] in latest and not any(
                    latest[reset["id"]] < span["end"] and span["start"] < time + 1
                    for span in self.excuses.of("lost table")):
                self.findings["daemon: a reset recorded twice"].append(str(reset))
            latest[reset["id"]] = time

    def check_crashes(self) -> None:
        """Trials kill with SIGKILL and SIGTERM alone. A restart would hide any other death."""
        for log in [self.folder / "events", *self.folder.glob("*.log")]:
            for line in re.findall(_CRASH, log.read_text(errors="replace"), re.MULTILINE):
                self.findings["a program crashed"].append(f"{log.name}: {line}")

    def fault_in(self, story: Story) -> str | None:
        record, excuses = story.record, self.excuses
        if record.result.startswith("wrong"):
            return "promise 2: wrong bytes"
        if record.result == "hung":
            return "promises 3 and 4: neither resumed nor reset"
        plain = excuses.canary(story)
        if record.result == "complete" and not plain:
            if record.ending == "malformed":
                return "gateway: a malformed header was not reset"
            if record.habit == "modern" and not story.closed:
                return "promise 3: an end with no FIN"  # Such a terminal takes ENOTCONN for one.
        if record.result in ("complete", "left"):
            if story.reset >= min(record.ended, story.own_reset) or record.misbehaved:
                return None
            return self.charge(plain or excuses.for_reset(story), story, "a RST on the wire")
        if record.misbehaved and (record.result == "reset" or not story.unanswered
                                  and excuses.took_every_reset(story)):
            return None  # It asked for its RST, even if the link then took that.
        judge = {"reset": excuses.for_reset, "ECONNREFUSED": excuses.for_refusal,
                 "ETIMEDOUT": excuses.for_time_out}.get(record.result)
        return self.charge(plain or (judge(story) if judge else None), story, record.result)

    def charge(self, excuse: Excuse | None, story: Story, what: str) -> str | None:
        if excuse is None:
            lost = any(self.excuses.losses(story))
            return f"promise 4: {what}, but not in time" if lost else f"promise 3: {what}"
        name, key = excuse.reason.name, (excuse.reason.name, excuse.span["start"])
        self.allowed[f"{what}: {name}"] += 1
        self.spent[key] += 1
        over = self.spent[key] > excuse.budget(self.terminals)
        return f"promise 3: past the budget of {name}" if over else None

    def check_durability(self, segment: Segment, isns: list[int]) -> None:
        """A reused port's segment may be meant for an earlier session, so any may justify it."""
        acks, sends = bool(segment.flags & ACK), segment.size > 0 or bool(segment.flags & FIN)
        for isn in reversed(isns):
            durable = self.durable[segment.terminal, isn]
            _, given = durable.at(segment.time)
            allowed = self.may_acknowledge(segment, isn)
            if -allowed <= distance(segment.ack, isn + 1 + allowed) <= 0:
                acks = False
            # A half-open socket's own ACK of the SYN lies before the stream, and so covers nothing.
            acks &= distance(segment.ack, isn + 1) != -_SHIFT
            end = segment.seq + segment.size + (segment.flags & FIN)
            if durable.host_isn is not None:
                sends &= not -given - 1 <= distance(end, durable.host_isn + 1 + given) <= 0
            if not acks and not sends:
                return
        latest = self.durable[segment.terminal, isns[-1]]
        what = "promise 1: an ACK" if acks else "server: output"
        self.findings[f"{what} beyond what was durable"].append(
            f"{segment} isn={isns[-1]} {latest.host_isn=} durable={latest.at(segment.time)}")

    def check_repeat(self, segment: Segment) -> None:
        """Inside TLS, other bytes at the same place would mean that a nonce was used twice."""
        if self.is_encrypted and len(segment.head) == 16 and segment.head != self.heads.setdefault(
                (segment.terminal, segment.seq), segment.head):
            self.findings["TLS: other bytes at the same sequence number"].append(str(segment))

    def is_dialling(self, syn: Segment) -> bool:
        story = self.history.story_at(syn.terminal, syn.time)
        return syn.terminal[2] != PORT and (not story or story.first_output in (
            None, (syn.seq + 1) % 2**32))

    def may_draw_out_peer(self, syn: Segment) -> bool:
        """It may never reach a session that goes on."""
        story = self.history.story_at(syn.terminal, syn.time)
        is_sound = story and story.greeted < syn.time and not any(self.excuses.losses(story))
        return not is_sound and self.excuses.search_at(syn.time) is not None

    def check_flags(self, segment: Segment) -> None:
        kinds = set(segment.options_by_kind())
        if 5 in kinds:
            self.findings["promise 1: a SACK block"].append(str(segment))
        if kinds - {1, 2, 3, 4, 5, 8} or segment.flags & ECE:
            self.findings["handshake: an option that is not supported"].append(str(segment))
        if segment.flags & (SYN | ACK) == SYN and not (
                self.is_dialling(segment) or self.may_draw_out_peer(segment)):
            self.findings["promise 3: a SYN on the wire"].append(str(segment))

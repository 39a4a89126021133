"""Judges the record that load.py made: check.py DIR. `check.py DIR ADDR [PORT]` prints one
terminal's story.

Each BREACH names the promise that it breaks. What a stated exception or a known bug explains is
only a note. So is an overtaking by an event that has `may_overtake`, and the last line counts those
apart from the unmarked ones.
"""
import bisect
import collections
import gc
import glob
import json
import re
import struct
import subprocess
import sys

ECHO, PAY, REVERSE, TICK, STREAM, CLOSE, HALF, NOTE, SIGN_ON, DEBIT, UNDO, OFFER, CONFIRM = range(
    13
)
MAGIC, NEVER = struct.pack("Q", 0x2152454744454CF7), 1 << 62
Entry = collections.namedtuple(
    "Entry",
    "what name serial delivered damaged rid code sent peer_closed number size age store session uid nonce link step at account balance may_overtake overtaken",
)
Flow = collections.namedtuple(
    "Flow", "id addr port gport born opened sent acked peer_acked rst fin peer_fin peer_rst synack2"
)
OLD = 0xFFFFFFFF  # The age in an entry that release 0.4.0 made.
BULK = (
    "download",
    "stream",
    "slow",
)  # Their input may be paused, because their replies fill the window.


class Session:
    flow = id = None
    fate = "HUNG"


class Request:
    __slots__ = "rid s number type ref end asked reply came acked entry outcome".split()


def marks(data):
    return sorted(
        {
            struct.unpack_from("I", data, m.end())[0]
            for m in re.finditer(re.escape(MAGIC), data[:-8])
        }
    )[:2000]


def read_books(d):
    rows = [
        Entry(f[0], *map(int, f[1:]))
        for path in glob.glob(f"{d}/books/*")
        for line in open(path, errors="replace")
        if line[-1] == "\n" and (f := line[:-1].split(" "))
    ]
    return sorted(rows, key=lambda e: e.delivered)


def examine(d):
    gc.disable()
    facts = json.load(open(f"{d}/facts.json"))
    o, events = facts["options"], facts["events"]
    when = lambda text: next(t for t, e in events if e == text)  # noqa: E731
    zero, finish, groups, steps, limit = (
        when("zero"),
        when("phase 4"),
        ["issuer", *o["groups"].split(",")],
        o["app"] == "steps",
        o["timeout_ms"] * 1000,
    )
    lines = lambda name: (line.split() for line in open(f"{d}/{name}.log"))  # noqa: E731
    T = lambda t: f"{(t - zero) / 1e6:.3f}" if 0 < t < NEVER else "never"  # noqa: E731
    found, notes, judged = (
        collections.defaultdict(list),
        collections.defaultdict(list),
        collections.Counter(),
    )
    name = lambda s: f"{s.group}/{s.habit} {s.addr} {s.port} born {T(s.born)} {s.fate} {T(s.died)}"  # noqa: E731
    about = (
        lambda r: f"{name(r.s)}: request {r.number} (#{r.rid}) asked {T(r.asked)} came {T(r.came)} acked {T(r.acked)} handled {T(r.entry.at if r.entry else 0)}"
    )

    def overtaking(kind, first, late, text, excuse=""):
        """Entry `first` went ahead of the input that has entry `late`, if it was ever handled."""
        marked = bool(first.may_overtake)
        judged["marked overtakings" if marked else "unmarked overtakings"] += marked or not excuse
        if marked:
            how = "marked" if not late or late.overtaken else "marked, but not the late input"
        else:
            how = "UNMARKED" + ", but for the late input" * bool(late and late.overtaken) + excuse
        # A step that was already out gets no mark.
        is_sound = bool(excuse) or marked and (steps or not late or late.overtaken)
        (notes if is_sound else found)[f"{kind}: {how}"].append(text)

    judged.update({"marked overtakings": 0, "unmarked overtakings": 0})

    # The faults. A dead daemon, an absent back end or a dead standby alone must stall nobody.
    faults = [
        (e.split()[0], t, next((u for u, f in events if u >= t and f == e.split()[0] + " over"), t))
        for t, e in events
        if re.fullmatch(r"\w+ \d+\.\d+", e)
    ]
    during = lambda names, a, b, after=0: any(  # noqa: E731
        n.startswith(names) and begin < b and end + after > a for n, begin, end in faults
    )
    harmless = ("daemon_kill", "daemon_term", "daemon_freeze", "wait") + ("back_end",) * (
        "--backlog" not in o["args"]
    )
    spells = [
        (a, b)
        for a, b in zip(
            [t for t, e in events if e == "BEGIN"], [t for t, e in events if e == "END"]
        )
        if any(a <= t <= b and n not in harmless for n, t, _ in faults)
    ]
    lossy = lambda a, b, after=0: o["loss_ppm"] or during(("link", "flush"), a, b, after)  # noqa: E731
    one_copy = [
        (t, next((u for u, f in events if u > t and f == "# mended"), NEVER), int(e.split()[2]))
        for t, e in events
        if re.match(r"# copy \d fails", e)
    ] + [(0, NEVER, 1)] * (old := any("0.4.0" in e for _, e in events))
    hold = int((re.findall(r"hold_seconds *= *(\d+)", o["service"]) or [60])[0]) * 1e6
    expired = [
        (a + hold, b) for n, a, b in faults if n.startswith(("kill", "term")) and b - a > hold
    ]

    def calm_wait(a, b):
        """The longest part of a wait in which no fault was on."""
        best = 0
        for begin, end in spells:
            if end > a and begin < b:
                best, a = max(best, begin - a), end
        return max(best, b - a) / 1e6

    # What the terminals and the wire saw.
    S, R, by_port, by_addr, waits = (
        {},
        {},
        collections.defaultdict(list),
        collections.defaultdict(list),
        [],
    )
    for g in range(1, len(groups)):
        for k, *f in lines(f"terminals{g}"):
            if k == "Q":
                r = Request()
                uid, r.rid, r.type, r.ref, r.end, r.asked = map(int, f)
                r.s = S[uid]
                r.number = len(r.s.requests)
                r.reply = r.entry = r.outcome = None
                r.came = r.acked = NEVER
                r.s.requests.append(r)
                R[r.rid] = r
            elif k == "R":
                R[int(f[0])].reply = tuple(map(int, f[1:]))
            elif k == "O":
                s = S[int(f[0])] = Session()
                s.habit, s.group, s.requests = f[1], groups[g], []
                s.addr, s.port, s.born = map(int, f[2:])
                by_port[s.addr, s.port].append(s)
                by_addr[s.addr].append(s)
            elif k == "E":
                s = S[int(f[0])]
                s.fate = f[1]
                s.died, s.since, s.open, s.shut = map(int, f[2:])
            elif k == "W":
                waits.append((S[int(f[0])], f[1], int(f[2]), int(f[3])))
    progress, issuer_flows = {
        "a": collections.defaultdict(list),
        "k": collections.defaultdict(list),
    }, {}
    for k, *f in lines("wire"):
        if k in progress:
            progress[k][int(f[0])].append((int(f[1]), int(f[2])))
        elif k == "V" and not (f[0] == "option" and "sack" in o["service"]):
            found[
                "P-brief-2 ACK of what was never sent"
                if f[0] == "beyond"
                else "P-wire-8 an option that must not be sent"
            ].append(f"{f[1]} {f[2]} at {T(int(f[3]))} flags {f[4]}")
        elif k == "F":
            flow = Flow(*map(int, f))
            same = by_port.get((flow.addr, flow.port), [])
            if flow.port == 5000:
                issuer_flows[flow.gport] = flow
            elif i := bisect.bisect([s.born for s in same], flow.born):
                same[i - 1].flow = flow
        elif k == "T":
            judged["packets"] = int(f[0])

    def reached(kind, flow, offset):
        points = progress[kind][flow.id] if flow else []
        i = bisect.bisect(points, (offset, 0))
        return points[i][1] if i < len(points) else NEVER

    for r in R.values():
        r.came, r.acked = reached("a", r.s.flow, r.end), reached("k", r.s.flow, r.end)

    # The back end's books: records come at least once, oldest first, under names of their own.
    names, last, entries = {}, {}, []
    for e in read_books(d):
        if e.damaged:
            found["P-store-3 a damaged record, although one copy was whole"].append(f"{e}")
        elif (first := names.setdefault((e.name, e.serial), e)) is not e:
            judged["repeated records"] += 1
            if first[4:] != e[4:]:
                found["P-store-11 one name for two records"].append(f"{first} {e}")
        else:
            if e.name and e.serial != last.get(e.store, e.serial - 1) + 1:
                found["P-store-11 records out of order, or a gap"].append(
                    f"store {e.store:x}: {e.serial} after {last[e.store]} at {T(e.delivered)}"
                )
            if e.name:
                last[e.store] = e.serial
            entries.append(e)
    entries.sort(key=lambda e: e.at)
    judged["entries"] = len(entries)
    judged["deadlines with may_overtake"] = sum(e.may_overtake for e in entries if e.what in "TRKZ")
    judged["inputs with may_overtake"] = sum(e.may_overtake for e in entries if e.what in "QALU")
    judged["inputs with overtaken"] = sum(e.overtaken for e in entries if e.what in "QALU")
    late_answers = {e.rid: e for e in entries if e.what == "L"}
    del names
    story, heard, listed, sends, balances, numbers = (
        collections.defaultdict(list),
        collections.defaultdict(list),
        collections.defaultdict(list),
        collections.defaultdict(list),
        collections.defaultdict(list),
        {},
    )
    for e in entries:
        r = R.get(e.rid)
        if e.what == "X" or (e.what in "QATK" and not r):
            found["P-brief-3 the switch read wrong bytes, or a wrong sequence"].append(f"{e}")
            continue
        if e.what in "OQEC":
            story[e.session].append(e)
        if e.what in "ALU":
            heard[e.link].append(e)
        if e.what == "N":
            listed[e.session].append(e)
        elif steps and numbers.setdefault((e.store, e.step), e) is not e:
            found["P-engine-5 two committed steps with one number"].append(f"{e}")
        if e.what == "Q":
            if r.entry:
                found["P-brief-3 a request took effect twice"].append(f"{about(r)} and {T(e.at)}")
            if e.number != r.number or r.s.id not in (None, e.session):
                found["P-engine-2 a request out of its place"].append(
                    f"{about(r)} was number {e.number} of {e.session:x}"
                )
            r.entry, r.s.id = e, e.session
            if e.account:
                balances[e.store, e.account].append(e.balance)
        if e.what in "ATK" or (e.what == "Q" and e.size):
            if r.outcome and r.outcome.what != "Q":
                found["P-engine-6 two outcomes for one request"].append(
                    f"{about(r)}: {r.outcome.what} {T(r.outcome.at)}, {e.what} {T(e.at)}"
                )
            r.outcome = e
            if e.sent:
                sends[e.session].append(e)
    for e in entries:
        r = R.get(e.rid)
        if e.what == "Z" and r.number + 1 < len(r.s.requests) and not lossy(r.asked, e.at, 4e6):
            yes, deadline = r.s.requests[r.number + 1], r.entry.at + limit
            judged["time-outs"] += 1
            text = f"{about(r)} reply {T(r.reply[2])} confirmed {T(yes.asked)} came {T(yes.came)} due {T(deadline)} fired {T(e.at)}"
            if yes.asked < deadline - 100000 - o["delay_us"]:
                overtaking(
                    f"P-order-4 a session's time-out overtook its terminal's answer that {'had reached the host' if yes.came < deadline - 30000 else 'was sent in time'}",
                    e,
                    yes.entry,
                    (yes.asked - deadline, text),
                )
            else:
                notes["P-order-3 a reply left too late for even a prompt confirmation"].append(text)
        if e.what in "TRK" and e.peer_closed:
            (notes if during("records_ruined", zero, e.at) else found)[
                "P-store-3 a due row marked stale or may_repeat"
            ].append(f"#{e.rid} at {T(e.at)}")
    for (store, account), values in balances.items():
        if sorted(values) != list(range(1, len(values) + 1)):
            found["P-engine-6 an update of a row was lost or repeated"].append(
                f"store {store:x} account {account}"
            )
    closes = {}
    for id, told in story.items():
        word = "".join(e.what for e in told)
        closes[id] = told[-1] if word[-1] == "C" else None
        if not re.fullmatch("OQ*E?C?", word):
            found["P-engine-2 a session's events out of order, repeated or missing"].append(
                f"{next((name(S[e.uid]) for e in told if e.uid in S), hex(id))}: {re.sub('QQ+', 'Q+', word)} at {[T(e.at) for e in told if e.what != 'Q']}"
            )

    # The issuer.
    links, debits, undone, answers = {}, collections.defaultdict(list), {}, {}
    for k, id, t, *f in lines("issuer"):
        t = int(t)
        if k == "O":
            link = links[id] = Session()
            link.flow, link.count, link.written, link.died, link.fate, link.port = (
                issuer_flows.get(int(f[0])),
                0,
                [],
                NEVER,
                "",
                f[0],
            )
            continue
        link = links[id]
        if k == "X":
            found["P-brief-3 the issuer read wrong bytes"].append(f"link {link.port} at {T(t)}")
        elif k == "E":
            link.died, link.fate = t, f[0]
            if f[0] != "own" and not any(a - 5e5 < t < b + 4e6 for a, b in expired):
                (notes if not link.count and during("drop", t - 20e6, t) else found)[
                    f"P-brief-4 the issuer's link ended{' before its sign-on' * (not link.count)}: {f[0]}"
                ].append(f"link {link.port} at {T(t)} after {link.count} messages")
        elif k == "I":
            kind, rid, session = map(int, f)
            link.count += 1
            if (kind == SIGN_ON) != (link.count == 1):
                found["P-engine-9 a sign-on was overtaken or repeated"].append(
                    f"link {link.port} at {T(t)}: message {link.count} has type {kind}"
                )
            if kind == SIGN_ON:
                link.id = session
            elif kind == DEBIT:
                debits[rid].append(t)
            else:
                undone.setdefault(rid, t)
        elif k == "W":
            kind, rid, end = map(int, f)
            link.written.append((rid, end))
            if kind == DEBIT:
                answers[rid] = t, reached("a", link.flow, end), link
    by_id = {link.id: link for link in links.values()}
    for link in links.values():
        got = [e.rid for e in heard[link.id]]
        owed = sum(reached("k", link.flow, end) < finish - 3e6 for _, end in link.written)
        if got != [rid for rid, _ in link.written[: len(got)]] or len(got) < owed:
            found[
                "P-engine-3 the issuer's acknowledged answers were not handled once and in order"
            ].append(
                f"link {link.port} {link.fate} {T(link.died)}: {len(link.written)} written, {owed} acknowledged, {len(got)} handled"
            )

    # Each request.
    saved = open(f"{d}/ctl", "rb").read()

    def durable(r, sort, seen, what):
        """A kill or a freeze can fall between a write and its sync. The write is then the earliest that it can have been durable."""
        times = struct.unpack_from("4q", saved, 4096 + 96 * r.rid + 32 * sort)
        judged["moments of durability"] += 1
        for copy in (0, 1):
            if (
                (times[2 + copy] or times[copy] or NEVER) > seen
                and not (
                    0 < times[copy] < seen
                    and during(("take_over", "freeze", "standby_freeze"), times[copy], seen)
                    and times[2 + copy] > times[copy] + 2e5
                )
                and not any(a < seen and r.asked < b and copy == c for a, b, c in one_copy)
            ):
                both = (times[3 - copy] or times[1 - copy] or NEVER) > seen
                return found[
                    f"{'P-store-2' if not both else 'P-engine-1' if sort else 'P-brief-2'} {what} before {'either' if both else 'one'} copy had it"
                ].append(f"{about(r)} seen {T(seen)} written, synced {[T(t) for t in times]}")

    for r in R.values():
        s, e, out = r.s, r.entry, r.outcome
        if not o["key"]:
            r.acked < NEVER and s.habit not in ("dribble", "nagle") and (
                "drop" not in o["service"] or e
            ) and durable(r, 0, r.acked, "a request was acknowledged")
            r.reply and durable(r, 1, r.reply[2], "a reply came")
            r.rid in debits and durable(r, 2, debits[r.rid][0], "a debit came")
        if (
            r.number == 0
            and r.came < NEVER
            and (calm := calm_wait(r.came, e.at if e else s.died))
            > (8 if e or s.fate == "HUNG" else 4.5)
            and not during(("drop", "link", "flush", "resize", "daemon_upgrade"), r.came, r.came)
        ):
            (notes if o["service"] or len(by_addr[s.addr]) > 1 and s.addr & 8191 <= 20 else found)[
                "P-order-2 a new connection's first request waited with no fault on"
                + " (AA3)" * (s.addr & 8191 <= 20)
            ].append((-calm, f"{about(r)}, {calm:.1f} s calm"))
        if len(debits.get(r.rid, ())) > 1:
            found["P-brief-3 paid twice"].append(about(r))
        if not e:
            if r.reply or r.rid in debits:
                found["P-engine-1 answered or paid, and never booked"].append(about(r))
            elif r.acked < finish - 3e6:
                (notes if "drop" in o["service"] and s.flow.peer_fin + s.flow.peer_rst else found)[
                    "P-engine-3 acknowledged, and never handled"
                ].append(about(r))
            continue
        if r.reply and (not out or not out.sent or (out.code, out.nonce) != r.reply[:2]):
            found["P-engine-1 the terminal's reply is not the one that was committed"].append(
                f"{about(r)} got {r.reply[:2]}, booked {out}"
            )
        if r.came < NEVER and e.age != OLD:
            true = (e.at - r.came) / 1000
            judged["ages"] += 1
            if (
                e.age < true - 700
                and not lossy(r.came, e.at)
                and not during(("freeze", "take_over", "standby_freeze"), e.at - 1e5, e.at)
                and s.habit not in ("upload", *BULK)
            ):
                (notes if during("drop", r.came, e.at) else found)[
                    "P-order-5 an age too low"
                    + ", across a table loss" * during("drop", r.came, e.at)
                ].append((e.age - true, f"{about(r)} age {e.age} ms, truly {true:.0f}"))
            elif e.age > (e.at - r.asked) / 1000 + 700 and not during(
                "", e.at - e.age * 1000, e.at, 3e6
            ):
                found["P-order-5 an age too high, far from any fault"].append(
                    (true - e.age, f"{about(r)} age {e.age} ms, truly {true:.0f}")
                )
            ended = min(s.flow.peer_fin or NEVER, s.flow.peer_rst or NEVER)
            if e.peer_closed and e.at < min(ended, s.flow.rst or NEVER, s.died):
                found["P-order-9 peer_closed() for a peer that had not closed"].append(about(r))
            elif not e.peer_closed and e.at > ended + 3e5:
                notes["P-order-9 peer_closed() false after the FIN or RST had come (FL7)"].append(
                    f"{about(r)} ended {T(ended)}"
                )
        if r.type == TICK or (r.type == PAY and e.link):
            deadline = e.at + (r.ref * 1000 if r.type == TICK else limit)
            judged["deadlines"] += 1
            if (
                not out
                and deadline < finish - 4e6
                and (steps or r.type == PAY or not closes.get(s.id))
            ):
                found["P-order-3 a timer or row never fell due"].append(about(r))
            elif (
                out
                and out.what in "TK"
                and out.at < deadline - 50000
                and not during(("freeze", "take_over", "standby_freeze"), e.at - 1e5, e.at)
            ):
                found["P-order-3 a timer or row fell due early"].append(
                    (out.at - deadline, f"{about(r)} due {T(deadline)} fired {T(out.at)}")
                )
            elif out and calm_wait(deadline, out.at) > 6:
                found["P-order-3 a timer or row was over 6 s late with no fault on"].append(
                    f"{about(r)} due {T(deadline)} fired {T(out.at)}"
                )
        if r.type == PAY:
            link = by_id.get(e.link)
            broken = not link or link.died < NEVER
            if r.rid in debits and not e.link or (out and out.what == "A" and r.rid not in answers):
                found["P-engine-1 the books and the issuer disagree"].append(about(r))
            elif e.link and r.rid not in debits and not broken:
                found["P-brief-3 a committed debit never reached the issuer"].append(about(r))
            if out and out.what == "T":
                judged["time-outs"] += 1
                written, came, link = answers.get(r.rid, (NEVER, NEVER, None))
                text = f"{about(r)} debit came {T(debits.get(r.rid, [0])[0])} answer written {T(written)} came {T(came)} due {T(deadline)} fired {T(out.at)} link {link and link.port}"
                if (
                    link
                    and link.died < out.at + 1e6
                    or during(
                        ("issuer_cut", "issuer_deaf", "link_route", "flush"), e.at, out.at, 4e6
                    )
                ):
                    pass
                elif came < deadline - 30000 or written < deadline - 100000:
                    overtaking(
                        f"P-order-4 a time-out overtook an answer that {'had reached the host' if came < deadline - 30000 else 'was sent in time'}",
                        out,
                        late_answers.get(r.rid),
                        text,
                    )
                elif link and written - debits[r.rid][0] < 100000:
                    notes["P-order-3 a debit left too late for even a prompt answer"].append(text)
                if r.rid not in undone and out.at < finish - 8e6:
                    found["P-engine-6 a timed-out payment was never reversed"].append(text)
        if r.type == REVERSE and r.ref not in undone:
            found["P-engine-6 a reversal never reached the issuer"].append(about(r))
        if (
            r.type == REVERSE
            and R[r.ref].entry
            and R[r.ref].entry.at < e.at
            and undone.get(r.ref, NEVER) < debits.get(r.ref, [0])[0] - 20000
        ):
            notes["handled in order, but the issuer got the reversal before the debit"].append(
                f"{about(R[r.ref])} reversal handled {T(e.at)} came {T(undone[r.ref])}, debit came {T(debits[r.ref][0])}"
            )

    # The order of one address's connections.
    for same in by_addr.values():
        later = sorted(
            (s.flow.born, s.requests[0].entry.at, s.requests[0].rid)
            for s in same
            if s.flow and s.requests and s.requests[0].entry
        )
        for s in same if len(same) > 1 else ():
            for r in s.requests if s.flow else ():
                for born, handled, rid in later[
                    bisect.bisect(later, (r.asked,)) : bisect.bisect(  # noqa: E203
                        later, (r.entry.at if r.entry else 0,)
                    )
                ]:
                    q = R[rid]
                    own = q.type == REVERSE and R[q.ref].s is s
                    if q.s is s or (r.came > born and not own) or OLD in (r.entry.age, q.entry.age):
                        continue
                    judged["redials past waiting input"] += 1
                    if handled < r.entry.at:
                        text = f"{about(r)}; port {q.s.port} opened {T(born)}, its {'reversal' if own else 'request'} handled {T(handled)}, {'same' if q.entry.store == r.entry.store else 'other'} store"
                        if r.came > born:
                            kind = "a reversal overtook a payment that was still in its terminal"
                            lost = lossy(r.asked, r.came)
                        else:
                            kind = "a later connection overtook waiting input"
                            lost = during("flush", r.came, r.came)
                        overtaking(
                            f"P-order-1 {kind}"
                            + ", across a table loss"
                            * during("drop", min(r.asked, r.came), r.entry.at, 5e5),
                            q.entry,
                            r.entry,
                            text,
                            ", but the path may have lost it" * bool(lost),
                        )

    # Each session.
    reasons = collections.defaultdict(set)

    def peer(text):
        host, port = text.rsplit(":", 1)
        host = host.strip("[]")
        return (
            int(host.split(":")[-1] or "0", 16)
            if "." not in host
            else int(host.split(".")[2]) * 256 + int(host.split(".")[3])
        ), int(port)

    for each in facts["resets"]:
        reasons[peer(each["peer"])].add(each["reason"])
    left = {peer(each["peer"]) for each in facts["left"]}
    for s in S.values():
        close, f, why = (
            closes.get(s.id),
            s.flow,
            ",".join(sorted(reasons.get((s.addr, s.port), set()) - {"reset_by_peer"})),
        )
        replies = sum(bool(r.reply) for r in s.requests)
        text = (
            lambda: f"{name(s)} asked {len(s.requests)} answered {replies}"
            + (f" waiting since {T(s.since)}" if s.since else "")
            + " after its FIN" * s.shut
            + (f" close reason {close.number} at {T(close.at)}" if close else "")
        )
        if s.fate == "WRONG":
            found["P-brief-3 a terminal read wrong bytes"].append(text())
        elif s.fate == "HUNG":
            slow = s.group in ("nots", "old") and during(("drop", "link", "flush"), s.since, s.died)
            (notes if slow else found)[
                "P-wire-6 hung to the end" + ", without timestamps (K33, N13)" * slow
            ].append(text())
        elif (
            s.fate in ("ECONNRESET", "EPIPE")
            and not replies
            and not (f and f.acked)
            and during("drop", s.born, s.died, 5e5)
        ):
            notes["P-daemon-2 reset: not yet taken when the table was lost (K41)"].append(text())
        elif (
            s.fate == "ETIMEDOUT"
            and (s.group == "few" or s.habit == "keepalive")
            and lossy(s.died - 20e6, s.died)
        ):
            notes["P-wire-3 an impatient terminal gave up on a cut or lossy link (K32)"].append(
                text()
            )
        elif s.fate in ("ECONNRESET", "EPIPE", "ECONNREFUSED") and any(
            a - 5e5 < s.died < b + 4e6 for a, b in expired
        ):
            notes["P-daemon-3 reset or refused after the hold time"].append(text())
        elif "drop" in o["service"] and s.fate in ("ECONNRESET", "EPIPE") and f and f.peer_fin:
            notes["P-order-6 dropped as abandoned"].append(text())
        elif s.fate not in ("closed", "aborted", "vanished") and not s.fate.startswith("gaveup"):
            found[
                f"{'P-brief-4' if s.open else 'P-wire-11'} {s.fate} {'in connect' if not s.open else 'before any reply' if not replies else 'in mid-session'} {why}"
            ].append(text())
        if (
            f
            and f.acked
            and any(
                s.born < a - hold - 1e6 and s.died > a + 5e6 and b > a + 5e6 for a, b in expired
            )
        ):
            found["P-daemon-3 not reset at the end of the hold"].append(text())
        if f and 0 < f.synack2 < s.died and not 0 < f.rst <= f.synack2:
            found["P-brief-4 a second handshake"].append(text())
        if s.fate == "closed" and s.id and s.died < finish - 2e6:
            if not close:
                (notes if lossy(s.died - 1e6, s.died + 1e6) else found)[
                    "P-wire-16 no close event after a clean close"
                ].append(text())
            elif close.number:
                notes[f"the close event gives reason {close.number} after a clean close"].append(
                    text()
                )
        elif s.id and not close and (s.addr, s.port) not in left and s.died < finish - 2e6:
            found["P-engine-2 a session has gone with no close event"].append(text())
        if steps and close and f:
            doubtful = {e.rid for e in listed[s.id]}
            judged["closed steps' lists"] += 1
            sure = [e for e in sends[s.id] if e.rid not in doubtful]
            if sum(e.size for e in sure) > f.peer_acked and not all(R[e.rid].reply for e in sure):
                found["P-engine-7 a send was neither acknowledged nor listed"].append(
                    f"{text()}: {sum(e.size for e in sure)} bytes unlisted, {f.peer_acked} acknowledged"
                )
            if doubtful - {e.rid for e in sends[s.id]} or len(doubtful) < len(listed[s.id]):
                found["P-engine-7 a list has what was never sent, or has it twice"].append(text())
            if doubtful and s.fate == "closed":
                notes[
                    "replies that the terminal read before a clean close are listed as unacknowledged"
                ].append(text())
    for link in links.values() if steps else ():
        if closes.get(link.id) and link.flow:
            total = (
                72
                + sum(
                    72 + (R[e.rid].ref if R[e.rid].type == REVERSE else e.rid) % 200
                    for e in entries
                    if e.link == link.id and e.what in "QTR"
                )
                - sum(e.size for e in listed[link.id])
            )
            if total > link.flow.peer_acked:
                found["P-engine-7 a send to the issuer was neither acknowledged nor listed"].append(
                    f"link {link.port}: {total} bytes unlisted, {link.flow.peer_acked} acknowledged"
                )
    worst = 0
    for s, what, a, b in waits:
        if (b - a) / 1e6 > o[
            "slow"
        ] and what == "reply":  # The wait for the issuer or a timer is judged above.
            r = next(
                (
                    r
                    for r in s.requests
                    if r.reply
                    and r.reply[2] >= b
                    and r.reply[2] < b + 1e4
                    and r.outcome
                    and r.outcome.what != "Q"
                    and r.entry
                ),
                None,
            )
            calm = (
                max(calm_wait(a, r.entry.at), calm_wait(r.outcome.at, b)) if r else calm_wait(a, b)
            )
        else:
            calm = calm_wait(a, b) * (what != "reply")
        worst = max(worst, calm)
        if calm > o["slow"]:
            known = (
                "a lossy link"
                if lossy(a, b)
                else "connect"
                if what == "connect"
                else "K33"
                if s.group in ("nots", "old")
                else "N13"
                if during("drop", a, b)
                else "R4"
                if s.habit in BULK
                else '"detect"'
                if o["service"]
                else ""
            )
            (notes if known else found)[
                f"P-wire-6 waited over {o['slow']} s with no fault on ({known or what})"
            ].append((-calm, f"{name(s)}: {T(a)} to {T(b)}, {calm:.1f} s calm"))

    # The logs and the files.
    log = open(f"{d}/app.log", errors="replace").read()
    for line in log.splitlines():
        if (
            re.search(
                "UNDELIVERED|HARNESS|invariant|terminate|Segmentation|signal (11|7|4|8)\\b|refus",
                line,
            )
            and "onnection refused" not in line
        ):
            found[
                "P-engine-3 the switch's log reports undelivered input, a refusal or a crash"
            ].append(line)
    for t, e in events:
        if "EXITED" in e or re.search("exited with -(11|7|4|8)$", e):
            found["P-daemon-1 a process ended by itself"].append(f"{T(t)} {e}")
    for path in facts["modes"]:
        found["P-sec-8 a store's file is not private"].append(path)
    for path, rids in facts["remains"].items():
        dead = [
            rid
            for rid in rids
            if rid in R
            and (
                o["key"]
                or closes.get(R[rid].s.id)
                and closes[R[rid].s.id].delivered < finish - (9e6 if o["standby"] else 0)
            )
        ]
        if dead and f"disk{1 if old else facts['failed_copy']}" not in path:
            found[
                "P-sec-4 clear text in a keyed store"
                if o["key"]
                else "P-sec-6 dead data is left after a clean stop"
            ].append(f"{path}: {len(dead)} requests, such as {about(R[dead[0]])}")
    judged.update(
        sessions=len(S),
        requests=len(R),
        payments=len(debits),
        episodes=sum(e == "BEGIN" for _, e in events),
        faults=len(faults),
    )
    head = "; ".join(
        f"{T(t)[:-1]} {e}"
        for t, e in events
        if t > zero
        and e != "BEGIN"
        and (e[0] != "#" or "copy" in e or "failed" in e)
        and not e.endswith(" over")
    ).replace("END; ", "END\n")
    head += (
        f"\nzero={zero} resets: {dict(collections.Counter(r['reason'] for r in facts['resets']))}"
        + f"\nThe wire could not keep up, and lost {facts['overflow']} packets. Do not trust this run's waits."
        * bool(facts["overflow"])
    )
    return found, notes, judged, head, o


def judge(d, only=None):
    found, notes, judged, head, o = examine(d)
    print(head)
    for label, table in (("note", notes), ("BREACH", found)):
        for kind, cases in sorted(table.items()):
            cases = [c[1] for c in sorted(cases)] if isinstance(cases[0], tuple) else cases
            print(
                f"{label} {kind}: {len(cases)}",
                dict(
                    collections.Counter(
                        c.split()[0].split("/")[1] for c in cases if "/" in c.split()[0]
                    ).most_common(6)
                )
                or "",
            )
            for each in cases[: o["show"] if label == "BREACH" else 1]:
                print("     ", each)
    count = (
        sum(map(len, found.values()))
        if only is None
        else sum(
            len(cases)
            for table in (notes, found)
            for kind, cases in table.items()
            if any(each in kind for each in only)
        )
    )
    print(
        f"{'BROKEN' if count else 'held'}: {count} breaches{' of ' + ' or '.join(only) if only else ''} with seed {o['seed']}, in",
        ", ".join(f"{n} {what}" for what, n in sorted(judged.items())),
    )
    return int(count > 0)


def tell(d, addr, port="0"):
    events = json.load(open(f"{d}/facts.json"))["events"]
    zero = next(t for t, e in events if e == "zero")
    uids = (
        {
            int(f[1]): f[4]
            for line in open(f"{d}/terminals{int(addr) >> 13}.log")
            if (f := line.split())[0] == "O" and f[3] == addr and port in ("0", f[4])
        }
        if int(addr) >> 13
        else {}
    )
    books = read_books(d) if uids else []
    ids = {e.session: uids[e.uid] for e in books if e.uid in uids}
    out = subprocess.run(
        [f"{d}/world", "trace", f"{d}/trace", addr, port, str(zero)], capture_output=True, text=True
    ).stdout.splitlines()
    out += [f"{(t - zero) / 1e6:9.4f} ==== {e}" for t, e in events]
    out += {
        f"{(e.at - zero) / 1e6:9.4f} {ids[e.session]} ** {e.what} #{e.rid} number {e.number} code {e.code} sent {e.sent} age {e.age} closed {e.peer_closed} store {e.store % 65536:x} session {e.session:x}"
        for e in books
        if e.session in ids
    }
    print("\n".join(sorted(out, key=lambda line: float(line.split()[0]))))


if __name__ == "__main__":
    sys.exit(judge(sys.argv[1]) if len(sys.argv) == 2 else tell(*sys.argv[1:]))

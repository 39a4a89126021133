"""Judges the record that load.py made: python3 check.py DIR. Its one excuse is design.md's: a
table lost while a session has no version.
"""
import bisect
import collections
import json
import struct
import sys
import types


def judge(d, only=None):
    facts = json.load(open(f"{d}/facts.json"))
    o, events = facts["options"], facts["events"]
    zero, groups, full = events[0][0], ["upstream", *o["groups"].split(",")], o["app"] == "switch"
    lines = lambda name: (line.split() for line in open(f"{d}/{name}.log"))  # noqa: E731
    T = lambda t: f"{(t - zero) / 1e6:.2f}"  # noqa: E731
    found, notes = collections.defaultdict(list), collections.defaultdict(list)
    spells = list(zip([t for t, e in events if e == "BEGIN"], [t for t, e in events if e == "END"]))

    def calm_wait(a, b):
        """The longest part of a wait in which no fault was on."""
        best = 0
        for begin, end in spells:
            if end > a and begin < b:
                best, a = max(best, begin - a), end
        return max(best, b - a) / 1e6

    drops = [t for t, e in events if e == "drop over"]
    outages = [
        (t, next((u for u, f in events if u >= t and f == e.split()[0] + " over"), t) + 5e5)
        for t, e in events
        if e[-1].isdigit()
        and not e.startswith(("drop", "phase", "daemon", "resize", "back", "upstream"))
    ]
    in_outage = lambda a, b: any(begin < b and end > a for begin, end in outages)  # noqa: E731
    S, by_port, paid, waits = {}, collections.defaultdict(list), {}, []
    for g in range(1, len(groups)):
        for k, *f in lines(f"terminals{g}"):
            if k == "O":
                s = S[int(f[0])] = types.SimpleNamespace(
                    uid=int(f[0]),
                    habit=f[1],
                    addr=int(f[2]),
                    port=int(f[3]),
                    born=int(f[4]),
                    end=0,
                    next=int(f[5]),
                    group=groups[g],
                    flow=None,
                    booked=0,
                    id=None,
                )
                by_port[s.addr, s.port].append(s)
            elif k == "E":
                s = S[int(f[0])]
                s.fate = f[1]
                s.died, s.asked, s.answered, s.since, s.open, s.shut = map(int, f[2:])
            elif k == "W":
                waits.append((S[int(f[0])], f[1], int(f[2]), int(f[3])))
            elif k == "P":
                paid[int(f[0]), int(f[1])] = int(f[2]), int(f[3])
    name = (
        lambda s: f"{s.group}/{s.habit} {s.addr} {s.port} born {T(s.born)} asked {s.asked} answered {s.answered}"
    )
    for k, *f in lines("wire"):
        if k == "V":
            found[
                {
                    "early": "A1 ACK before any sync could cover it",
                    "beyond": "A1 ACK of what was never sent",
                    "SACK": "B4 SACK block",
                }[f[0]]
            ].append(f"{f[1]} {f[2]} at {T(int(f[3]))} flags {f[4]}")
        elif k == "F":
            flow = types.SimpleNamespace(
                **dict(
                    zip(
                        "addr port born sent acked rst fin peer_fin peer_rst synack2".split(),
                        map(int, f),
                    )
                )
            )
            same = by_port.get((flow.addr, flow.port), [])
            if i := bisect.bisect([s.born for s in same], flow.born):
                same[i - 1].flow = flow
        elif k == "T":
            packets, acks = f[:2]

    # The back end.
    names, opened, closed, records, stand_ins = (
        {},
        collections.Counter(),
        collections.defaultdict(list),
        0,
        0,
    )
    books = open(f"{d}/books", "rb").read()
    for (
        store,
        number,
        session,
        uid,
        entry,
        damaged,
        request,
        end,
        following,
        _,
        t,
    ) in struct.iter_unpack("4Q6Iq", books[: len(books) // 64 * 64]):
        what = (uid, entry, request)
        if (store, number) in names:
            if names[store, number] != what and not damaged:
                found["D3 one name for two records"].append(f"{store:x} {number}")
            continue
        names[store, number] = what
        records += 1
        stand_ins += bool(damaged) and entry == 3
        if damaged or entry == 3:
            found[
                "D4 record marked damaged" if damaged else "A2 the application read wrong bytes"
            ].append(f"{name(S[uid]) if uid in S else session} at {T(t)}")
            if entry == 0 and uid in S and request == S[uid].booked:
                S[uid].booked, S[uid].end, S[uid].next = request + 1, end, following
        elif entry == 1:
            opened[session] += 1
        elif entry == 2:
            closed[session].append((request, t, uid))
        else:
            s = S[uid]
            if request != s.booked:
                found[
                    "D1 request booked twice" if request < s.booked else "D3 gap in the records"
                ].append(f"{name(s)}: {request} after {s.booked - 1} at {T(t)}")
            if s.id not in (None, session):
                found["D2 a session's id changed"].append(name(s))
            if s.fate == "ECONNRESET" and request >= s.answered and s.flow and end > s.flow.acked:
                notes["booked unmarked, though never acknowledged or answered"].append(
                    f"{name(s)} died {T(s.died)}: request {request} at {T(t)}"
                )
            if request >= s.booked:
                s.booked, s.end, s.next, s.id = request + 1, end, following, session
    for session, count in opened.items():
        if count > 1:
            found["D2 on_open twice"].append(f"{session:x}")
        if len(closed[session]) > 1:
            found["D5 on_close twice"].append(f"{session:x}")

    reasons = collections.defaultdict(list)
    for r in facts["resets"]:
        host, port = r["peer"].rsplit(":", 1)
        addr = (
            int(host.strip("[]").split(":")[-1] or "0", 16)
            if "." not in host
            else int(host.strip("[]").split(".")[2]) * 256 + int(host.strip("[]").split(".")[3])
        )
        reasons[addr, int(port)].append(r["reason"])
    for s in S.values():
        why = ",".join(sorted(set(reasons[s.addr, s.port]) - {"reset_by_peer"}))
        line = (
            f"{name(s)} died {T(s.died)}"
            + (f" waiting since {T(s.since)}" if s.since else "")
            + " after its FIN" * s.shut
            + (f" on_close {closed[s.id][0][0]}" if closed.get(s.id) else "")
        )
        if s.fate == "WRONG":
            found["A2 wrong reply"].append(line)
        elif s.fate == "HUNG":
            found["A3 hung"].append(line)
        elif not s.open and s.fate == "ECONNREFUSED":
            notes["connect refused"].append(line)
        elif (
            s.fate in ("ECONNRESET", "EPIPE")
            and not s.answered
            and not (s.flow and s.flow.acked)
            and any(s.born < t < s.died + 5e5 and in_outage(s.born - 1e5, t) for t in drops)
        ):
            notes[
                "reset: no version when the table was lost, in an outage (design allows it)"
            ].append(line)
        elif s.fate not in ("closed", "aborted", "vanished"):
            found[
                f"A3 {s.fate} {'in connect' if not s.open else 'before any reply' if not s.answered else 'in mid-session'} {why}"
            ].append(line)
        if full and s.answered > s.booked:
            found["D3 answered, and never booked"].append(f"{line} booked {s.booked}")
        elif full and s.flow and s.flow.acked >= s.end + s.next and s.fate != "HUNG":
            (notes if s.fate == "aborted" else found)["A1 acknowledged, and never booked"].append(
                f"{line} booked {s.booked} acked {s.flow.acked}"
            )
        if s.flow and s.flow.synack2 and not 0 < s.flow.rst <= s.flow.synack2:
            found["A3 second handshake"].append(line)
        if s.fate == "closed" and s.flow and s.flow.rst:
            notes["RST after a clean close"].append(f"{line} rst {T(s.flow.rst)}")
        if full and s.fate == "closed" and s.id:
            if not closed.get(s.id):
                found["D5 no on_close after a clean close"].append(line)
            elif closed[s.id][0][0]:
                notes[f"on_close says {closed[s.id][0][0]} after a clean close"].append(line)
    worst = 0
    for s, what, a, b in waits:
        calm = calm_wait(a, b)
        worst = max(worst, calm)
        if calm > o["slow"] and not (
            what == "reply"
            and s.habit.startswith("pay")
            and any(e.startswith("upstream_reset") and a - 1e6 < t < b for t, e in events)
        ):
            (notes if what == "connect" else found)[
                f"A7 waited over {o['slow']} s with no fault on: {what}{' of 20 kB' * (s.habit == 'report')}{' of 70 kB' * (s.habit == 'statement')}, {'no timestamps' if s.group in ('nots', 'old') else 'timestamps'}"
            ].append((-calm, f"{name(s)}: {T(a)} to {T(b)}, {calm:.1f} s calm"))

    if spells:
        late = sorted(
            (b - spells[-1][1]) / 1e6
            for s, what, a, b in waits
            if what == "reply" and a < spells[-1][1] - 3e5 and b > spells[-1][1]
        )
        print(
            f"{len(late)} terminals waited at the end of the last fault"
            + (
                f", and had a reply after {late[len(late) // 2]:.2f} s (median), {late[int(len(late) * .999)]:.2f} s (p99.9), {late[-1]:.2f} s (worst)"
                if late
                else ""
            )
        )

    # The upstream.
    seen = collections.Counter()
    for k, *f in lines("upstream"):
        if k == "P":
            seen[int(f[0]), int(f[1])] += 1
        elif (
            k == "E"
            and f[1] != "own"
            and not (f[1] == "EOF" and any(e.startswith("rescale") for _, e in events))
        ):
            found[f"A3 upstream {f[1]}"].append(f"link {f[0]} at {T(int(f[2]))}")
    for key, count in seen.items():
        if count > 1:
            found["C17 paid twice"].append(f"{name(S[key[0]])} request {key[1]}")
        if key[1] >= S[key[0]].booked:
            found["D1 paid, and never booked"].append(f"{name(S[key[0]])} request {key[1]}")
    for key, (code, t) in paid.items():
        line = (
            f"{name(S[key[0]])} request {key[1]} at {T(t)}"
            + ", and the upstream approved it" * (code == 1 and seen[key] > 0)
        )
        if (code == 2 and not seen[key]) or (code == 0 and seen[key]):
            found["C17 the answer and the upstream disagree"].append(line)
        elif code < 2:
            (
                found
                if code and not any(e.startswith("upstream_reset") for _, e in events)
                else notes
            )[
                "D10 timer ran before the upstream's answer"
                if code
                else "declined for want of an upstream"
            ].append(
                line
            )
    lost = (
        {(s.uid, n) for s in S.values() for n in range(s.booked, s.answered)}
        | {key for key in seen if key[1] >= S[key[0]].booked}
        if full
        else ()
    )
    if len(lost) > stand_ins:
        notes["lost unreported"] += [
            f"{len(lost)} answered or paid requests have no record, and {stand_ins} damaged ones stand for them"
        ] * (len(lost) - stand_ins)
    for s in S.values():
        if full and s.answered > s.booked and s.fate not in ("ECONNRESET", "EPIPE"):
            notes["lost unreported, in a session that was not reset"].append(name(s))
    gone = {(s.addr, s.port) for s in S.values() if s.fate != "closed"}
    ports = {port for _, port in gone}
    for each in facts["left"]:
        if int(each["peer"].rsplit(":", 1)[1]) not in ports:
            found["B7 still in the table at the end"].append(json.dumps(each))
    for t, e in events:
        if "EXITED" in e:
            found["J1 the daemon exited"].append(T(t))

    print(
        "; ".join(
            f"{T(t)} {e}"
            for t, e in events
            if e not in ("zero", "BEGIN", "exec ")
            and not e.endswith(" over")
            or e in ("hand over", "drop over")
        ).replace("END; ", "END\n")
    )
    if facts.get("overflow"):
        print(
            f"The wire could not keep up, and lost {facts['overflow']} packets that the record lacks. Do not trust this run's waits and time-outs."
        )
    print(f"zero={zero} resets:", dict(collections.Counter(r["reason"] for r in facts["resets"])))
    for label, table in (("note", notes), ("BREACH", found)):
        for kind, cases in sorted(table.items()):
            cases = [c[1] for c in sorted(cases)] if isinstance(cases[0], tuple) else cases
            print(
                f"{label} {kind}: {len(cases)}",
                dict(
                    collections.Counter(
                        c.split()[0].split("/")[1] for c in cases if "/" in c.split()[0]
                    ).most_common(8)
                ),
            )
            for each in cases[: o["show"] if label == "BREACH" else 2]:
                print("     ", each)
    count = (
        sum(map(len, found.values()))
        if only is None
        else sum(
            len(cases)
            for kind, cases in {**notes, **found}.items()
            if any(each in kind for each in only)
        )
    )
    print(
        "BROKEN:" if count else "holds:",
        f"{count} breaches in {len(S)} sessions, {sum(s.answered for s in S.values())} replies, {len(seen)} payments, {records} records, {packets} packets, {acks} ACKs judged, {len(spells)} episodes; longest calm wait {worst:.1f} s"
    )
    return int(count > 0)


if __name__ == "__main__":
    sys.exit(judge(sys.argv[1]))

#!/usr/bin/python3
"""Usage: tail.py BUILD:SYSTEM[:SWITCH...]... Says where and when slow `card` requests wait.

The build needs trace.patch. The switches are no-sweeps and no-witness-sync.
"""
import bisect
import json
import random
import shutil
import struct
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

FOLDER = Path("/dev/shm/holdfast-trace")
KINDS = ("- reply read write batch pwrite sync commit turn sweep witness erase checkpoint"
         " lag").split()
STAGES = "rig in queue sync out back".split()
Event = tuple[int, int, int, int]


def run(name: str) -> tuple[dict[str, list[Event]], float]:
    build, system, *switches = name.split(":")
    FOLDER.mkdir()
    for switch in switches:
        (FOLDER / switch).touch()
    (FOLDER / "events").write_bytes(bytes(32 << 23))
    subprocess.run([f"{build}/bin/holdfast-drill", "run", Path(__file__).with_name("tail.toml"),
                    "--system", system, "--json", FOLDER / "result"], stdout=subprocess.DEVNULL,
                   stderr=subprocess.DEVNULL, check=False)
    data = (FOLDER / "events").read_bytes()
    busy = json.loads((FOLDER / "result").read_text())["cpu"]["gateway_busy"]
    shutil.rmtree(FOLDER)
    events = defaultdict(list)
    pages = struct.unpack_from("q", data, 24)[0] + 1
    for kind, pid, start, end, key in struct.iter_unpack("IIqqq", data[:pages * 4096]):
        if kind:
            events[KINDS[kind]].append((start, end, key, pid))
    return {kind: sorted(each) for kind, each in events.items()}, busy


def group(events: list[Event], by: int) -> dict[int, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[by]].append(event)
    return groups


def after(events: list[Event], time: int) -> Event:
    return events[bisect.bisect_left(events, (time,))]


def report(name: str) -> str:
    events, busy = run(name)
    lags, reads, writes = (group(events[kind], 2) for kind in ("lag", "read", "write"))
    batches, syncs = (group(events[kind], 3) for kind in ("batch", "sync"))
    replies = sorted(events["reply"], key=lambda reply: reply[1] - reply[0])
    count = len(replies)

    def stages(some: list[Event]) -> str:
        rows = []
        for due, answered, key, _ in some:
            try:
                sent = after(lags[key], due)[0]
                read, _, _, pid = after(reads[key], sent)
                batch = after(batches[pid], read)[0]
                synced = after(syncs[pid], batch)[1]
                times = due, sent, read, batch, synced, after(writes[key], synced)[0], answered
            except IndexError:
                continue
            if times[-2] <= answered:
                rows.append([b - a for a, b in zip(times, times[1:])])
        return " ".join(f"{sum(column) / len(rows) / 1e6:.2f}" for column in zip(*rows))

    def share(some: list[Event], kind: str) -> int:
        spans = events.get(kind, [])
        return round(100 * sum(any(a < r[1] and r[0] < b for a, b, _, _ in spans)
                               for r in some) / len(some))

    usual, slow, slowest = replies[::50], replies[-count // 100:], replies[-count // 500:]
    quantiles = "/".join(f"{(r[1] - r[0]) / 1e6:.2f}"
                         for r in (replies[int(count * q)] for q in (.5, .99, .999)))
    during = " ".join(f"{kind[:2]} {share(usual, kind)}/{share(slow, kind)}/{share(slowest, kind)}"
                      for kind in ("sweep", "witness") if kind in events)
    tenths = len({r[0] // 10**7 for r in slowest})
    return (f"{name.split(':', 1)[1][:24]} {busy:.2f}c {quantiles} | {stages(usual)} | "
            f"{stages(slow)} | {stages(slowest)} | {during} n{tenths}")


if __name__ == "__main__":
    print("p50/p99/p99.9 | ms in", *STAGES, "for all | slowest 1% | 0.2% | % during")
    print(*sorted(map(report, random.sample(sys.argv[1:], len(sys.argv) - 1))), sep="\n")

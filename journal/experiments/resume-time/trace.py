#!/usr/bin/python3
"""Follows recoveries hop by hop, in a build with trace.patch.

trace.py record FILE SCENARIO   runs the drill, and samples the cores and the kernel's queues
trace.py cores|workers|hops|slowest[:CLASS] FILE   reads that, in ms from the gateway's exec
"""
import collections
import json
import os
import struct
import subprocess
import sys
import time
import tomllib
from pathlib import Path

with open("scenarios/tollgate.toml", "rb") as scenario:
    CLASSES = [each["name"] for each in tomllib.load(scenario)["class"]]
HOPS = {"a": "spliced", "r": "read", "w": "write", "p": "put-off", "o": "out", "i": "in",
        "s": "t-send", "g": "t-recv", "R": "RESUMED"}


def record(path, scenario):
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 32 + (512 << 20))
    drill = subprocess.Popen(["build/bin/holdfast-drill", "run", scenario, "--json",
                              path + ".json"], env=os.environ | {"TRACE": path},
                             stdout=subprocess.DEVNULL)
    samples = []
    while drill.poll() is None:
        cores = [[int(n) for n in line.split()[1:]]
                 for line in Path("/proc/stat").read_text().splitlines()[1:33]]
        queues = [[int(n, 16) for n in line.split()]
                  for line in Path("/proc/net/softnet_stat").read_text().splitlines()]
        samples.append([time.monotonic_ns(),
                        *(sum(c[3] + c[4] for c in half) for half in (cores[:16], cores[16:])),
                        sum(q[1] for q in queues), max(q[11] for q in queues)])
        time.sleep(0.05)
    Path(path + ".samples").write_text(json.dumps(samples))


def recoveries(path):
    with open(path, "rb") as file:
        blocks = struct.unpack("qq16x", file.read(32))[1]
        events = [e for e in struct.iter_unpack("q6I", file.read(blocks << 15)) if e[0]]
    events.sort()
    for start in [e[0] - e[3] * 1000 for e in events if e[1] == ord("X")]:
        yield start, [((e[0] - start) / 1e6, chr(e[1]), *e[2:]) for e in events
                      if 0 <= e[0] - start < 1.2e9]


def spread(values):
    values = sorted(values) or [0]
    return "/".join(f"{values[int(q * (len(values) - 1))]:.0f}" for q in (0.5, 0.99, 1))


def cores(path, start, events):
    samples = [s for s in json.loads(Path(path + ".samples").read_text())
               if -5e7 < s[0] - start < 8e8]
    print("until, busy cores of rig and gateway, drops, longest backlog; thousands of "
          "splices, resumes, packets out and in; MB in")
    for before, after in zip(samples, samples[1:]):
        low, high = (before[0] - start) / 1e6, (after[0] - start) / 1e6
        inside = [e for e in events if low <= e[0] < high]
        kinds = collections.Counter(e[1] for e in inside)
        print(f"{high:.0f}", *(f"{16 - (after[i] - before[i]) * 10 / (high - low):.0f}"
                               for i in (1, 2)), after[3] - before[3], after[4], "|",
              *(f"{kinds[k] / 1000:.1f}" for k in "aRoi"),
              sum(e[5] for e in inside if e[1] == "i") >> 20)


def workers(_path, _start, events):
    marks = collections.defaultdict(list)
    last = {}
    spent = collections.defaultdict(lambda: [0, 0])
    done = set()
    for at, kind, who, _, _, cpu, _ in events:
        if kind not in "WLSTBDFZE":
            continue
        if kind in "WLZE" or (kind == "S" and (who, "S") not in last):
            marks[kind].append(at)
        if who in last and who not in done and (who, "S") in last:
            spent[last[who][0] + kind][0] += (at - last[who][1]) / 16
            spent[last[who][0] + kind][1] += (cpu - last[who][2]) / 16000
        if kind == "D" and (who, "B") in last and who not in done:
            marks["sync"].append(at - last[who, "B"])
        if kind == "Z":
            done.add(who)
        last[who], last[who, kind] = (kind, at, cpu), at
    print("p50/p99/max:", *(f"{name} {spread(marks[k])}" for k, name in {
        "W": "forked", "L": "loaded", "S": "first-splice", "Z": "waiting-spliced",
        "E": "priority-ends", "sync": "sync"}.items()))
    print("mean wall/CPU between marks:",
          *(f"{k} {wall:.0f}/{cpu:.0f}" for k, (wall, cpu) in spent.items() if wall >= 2))


def stories(events):
    flows = collections.defaultdict(list)
    for event in events:
        if event[1] in HOPS:
            flows[event[2]].append(event)
    for story in flows.values():
        kinds = [e[1] for e in story]
        if "R" in kinds:
            yield story[:kinds.index("R") + 1]


def hops(_path, _start, events):
    """The last exchange of the slowest 1% of each class, from the end backwards."""
    by_class = collections.defaultdict(list)
    for story in stories(events):
        by_class[story[0][2] >> 24].append(story)
    print("slowest 1%: resumed; means of spliced, +last input at router, +read, +write, +router, "
          "+terminal")
    for number, each in sorted(by_class.items()):
        each.sort(key=lambda story: -story[-1][0])
        rows = []
        for story in each[:max(3, len(each) // 100)]:
            spliced = next((e[0] for e in story if e[1] == "a"), 0)
            write = next((e[0] for e in story if e[1] == "w"), story[-1][0])
            read = max((e[0] for e in story if e[1] == "r" and e[0] < write), default=spliced)
            came = max([spliced] + [e[0] for e in story if e[1] == "i" and e[5] and e[0] < read])
            out = next((e[0] for e in story if e[1] == "o" and e[5] and e[0] > write), write)
            times = [0, spliced, came, read, write, out, story[-1][0]]
            rows.append([b - a for a, b in zip(times, times[1:])])
        print(CLASSES[number], f"{each[0][-1][0]:.0f};",
              *(f"{sum(column) / len(rows):.0f}" for column in zip(*rows)))


def detail_of(event):
    """A packet's length and window field, or the bytes that the gateway handled."""
    if event[1] in "io":
        return f"({event[5]},w{event[6]})"
    return f"({event[3]})" if event[1] in "arw" else ""


def slowest(_path, _start, events, name=None):
    chosen = [s for s in stories(events) if name in (None, CLASSES[s[0][2] >> 24])]
    for story in sorted(chosen, key=lambda story: -story[-1][0])[:3]:
        words = [f"{e[0]:.0f}:{HOPS[e[1]]}" + detail_of(e) for e in story]
        if len(words) > 30:
            words[18:-12] = ["..."]
        print(CLASSES[story[0][2] >> 24], *words)


def main(verbs, path, *rest):
    if verbs == "record":
        record(path, *rest)
        return
    for start, events in recoveries(path):
        for verb, *arguments in (each.split(":") for each in verbs.split(",")):
            globals()[verb](path, start, events, *arguments)


main(*sys.argv[1:])

#!/usr/bin/python3
"""Usage: stalls.py BUILD:SYSTEM... Says what the worker did while slow requests waited for it.

It needs perf, and a build with trace.patch.
"""
import bisect
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from tail import FOLDER, KINDS, after, group, run

HEAD = re.compile(r"\s*(.*?) +(-?\d+) \[(\d+)\] +([\d.]+): +(\S+): ?(.*)")


def is_steady() -> bool:
    try:
        with (FOLDER / "events").open("rb") as file:
            file.seek(int.from_bytes(file.read(32)[24:], "little") * 4096)
            return KINDS.index("reply") in file.read(4096)[::32]
    except OSError:
        return False


def record(data: str, tids: dict[int, int]) -> None:
    while not is_steady():
        time.sleep(0.005)
    for status in Path("/proc").glob("*/status"):
        try:
            text = status.read_text()
        except OSError:
            continue
        if "holdfast-gate" in text:
            tids[int(re.findall(r"NSpid:.*\t(\d+)", text)[0])] = int(status.parent.name)
    repeats = subprocess.Popen(["perf", "record", "-qag", "-e", "tcp:tcp_retransmit_skb",
                                "-o", f"{data}.tcp", "sleep", "7"])
    subprocess.run(["perf", "record", "-q", "-k", "CLOCK_MONOTONIC", "-C", "16-31", "-m", "4096",
                    "-e", "cpu-clock/period=1000000,call-graph=fp/", "-e", "sched:sched_switch",
                    "-e", "sched:sched_waking", "-o", data, "sleep", "4"], check=True)
    repeats.wait()


def retransmissions(data: str) -> Counter[str]:
    """By the sender's class and by what made it send."""
    text = subprocess.run(["perf", "script", "-i", data], capture_output=True, text=True,
                          check=False).stdout
    pattern = r"saddr=198\.(\d+\.\d+).*?(loss_probe|retransmit_timer|retransmit_queue)"
    return Counter(" ".join(found) for found in re.findall(pattern, text, re.DOTALL))


def top(counts: Counter[str], most: int) -> str:
    total = sum(counts.values())
    return " ".join(f"{name[:26]}:{100 * n // total}" for name, n in counts.most_common(most))


def report(name: str) -> None:
    tids: dict[int, int] = {}
    with tempfile.TemporaryDirectory() as folder:
        recorder = threading.Thread(target=record, args=(f"{folder}/data", tids))
        recorder.start()
        events, _ = run(name)
        recorder.join()
        repeats = retransmissions(f"{folder}/data.tcp")
        text = subprocess.run(["perf", "script", "-i", f"{folder}/data", "--ns", "-F",
                               "sw:comm,tid,cpu,time,event,ip,sym", "-F",
                               "trace:comm,tid,cpu,time,event,trace"],
                              capture_output=True, text=True, check=True).stdout
    states, samples = defaultdict(list), defaultdict(list)
    stack: list[str] = []
    for line in text.splitlines():
        if line.startswith("\t"):
            stack.append(line.split(None, 1)[-1].replace("holdfast::", ""))
        elif found := HEAD.match(line):
            comm, tid, cpu, when, kind, rest = found.groups()
            at = int(when.replace(".", ""))
            if "switch" in kind:
                old, state, new = re.findall(r"prev_pid=(\d+).*state=(\w).*next_pid=(\d+)", rest)[0]
                states[int(old)].append((at, "preempted" if state == "R" else state, int(cpu)))
                states[int(new)].append((at, "running", int(cpu)))
            elif "waking" in kind:
                states[int(re.findall(r"pid=(\d+)", rest)[0])].append((at, "woken", 0))
            else:
                stack = []
                who = "worker" if int(tid) in tids.values() else comm
                samples[int(cpu)].append((at, who, stack))
    first, last = states[0][0][0], states[0][-1][0]
    lags, reads, writes = (group(events[kind], 2) for kind in ("lag", "read", "write"))
    batches, syncs = (group(events[kind], 3) for kind in ("batch", "sync"))
    replies = sorted((r for r in events["reply"] if first < r[0] and r[1] < last),
                     key=lambda r: r[1] - r[0])
    slow = replies[-len(replies) // 200:]
    spent: Counter[str] = Counter()
    leaves: dict[str, Counter[str]] = defaultdict(Counter)
    for due, answered, key, _ in slow:
        try:
            sent = after(lags[key], due)[0]
            read, _, _, pid = after(reads[key], sent)
            synced = after(syncs[pid], after(batches[pid], read)[0])[1]
            written = after(writes[key], synced)[0]
        except IndexError:
            continue
        line = states[tids[pid]]
        for start, end in ((sent, read), (synced, min(written, answered))):
            index = max(bisect.bisect(line, (start,)) - 1, 0)
            while index + 1 < len(line) and line[index][0] < end:
                state = line[index][1]
                a, b = max(start, line[index][0]), min(end, line[index + 1][0])
                index += 1
                spent[state] += b - a
                there = samples[line[index][2]]
                for _, comm, frames in there[bisect.bisect(there, (a,)):bisect.bisect(there, (b,))]:
                    leaves[state][frames[0] if state == "running" else comm] += 1
                    calls = [f for f in frames if re.match("__x64_sys|exc_page|handle_soft", f)]
                    leaves[state + " in"][calls[0][-14:] if calls else "-"] += 1
    print(name, *(f"{(r[1] - r[0]) / 1e6:.1f}" for r in (slow[0], slow[-len(slow) // 5])),
          *(f"{state}={ns / len(slow) / 1e6:.2f}" for state, ns in spent.most_common()))
    print(*repeats.most_common(4))
    for state in ("running", "woken", "preempted"):
        print(state[:3], sum(leaves[state].values()) * 100 // len(slow),
              top(leaves[state], 7 if state == "running" else 3), "|",
              top(leaves[state + " in"], 5))


if __name__ == "__main__":
    for each in sys.argv[1:]:
        report(each)

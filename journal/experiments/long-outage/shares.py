"""Runs the main job through one outage of 20 s under perf, and prints what the gateway's cores did.

Run it from the root of a built checkout. Its arguments go to the drill, as in `--scale 0.125`.
"""
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

SCENARIO = f"""classes_from = "{Path.cwd()}/scenarios/tollgate.toml"
warmup_s = 2
duration_s = 30
[gateway]
workers = 16
[[fault]]
at_s = 3
kind = "kill"
outage_s = 20
"""
# A sample belongs to the first of these that its call chain has.
PARTS = {"idle": "do_idle", "in": "asm_sysvec|run_ksoftirqd", "splice": "sys_(connect|bind|socket)",
         "call": "hf_call", "made": "udp_sendmsg", "disk": "pwritev|fdatasync|worker_thread",
         "socket": "tcp_(send|recv)msg", "fault": "exc_page_fault", "sys": "do_syscall_64",
         "user": ""}
WINDOWS = [(0.1, 0.3), (0.4, 2.0), (2.0, 3.5)]


def millis(seconds: float | None) -> str:
    return "-" if seconds is None else f"{1000 * seconds:.0f}"


def record(folder: Path) -> tuple[list[str], str]:
    (folder / "job.toml").write_text(SCENARIO)
    with subprocess.Popen(["build/bin/holdfast-drill", "run", folder / "job.toml", "--json",
                           folder / "json", *sys.argv[1:]], stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True) as drill:
        next(line for line in drill.stdout or () if " 22.0 s" in line)
        subprocess.run(["perf", "record", "-qag", "-F", "499", "-o", folder / "data", "sleep", "5"],
                       check=True)
        log = drill.communicate()[0].splitlines()
    return log, subprocess.run(["perf", "script", "-i", folder / "data", "-F",
                                "comm,cpu,time,ip,sym"], capture_output=True, text=True).stdout


def print_shares(text: str) -> None:
    samples = [(found[1], found[2], float(found[3]), each) for each in text.split("\n\n")
               if (found := re.match(r"\s*(.*?) +\[(\d+)\] +([\d.]+):", each))]
    ours = [each for each in samples if each[0].startswith("holdfast-gat")]
    start, cores = min(each[2] for each in ours), {each[1] for each in ours}
    for begin, end in WINDOWS:
        chosen = [each for each in samples if begin <= each[2] - start < end]
        parts = Counter("daemon" if name.startswith("hf-") else
                        next(part for part, pattern in PARTS.items() if re.search(pattern, chain))
                        for name, core, _, chain in chosen if core in cores)
        leaves = Counter(re.sub(r"bpf_prog_\w{16}_", "", chain.split("\n")[1].split(None, 1)[1])
                         for _, core, _, chain in chosen
                         if core in cores and "do_idle" not in chain and "\n" in chain)
        others = ["do_idle" not in chain for _, core, _, chain in chosen if core not in cores]
        print(f"{begin}-{end} s:", *(f"{k} {100 * n // parts.total()}" for k, n in
                                     parts.most_common()),
              f"| rig {100 * sum(others) // max(len(others), 1)} |",
              *(f"{k[:18]} {100 * n // parts.total()}" for k, n in leaves.most_common(4)))


with tempfile.TemporaryDirectory() as name:
    lines, chains = record(Path(name))
    result = json.loads(Path(name, "json").read_text())
fault = result["faults"][0]
print("lost", result["sessions_lost"], result["problems"][:1], "spliced",
      millis(fault["all_spliced_s"]), *fault["packets"]["outbound"].values())
for title, each in {"all": fault, **fault["classes"]}.items():
    print(title[:8], *(millis(each[key]) for key in
                       ("resume_p999_s", "second_reply_p99_s", "backlog_p99_s")), end=", ")
for phase in "judge", "waiting", "all":
    ends = sorted(worker["phases"][phase]["end_ms"] for worker in fault["workers"])
    print(f"{phase} {ends[len(ends) // 2]:.0f}/{ends[-1]:.0f}", end=" ")
print("\nMbit/s, requests/s:", *("/".join(line.split()[5:7]) for line in lines
                                 if re.match(r" +2[4-8]\.0 s +\d", line)))
print_shares(chains)

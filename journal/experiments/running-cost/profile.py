#!/usr/bin/python3
"""Usage: profile.py SCENARIO VARIANT[:SYSTEM]... Prints the gateway's cores by what they did."""
import random
import re
import subprocess
import sys
import tempfile
from collections import Counter

SECONDS, HERTZ = 4, 1999
ROOTS = re.compile(r"hf_(in|out)_eth|hf_call|hf_emit|nf_hook_slow|blk_complete_reqs|net_rx_action|"
                   r"__sys_sendmsg|__x64_sys_\w+|exc_page_fault|worker_thread|do_idle")


def profile(scenario: str, name: str) -> Counter[str]:
    variant, _, system = name.partition(":")
    with tempfile.TemporaryDirectory() as folder, subprocess.Popen(
            [f"variants/{variant}/bin/holdfast-drill", "run", scenario, "--system",
             system or "holdfast"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            text=True) as drill:
        next(line for line in drill.stdout or () if " 2.0 s" in line)
        subprocess.run(["perf", "record", "-qg", "-C", "16-31", "-F", str(HERTZ), "-o",
                        f"{folder}/data", "sleep", str(SECONDS)], check=True)
        drill.communicate()
        text = subprocess.run(["perf", "script", "-i", f"{folder}/data", "-F", "comm,ip,sym"],
                              capture_output=True, text=True, check=True).stdout
    parts: Counter[str] = Counter()
    for sample in text.strip().split("\n\n"):
        found = ROOTS.search(sample)
        part = found[0].removeprefix("__x64_sys_") if found else "user " + sample.split()[0][-4:]
        parts[part] += 1
    return parts


if __name__ == "__main__":
    found = {name: profile(sys.argv[1], name)
             for name in random.sample(sys.argv[2:], len(sys.argv) - 2)}
    profiles = [found[name] for name in sys.argv[2:]]
    print("1/100 core:", *sys.argv[2:])
    for part, _ in sum(profiles, Counter()).most_common(18):
        print(part[:12], *(round(100 * each[part] / SECONDS / HERTZ) for each in profiles), end="|")

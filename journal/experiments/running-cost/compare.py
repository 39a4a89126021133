#!/usr/bin/python3
"""Runs one scenario once on each variant, in random order, and prints a line for each."""
import json
import os
import random
import subprocess
import sys
import tempfile


def line(scenario: str, name: str) -> str:
    variant, _, system = name.partition(":")
    with tempfile.NamedTemporaryFile() as file:
        subprocess.run([f"variants/{variant}/bin/holdfast-drill", "run", scenario, "--system",
                        system or "holdfast", "--json", file.name,
                        "--dir", os.environ.get("STORE", "/var/tmp")],
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=False)
        result = json.load(file)
    cpu = result["cpu"]
    card = result["classes"].get("card") or next(iter(result["classes"].values()))
    latency = "/".join(f"{card[f'latency_{q}_ms']:.2f}" for q in ("p50", "p99", "p999"))
    resumes = " ".join(str(fault["resume_p999_s"])[:4] for fault in result["faults"])
    return (f"{name} {result['mbit_per_s']:.0f}Mb {result['requests_per_s']:.0f}/s "
            f"busy {cpu['gateway_busy']:.2f} proc {cpu['gateway_processes']:.2f} "
            f"soft {cpu['gateway_softirq']:.2f} rig {cpu['rig_busy']:.1f} ms {latency} "
            f"segs {result['tcp']['steady']['gateway']['segments'] // 1000}k "
            f"again {result['tcp']['steady']['terminals']['retransmitted']} "
            f"lost {result['sessions_lost']} wrong {result['promises'][1]['violations']} {resumes}")


if __name__ == "__main__":
    names = random.sample(sys.argv[2:], len(sys.argv) - 2)
    print(*sorted(line(sys.argv[1], name) for name in names), sep="\n")

#!/usr/bin/python3
"""Measures what Holdfast costs on a lossy link with no fault, beside plain TCP. Needs root.

Each round runs the modes in turn, with one fresh seed. It prints each class's p99 latency in ms,
as the median of the rounds and, in brackets, the worst.
"""
import argparse
import itertools
import json
import random
import statistics
import subprocess
import tempfile
from pathlib import Path

DRILL = Path(__file__).resolve().parents[1] / "build/bin/holdfast-drill"
# The system, and whether it offers SACK.
MODES = {"plain": ("plain", True), "plain-no-sack": ("plain", False),
         "holdfast": ("holdfast", False), "holdfast-sack": ("holdfast", True)}
TRAFFIC = {
    "card": "count = 150, rate = 1, request_bytes = [150, 600], reply_bytes = [60, 300]",
    "5k-request": "count = 100, rate = 0.7, request_bytes = 5000, reply_bytes = 100",
    "5k-reply": "count = 100, rate = 0.7, request_bytes = 200, reply_bytes = 5000",
    "pipelined": "count = 6, rate = 40, pipeline = 64, request_bytes = [200, 2000],"
                 " reply_bytes = [60, 600]",
    "upload": "count = 36, rate = 0.2, arrivals = 'even', request_bytes = 100000, reply_bytes = 16",
    "download": "count = 36, rate = 0.2, arrivals = 'even', request_bytes = 64,"
                " reply_bytes = 100000",
}
PEERS = {"linux": "congestion = 'cubic'", "bare": "options = false, congestion = 'reno'"}
ROUND_TRIPS_MS = (30, 150)


def scenario(sack: bool, loss: float, seconds: int, seed: int) -> str:
    classes = "".join(
        f"{{ name = '{peer}-{rtt}ms-{kind}', {TRAFFIC[kind]}, tcp = {{ {PEERS[peer]} }},"
        f" link = {{ rtt_ms = {rtt}, loss_percent = {loss} }} }},\n"
        for peer, rtt, kind in itertools.product(PEERS, ROUND_TRIPS_MS, TRAFFIC))
    return f"""seed = {seed}
opening_s = 1
warmup_s = 2
duration_s = {seconds}
gateway = {{ workers = 1, sync_ms = 1, sysctl = {{ "net.ipv4.tcp_sack" = {int(sack)} }} }}
daemon = {{ settings = {{ max_sessions = 8192 }}, service = {{ sack = {json.dumps(sack)} }} }}
class = [{classes}]
"""


def run(mode: str, seed: int, options: argparse.Namespace) -> dict[str, float]:
    system, sack = MODES[mode]
    with tempfile.TemporaryDirectory() as folder:
        source, result = Path(folder, "tax.toml"), Path(folder, "result.json")
        source.write_text(scenario(sack, options.loss, options.seconds, seed))
        subprocess.run([options.drill, "run", source, "--json", result, "--system", system],
                       stdout=subprocess.DEVNULL, check=False)  # Plain TCP breaks promise 1.
        report = json.loads(result.read_text())
    print(f"{mode}, seed {seed}: {report['sessions_lost']} sessions lost, and the rig's timers"
          f" were {report['rig']['timer_lag_p99_ms']:.0f} ms late at p99", flush=True)
    return {name: figures["latency_p99_ms"] for name, figures in report["classes"].items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--loss", type=float, default=1, help="percent, each way")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--drill", type=Path, default=DRILL, help="that of the build to measure")
    options = parser.parse_args()
    rounds = [{mode: run(mode, seed, options) for mode in options.modes}
              for seed in random.sample(range(2**31), options.rounds)]
    print(f"{'':24}", *(f"{mode:>15}" for mode in options.modes))
    for name in rounds[0][options.modes[0]]:
        cells = ([each[mode][name] for each in rounds] for mode in options.modes)
        print(f"{name:24}", *(f"{statistics.median(c):7.0f} ({max(c):5.0f})" for c in cells))


if __name__ == "__main__":
    main()

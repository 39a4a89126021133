"""150 Linux terminals with tcp_retries2=5 upload requests of 30 kB over an unlimited link of 150
ms with 2% loss. The gateway is killed, and is back after 14 s. No terminal may give up.

CONTROL=1 leaves out the kill. SACK=1 sets `sack = true`.
"""
import json
import os
import subprocess
import sys
import tempfile

SCENARIO = """duration_s = 26
warmup_s = 2
opening_s = 1
drain_s = 30
gateway = { workers = 1, sync_ms = 1 }
daemon = { settings = { max_sessions = 8192 }, service = { %s } }
[[class]]
name = "uploaders"
count = 150
rate = 2
arrivals = "even"
pipeline = 2
request_bytes = 30000
reply_bytes = 16
bulk = true
tcp = { retries2 = 5, congestion = "cubic" }
link = { rtt_ms = 150, loss_percent = 2 }
""" % (
    "sack = true" * bool(os.environ.get("SACK"))
)
KILL = '[[fault]]\nat_s = 6\nkind = "kill"\noutage_s = 14\n'

try:
    with tempfile.TemporaryDirectory() as tmp:
        with open(f"{tmp}/case.toml", "w") as f:
            f.write(SCENARIO + KILL * (not os.environ.get("CONTROL")))
        subprocess.run(
            [
                "timeout",
                "110",
                "build/bin/holdfast-drill",
                "run",
                f"{tmp}/case.toml",
                "--json",
                f"{tmp}/result.json",
            ],
            stdout=subprocess.DEVNULL,
            env={**os.environ, "HOLDFAST_SOCKET": f"{tmp}/socket"},
        )
        with open(f"{tmp}/result.json") as f:
            result = json.load(f)
    endings = {
        how: count for how, count in result["classes"]["uploaders"]["endings"].items() if count
    }
    lost, problems = result["sessions_lost"], result["problems"]
except Exception as error:
    problems = repr(error)
if problems:
    print(f"not staged: {problems}")
    sys.exit(2)
print(
    "BROKEN:" if lost else "holds:", f"{lost} of 150 sessions were lost; their endings: {endings}"
)
sys.exit(bool(lost))

"""AM5: the simulation loses a session's version record and then the table, and a peer with three
retries must get its RST. With CONTROL=1 the record is sound.

AM7, with WHAT=probes: such a peer spends its probes within one long round trip, which must not fail
the run. With CONTROL=1 its first probe waits for its RTO.
"""
import json
import os
import re
import subprocess
import tempfile

from case import BUILD, CONTROL, conclude

LOST_RECORD = {
    "input": {"piece": 100, "total": 900}, "kernel": {"rto": 202}, "path": {"loss_percent": 25},
    "peer": {"retries": 3, "rto": 302},
    "faults": [{"kind": "crash", "duration": 119668, "within_steps": 200, "damage": "record_lost"},
               {"kind": "table_loss", "duration": 269, "within_steps": 60}]}
QUICK_PROBES = {
    "input": {"piece": 5000, "total": 20000}, "output": {"piece": 2, "total": 20}, "talk": "replies",
    "kernel": {"rto": 800}, "path": {"delay": 300, "jitter": 600, "loss_percent": 10},
    "peer": {"burst": 8, "retries": 3, "rto": 2100, "first_probe": 100},
    "faults": [{"kind": "table_loss_and_crash", "duration": 3070, "within_steps": 20,
                "damage": "older_copy"}]}
if CONTROL:
    LOST_RECORD["faults"][0]["damage"] = "none"
    QUICK_PROBES["peer"]["first_probe"] = 2100

with tempfile.NamedTemporaryFile("w") as file:
    json.dump(QUICK_PROBES if os.environ.get("WHAT") == "probes" else LOST_RECORD, file)
    file.flush()
    done = subprocess.run([BUILD / "bin/simulation", "--scenario", file.name, "--schedules",
                           "300000", "--threads", "4", "--expect", "K41,K44,K45"],
                          text=True, stdout=subprocess.PIPE)
print(done.stdout)
failure = re.search(r"--seed \d+: promise 3: the peer gave up.*", done.stdout)
assert failure or done.returncode == 0, "the simulation failed in another way"
conclude(not failure, failure[0] if failure else "no peer gave up")

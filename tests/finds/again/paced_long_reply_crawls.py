"""RG1. 150 card terminals and 30 that ask for 20 kB wait out a kill of 5 s, on an unlimited link
with no loss and a 300 ms round trip.

Each whole reply is due within 1 s + 3 round trips of the replacement's start. Release 0.4.0
takes 0.5 s. CONTROL=1 leaves the card terminals out, so that the recovery is not paced.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
import load

os.environ["FEW"] = few = os.environ.pop("CONTROL", "") or os.environ.get("FEW", "")
load.main(
    lambda w: (w.episode((0, "kill", 5)), time.sleep(8)),
    only=["A3", "of 20 kB"],
    app="holdfast-gateway",
    groups="linux",
    mix=f"only,chatty:{0 if few else 150},report:30",
    delay_us=150000,
    slow=1.9,
)

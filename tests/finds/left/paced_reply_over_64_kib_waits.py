"""R4. 2,000 card terminals and 30 that ask for 70 kB wait out a kill of 5 s, on an unlimited link
with no loss and a 300 ms round trip.

Each whole reply is due within 3 s of the replacement's start. CONTROL=1 leaves the
card terminals out, so that the recovery is not paced.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
import load

os.environ["FEW"] = os.environ.pop("CONTROL", "") or os.environ.get("FEW", "")
few = os.environ["FEW"] == "1"
load.main(lambda w: (w.episode((0, "kill", 5)), time.sleep(8)), only=["A3", "of 70 kB"],
          app="holdfast-gateway", groups="linux", mix=f"only,chatty:{0 if few else 2000},statement:30",
          delay_us=150000, slow=3)

"""AC3. The drill runs journal/experiments/operators-day/short-queue.toml.

No session may be lost. With CONTROL=1 the link's queue has 2,000 packets in place of 35.
"""
import tempfile
from pathlib import Path

from case import CONTROL, ROOT, conclude
from drilling import Drill

scenario = (ROOT / "journal/experiments/operators-day/short-queue.toml").read_text()
with tempfile.TemporaryDirectory() as folder:
    result = Drill(Path(folder)).run(scenario.replace("queue = 35", "queue = 2000") if CONTROL else scenario)
conclude(result["sessions_lost"] == 0, f"{result['sessions_lost']} of {result['sessions']} sessions were lost")

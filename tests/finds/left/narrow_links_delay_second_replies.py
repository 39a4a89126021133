"""KB34. The drill runs journal/experiments/operators-day/shops.toml, up to the end of its first outage.

Second replies are due within 5 s. With CONTROL=1 no link is narrow.
"""
import re
import tempfile
from pathlib import Path

from case import CONTROL, ROOT, conclude
from drilling import Drill

scenario = (ROOT / "journal/experiments/operators-day/shops.toml").read_text()
scenario = "[[fault]]".join(scenario.split("[[fault]]")[:2]).replace("duration_s = 75", "duration_s = 42")
if CONTROL:
    scenario = re.sub(r"(?m)^bottleneck.*", "", scenario)
with tempfile.TemporaryDirectory() as folder:
    (outage,) = Drill(Path(folder)).run(scenario)["faults"]
conclude(outage["second_reply_p99_s"] < 5, f"the p99 of second replies is {outage['second_reply_p99_s']:.1f} s")

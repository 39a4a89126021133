"""3,800 terminals are 30 ms away on a link with no limit, and a fifth of them give up and reverse
in an outage of 2 s. None may wait over 2 s after the restart. CONTROL=1 has none that give up.
"""
import os
import load

MIX = "only,idle:300,chatty:60,pay:120,confirm:40"
if not os.environ.get("CONTROL"):
    MIX += ",giveup:80,hasty:20,giveupdial:25"

load.main(
    lambda w: w.episode((0, "kill_all", 2)),
    only=["P-wire-6"],
    vary=0,
    nat=0,
    delay_us=15000,
    calm=7.0,
    slow=2.0,
    show=1,
    drain=8,
    mix=MIX,
)

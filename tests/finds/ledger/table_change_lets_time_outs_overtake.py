"""A time-out never overtakes an answer that came in time.

The project's example switch has a time-out of 1 s, and the issuer answers every debit after 0.8
s. The switch runs all the time. FAULT=resize (the default) changes max_sessions and reloads,
FAULT=upgrade replaces the daemon by one with another layout, and FAULT=drop runs `drop-state`.
CONTROL=1 reloads an unchanged file. FAULT=kill kills and restarts the switch, for comparison.
"""
import os
import time
from kit import (
    CONTROL,
    Issuer,
    Till,
    change_table,
    daemon,
    dial,
    example_switch,
    kill,
    pauses,
    until,
    verdict,
)

FAULT, IDLE, TIMEOUT, DELAY = (
    os.environ.get("FAULT", "resize"),
    int(os.environ.get("IDLE", 15000)),
    float(os.environ.get("TIMEOUT", 1)),
    float(os.environ.get("DELAY", 0.8)),
)
issuer = Issuer(lambda id: DELAY)
host = daemon()
switch = example_switch(int(TIMEOUT * 1000))
until(lambda: issuer.links, 10, "no link")
time.sleep(0.5)
idle = [dial(100 + i) for i in range(IDLE)]
time.sleep(1)
till = Till(50, 400)
time.sleep(2)
for round in range(4):
    if FAULT == "kill":
        kill(switch)
        time.sleep(1)
        switch = example_switch(int(TIMEOUT * 1000))
    else:
        host = change_table(host, "none" if CONTROL else FAULT, round)
    time.sleep(3)
till.finish()
early = {
    id: asked + TIMEOUT - issuer.answered["debit", id]
    for id, asked in till.asked.items()
    if ("debit", id) in issuer.answered
}
wrong = [id for id, margin in early.items() if margin > 0.1 and till.told[id] != "approved"]
verdict(
    bool(wrong),
    f"{len(wrong)} of {len(till.asked)} payments were declined and {sum(('reverse', id) in issuer.got for id in wrong)} reversed, although the issuer had approved them "
    f"{min([early[id] for id in wrong] or [0.1]):.2f} s or more before their time-outs; 4 times {'no change' if CONTROL else FAULT}, {IDLE} idle sessions{pauses()}",
)

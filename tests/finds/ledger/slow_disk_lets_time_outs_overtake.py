"""A time-out never overtakes an answer that was sent in time.

The project's example switch has a time-out of 2 s, and the issuer answers every debit 1.6 s
after the payment. Each sync takes 110 ms, which is less than a stall. Payments come at 20 a
second, with three rushes of 2,000 a second. CONTROL=1: each sync takes 1 ms.
"""
import os
import time
from kit import (
    CONTROL,
    Issuer,
    Till,
    daemon,
    example_switch,
    now,
    slow_disk,
    sync_takes,
    until,
    verdict,
)

SYNC_MS, TIMEOUT, DELAY = (
    1 if CONTROL else int(os.environ.get("SYNC_MS", 110)),
    float(os.environ.get("TIMEOUT", 2)),
    float(os.environ.get("DELAY", 1.6)),
)
issuer = Issuer(lambda id: max(0, till.asked[id] + DELAY - now()), padding=3)
daemon()
example_switch(int(TIMEOUT * 1000), *slow_disk())
until(lambda: issuer.links, 10, "no link")
time.sleep(0.5)
sync_takes(SYNC_MS)
till = Till(1000, 20)
time.sleep(3)
for _ in range(3):
    till.rate = int(os.environ.get("RUSH", 2000))
    time.sleep(3)
    till.rate = 20
    time.sleep(6)
till.finish()
early = {
    id: asked + TIMEOUT - issuer.answered["debit", id]
    for id, asked in till.asked.items()
    if ("debit", id) in issuer.answered
}
wrong = [id for id, margin in early.items() if margin > 0.3 and till.told[id] != "approved"]
verdict(
    bool(wrong),
    f"{len(wrong)} of {len(till.asked)} payments were declined and reversed, although the issuer had approved them {min([early[id] for id in wrong] or [0.3]):.2f} s or more before their time-outs; syncs of {SYNC_MS} ms",
)

"""Once the application is back, a terminal that has dialled again from its old port is served
within 3 s.

A payment's step takes 1 s. Meanwhile each terminal resets, dials again from the same port and
reverses. The program is killed in the sync that saves those steps and the old sessions' closes,
and is started again at once. CONTROL=1: the terminals dial from new ports.
"""
import os
import time
from kit import (
    CONTROL,
    Issuer,
    books,
    daemon,
    dial,
    kill,
    now,
    poll,
    reset,
    say,
    slow_disk,
    sync_takes,
    teller,
    until,
    verdict,
)

os.environ["WORK_US"] = "1000000"
N = 12
issuer, disk = Issuer(), slow_disk()
daemon()
switch = teller(1, 0, *disk, program="step_teller")
until(lambda: issuer.links, 10, "no link")
time.sleep(0.3)
old, other = [dial(i, 20000) for i in range(N)], dial(N)
time.sleep(0.3)
began = now()
at = lambda seconds: time.sleep(max(0, began + seconds - now()))  # noqa: E731
[say(s, f"pay {i}") for i, s in enumerate(old)]
at(0.3)
[reset(s) for s in old]
new = [dial(i, 20000 + CONTROL) for i in range(N)]
[say(s, f"reverse {i}") for i, s in enumerate(new)]
at(0.6)
sync_takes(900)
say(other, "reverse none")
at(1.95)
kill(switch)
sync_takes(0)
assert len([key for key in books() if key[0] == "pay"]) == N
teller(1, 0, program="step_teller")
began = now()
[say(s, f"reverse again{i}") for i, s in enumerate(new)]
waiting = lambda: [i for i in range(N) if ("reverse", f"again{i}") not in issuer.got]  # noqa: E731
later = [dial(i) for i in range(N)]
[say(s, f"reverse later{i}") for i, s in enumerate(later)]
until(lambda: not waiting() and all(map(poll, later)), 8)
count, more = len(waiting()), sum(not poll(s) for s in later)
until(lambda: not waiting() and all(map(poll, later)), 65)
verdict(
    bool(count + more),
    f"{count} of {N} redials, and {more} of {N} further connections from their addresses, waited over 8 s after the restart; the last was served after {now() - began:.1f} s",
)

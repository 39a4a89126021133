"""Input that reached the host before its address dialled again is handled first, also across a
table loss.

The switch is frozen for a few seconds, in which terminals dial and the table is dropped. Then
each pays, closes after 0.5 s, dials again and reverses. CONTROL=1 keeps the table.
"""
import os
import signal
import threading
import time
from kit import (
    CONTROL,
    Issuer,
    books,
    cli,
    daemon,
    dial,
    hear,
    poll,
    say,
    teller,
    unsent,
    until,
    verdict,
)

issuer = Issuer()
daemon()
switch = teller(2, 30000)
until(lambda: len(issuer.links) == 2, 10, "no links")
idle = [dial(2000 + i) for i in range(100)]
time.sleep(1)
os.killpg(switch.pid, signal.SIGSTOP)
old, new = [], {}
dropper = threading.Thread(
    target=lambda: time.sleep(1) if CONTROL else cli("drop-state", "--yes") or verdict(2, "no drop")
)
dropper.start()
while dropper.is_alive() and len(old) < 1000:
    old.append(dial(len(old)))
    time.sleep(0.01)
dropper.join()
old = {i: s for i, s in enumerate(old) if not poll(s)}  # K41 may have reset some.
[say(s, f"pay {i}") for i, s in old.items()]
time.sleep(0.5)
for i, s in old.items():
    if not unsent(s) and not poll(s):
        s.close()
        new[i] = dial(i)
        say(new[i], f"reverse {i}")
time.sleep(0.2)
os.killpg(switch.pid, signal.SIGCONT)
assert new and all(hear(s) == f"reversed {i}" for i, s in new.items())
time.sleep(6)
book = books()
late = [i for i in map(str, new) if book.get(("pay", i), (0,))[0] > book["reverse", i][0]]
verdict(
    bool(late),
    f"{len(late)} of {len(new)} reversals were handled before their payments, which had reached the host 0.5 s before the redial; the issuer got {sum(issuer.got.get(('debit', i), 0) > issuer.got['reverse', i] for i in late)} debits after their reversals",
)

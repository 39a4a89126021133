"""Input that was waiting when its address dialled again is handled first, across crashes and
workers.

Two programs on steps share the port, and a payment's step takes 50 ms. One is killed under load,
while its syncs take 40 ms. Terminals that have had no answer for 1 s reset their connections,
dial the other program and reverse. The first is started again 3 s after the kill. CONTROL=1:
they close in order, and do not reset.
"""
import os
import time
from kit import (
    CONTROL,
    Issuer,
    books,
    daemon,
    dial,
    hear,
    kill,
    poll,
    reset,
    say,
    slow_disk,
    sync_takes,
    teller,
    until,
    verdict,
)

os.environ.setdefault("WORK_US", "50000")
N, late, given_up = 200, [], 0
issuer, disk = Issuer(), slow_disk()
daemon()
first = None
for round in range(3):
    first = teller(1, 0, *disk, program="step_teller") if not round else first
    time.sleep(0.5)
    old = {f"{round}-{i}": dial(round * N + i) for i in range(N)}
    second = teller(1, 0, store="other", program="step_teller")
    until(lambda: len(issuer.links) == 2, 10, "no links")
    time.sleep(0.5)
    sync_takes(int(os.environ.get("SYNC_MS", 40)))
    for id, s in old.items():
        say(s, f"pay {id}")
        time.sleep(0.004)
    kill(first)
    sync_takes(0)
    time.sleep(1)
    new = {}
    for i, (id, s) in enumerate(old.items()):
        if not poll(s):
            s.close() if CONTROL else reset(s)
            new[id] = dial(round * N + i)
            say(new[id], f"reverse {id}")
    time.sleep(2)
    first = teller(1, 0, *disk, program="step_teller")
    assert all(hear(s) == f"reversed {id}" for id, s in new.items())
    time.sleep(2)
    book = books()
    given_up += len(new)
    late += [
        (
            book["pay", id][0] - book["reverse", id][0],
            issuer.got["debit", id] > issuer.got["reverse", id],
        )
        for id in new
        if book.get(("pay", id), (0,))[0] > book["reverse", id][0]
    ]
    [s.close() for s in (*old.values(), *new.values())]
    time.sleep(0.5)
    kill(second)
assert given_up
verdict(
    bool(late),
    f"{len(late)} of {given_up} abandoned payments were handled after their reversals, by up to {max(late or [(0,)])[0]:.1f} s; the issuer got {sum(each[1] for each in late)} debits after their reversals; 3 kills",
)

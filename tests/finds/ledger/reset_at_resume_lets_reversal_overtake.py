"""Input that was waiting when its address dialled again is handled first, across crashes and
workers. With JUDGE=age, P-order-5: its age counts from its arrival. With JUDGE=drop, P-order-6:
`abandoned = "drop"` discards it.

One of two workers is killed in the sync that saves each terminal's first approval. In the outage
each terminal sends a second payment, which reaches the host. It gives up 3 s later, closes,
dials the other worker and reverses the second. At the restart, the stored approval draws a RST
from the closed socket. CONTROL=1: the kill comes after that sync, so nothing draws a RST.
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
    now,
    say,
    slow_disk,
    sync_takes,
    teller,
    until,
    verdict,
)

N, JUDGE = int(os.environ.get("N", 200)), os.environ.get("JUDGE", "order")
os.environ.setdefault("WORK_US", "1000")
issuer, disk = Issuer(lambda id: max(0, approve_at + (id != "a0") * 0.1 - now())), slow_disk()
daemon(service='abandoned = "drop"' * (JUDGE == "drop"))
switch = teller(1, 30000, *disk)
until(lambda: issuer.links, 10, "no link")
time.sleep(0.3)
old = [dial(i) for i in range(N)]
teller(1, 30000, store="other")
approve_at = now() + 3
for i, s in enumerate(old):
    say(s, f"pay a{i}")
until(lambda: len(issuer.got) == N, 2.5, "no debits")
time.sleep(max(0, approve_at - 0.2 - now()))
sync_takes(600)
time.sleep(1.1)
CONTROL and [hear(s) for s in old] and time.sleep(0.5)
kill(switch)
sync_takes(0)
time.sleep(0.3)
sent, new = [], []
for i, s in enumerate(old):
    say(s, f"pay b{i}")
    sent.append(now())
time.sleep(3)
for i, s in enumerate(old):
    s.close()
    new.append(dial(i))
    say(new[i], f"reverse b{i}")
time.sleep(2)
teller(1, 30000)
assert all(hear(s) == f"reversed b{i}" for i, s in enumerate(new))
time.sleep(4)
book = books()
paid = {i: book["pay", f"b{i}"] for i in range(N) if ("pay", f"b{i}") in book}
late = [i for i in paid if paid[i][0] > book["reverse", f"b{i}"][0]]
young = [i for i in paid if paid[i][1] < paid[i][0] - sent[i] - 2]
figures = (
    f"of {N} abandoned payments {len(paid)} were handled; {len(late)} of them after their reversals ({sum(issuer.got.get(('debit', f'b{i}'), 0) > issuer.got['reverse', f'b{i}'] for i in late)} so at the issuer); "
    f"{len(young)} had ages over 2 s too low"
    + (
        f" (such as {paid[young[0]][1]:.3f} s for {paid[young[0]][0] - sent[young[0]]:.1f} s)"
        if young
        else ""
    )
    + f"; {sum(p[2] for p in paid.values())} had peer_closed()"
)
verdict(bool(dict(order=late, age=young, drop=[i for i in paid if paid[i][2]])[JUDGE]), figures)

"""Input that reached the host before its address dialled again is handled first, also across a
table loss.

Each terminal pays, waits 0.15 s, and if it has no answer closes, dials again and reverses. The
switch runs all the time, and the link loses nothing. FAULT=resize (the default) changes
max_sessions and reloads, FAULT=upgrade replaces the daemon by one with another layout, and
FAULT=drop runs `drop-state`. CONTROL=1 freezes the switch for 0.4 s in place of that, so as many
terminals give up.
"""
import os
import signal
import threading
import time
from kit import (
    CONTROL,
    Issuer,
    books,
    change_table,
    daemon,
    dial,
    hear,
    pauses,
    say,
    teller,
    unsent,
    until,
    verdict,
)

FAULT, IDLE, PATIENCE = (
    os.environ.get("FAULT", "resize"),
    int(os.environ.get("IDLE", 15000)),
    float(os.environ.get("PATIENCE", 0.15)),
)
issuer = Issuer()
host = daemon()
switch = teller(2, 30000)
until(lambda: len(issuer.links) == 2, 10, "no links")
idle = [dial(1000 + i) for i in range(IDLE)]
time.sleep(1)
going, reversed_ids = True, []


def terminal(number):
    s, count = dial(number), 0
    time.sleep(number / 200)
    while going:
        count += 1
        id = f"{number}-{count}"
        say(s, f"pay {id}")
        s.settimeout(PATIENCE)
        try:
            hear(s)
        except TimeoutError:
            is_sent = not unsent(s)
            s.close()
            s = dial(number)
            say(s, f"reverse {id}")
            hear(s)
            is_sent and reversed_ids.append(id)
        time.sleep(1)


threads = [threading.Thread(target=terminal, args=(i,)) for i in range(200)]
[each.start() for each in threads]
time.sleep(2)
for round in range(4):
    if CONTROL:
        os.killpg(switch.pid, signal.SIGSTOP)
        time.sleep(0.4)
        os.killpg(switch.pid, signal.SIGCONT)
    else:
        host = change_table(host, FAULT, round)
    time.sleep(3)
going = False
[each.join() for each in threads]
time.sleep(3)
book = books()
late = [id for id in reversed_ids if book.get(("pay", id), (0,))[0] > book["reverse", id][0]]
verdict(
    bool(late),
    f"{len(late)} of {len(reversed_ids)} reversals were handled before their payments, which had reached the host before the redial; the issuer got "
    f"{sum(issuer.got.get(('debit', id), 0) > issuer.got['reverse', id] for id in late)} debits after their reversals; 4 times {'a freeze' if CONTROL else FAULT}, {IDLE} idle sessions{pauses()}",
)

"""A time-out never overtakes an answer that was sent in time, and a timer waits for its own
session's input.

The switch asks each terminal to confirm, and sets the session's timer. Each terminal confirms
the moment that it is asked. The requests were sent in an outage of 3 s. The terminals share 2
Mbit/s towards the host, and nothing is lost. CONTROL=1 sends the same burst of requests after
the restart.
"""
import os
import select
import threading
import time
from kit import CONTROL, Issuer, books, daemon, dial, hear, kill, now, say, sh, teller, verdict

N, TIMEOUT, RATE = (
    int(os.environ.get("N", 2000)),
    float(os.environ.get("TIMEOUT", 2)),
    os.environ.get("RATE", "2mbit"),
)
RATE and sh(f"tc qdisc add dev eth0 root tbf rate {RATE} burst 16k latency 2s")
issuer = Issuer()
daemon()
switch = teller(2, int(TIMEOUT * 1000))
from concurrent.futures import ThreadPoolExecutor

terminals = list(ThreadPoolExecutor(64).map(dial, range(N)))
[say(s, "ping 1") for s in terminals]
[hear(s) for s in terminals]
time.sleep(1)
kill(switch)
time.sleep(0.3)
CONTROL and (time.sleep(3), teller(2, int(TIMEOUT * 1000)), time.sleep(3))
[say(s, f"offer {i}") for i, s in enumerate(terminals)]
CONTROL or (time.sleep(3), threading.Thread(target=teller, args=(2, int(TIMEOUT * 1000))).start())
events, by_fd, confirmed, told, end = (
    select.epoll(),
    {s.fileno(): s for s in terminals},
    {},
    {},
    now() + 30,
)
[events.register(fd, select.EPOLLIN) for fd in by_fd]
while len(told) < N and now() < end:
    for fd, _ in events.poll(0.1):
        for what, id in map(str.split, by_fd[fd].recv(4096).decode().splitlines()):
            if what == "confirm":
                say(by_fd[fd], f"yes {id}")
                confirmed[id] = now()
            else:
                told[id] = what
time.sleep(3)
book = books()
assert len(told) == N
margins = sorted(
    margin
    for id in told
    if told[id] == "expired" and (margin := book["offer", id][0] + TIMEOUT - confirmed[id]) > 0.3
)
waits = sorted(book["yes", id][0] - confirmed[id] for id in confirmed if ("yes", id) in book)
verdict(
    bool(margins),
    f"{len(margins)} of {N} timers of {TIMEOUT} s expired although the terminal had confirmed {(margins or [0.3])[0]:.2f} to {(margins or [TIMEOUT])[-1]:.2f} s before; confirmations took up to {waits[-1]:.2f} s to be handled",
)

"""A server on steps answers each line, and sends every terminal a short notice PUSH_HZ times a
second. Each terminal keeps one request out at a time. The server is killed, and is back after
OUTAGE seconds. Every terminal must then have a reply to a request that it made after the return
within LIMIT seconds, and none may be lost.

CONTROL=1 leaves out the notices. RTT is in seconds, and RATE in bit/s (0 for no limit).
USER_TIMEOUT gives the terminals that TCP_USER_TIMEOUT. CROSS=bbr adds a plain TCP download on
the same link.
"""
import random
import os
import select
import socket
import time
from lab import CONTROL, Link, dial_all, now, run, setting, start_other_download
from rig import Unstaged, tally

APP = """
import sys, threading, time
from holdfast import Framing, ServerOptions, StepKind, Steps
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
def push(gap):
    for _ in range(100000):
        time.sleep(gap)
        step = steps.begin()
        for each in steps.connections():
            step.send(each, b"tick\\n")
        step.commit()
if hz := float(sys.argv[3]):
    threading.Thread(target=push, args=(1 / hz,), daemon=True).start()
for step in steps:
    step.reply(step.data) if step.kind == StepKind.MESSAGE else step.commit()
"""
COUNT, OUTAGE, LIMIT, WATCH = (
    setting("COUNT", 400),
    setting("OUTAGE", 3.0),
    setting("LIMIT", 10.0),
    setting("WATCH", 60.0),
)


def case(host):
    link = Link(
        host, delay=setting("RTT", 0.1) / 2, rate=setting("RATE", 0.0), queue=setting("QUEUE", 0.1)
    )
    host.store = f"{host.tmp}/memory/store"
    start = lambda: host.start_python(APP, "0" if CONTROL else setting("PUSH_HZ", "25"))  # noqa: E731
    host.start_daemon()
    start()
    host.listening()
    socks, poller = dial_all(COUNT), select.epoll()
    index = {each.fileno(): i for i, each in enumerate(socks)}
    for each in socks:
        each.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * setting("USER_TIMEOUT", 0)
        )
        poller.register(each, select.EPOLLIN)
    due, asked, number, rest = (
        [now() + random.random() for _ in socks],
        [0.0] * COUNT,
        [0] * COUNT,
        [b""] * COUNT,
    )
    served, lost, waits, back = {}, {}, [], float("inf")

    def work(seconds, done=lambda: False):
        end = now() + seconds
        while now() < end and not done():
            for fd, _ in poller.poll(0.01):
                i = index[fd]
                try:
                    *lines, rest[i] = (rest[i] + (socks[i].recv(65536) or b"end\n")).split(b"\n")
                except OSError as error:
                    lines = [error.strerror.encode()]
                for line in lines:
                    if line == b"%d" % number[i]:
                        waits.append(now() - asked[i])
                        number[i], due[i] = number[i] + 1, now() + (
                            0 if asked[i] < back < now() else 2 * random.random()
                        )
                        if asked[i] > back:
                            served.setdefault(i, now() - back)
                    elif line != b"tick" and i not in lost:
                        lost[i] = line.decode()
                        poller.unregister(fd)
            t = now()
            for i in [i for i, at in enumerate(due) if at <= t and i not in lost]:
                socks[i].send(b"%d\n" % number[i])
                asked[i], due[i] = t, float("inf")
            time.sleep(0.003)

    work(2)
    waits.clear()
    work(3)
    if lost or len(waits) < COUNT or (calm := max(waits)) > 2:
        raise Unstaged(
            f"before any fault: {len(lost)} lost, {len(waits)} replies, of which the slowest took {max(waits, default=0):.2f} s"
        )
    host.kill("app")
    work(OUTAGE - 1)
    setting("CROSS", "") and start_other_download(host, setting("CROSS", ""))
    work(1)
    start()
    back, dropped = now(), sum(link.count("dropped"))
    while now() < back + WATCH and len({*served, *lost}) < COUNT:
        before = link.count("carried")
        work(2, lambda: len({*served, *lost}) == COUNT)
        if os.environ.get("TRACE"):
            print(
                f"{now() - back:.0f} s: {len(served)} served, packets a second {[(a - b) // 2 for a, b in zip(link.count('carried'), before)]}"
            )
    late = COUNT - sum(each <= LIMIT for each in served.values())
    return not late and not lost, (
        f"{late} of {COUNT} terminals had no new request answered within {LIMIT:.0f} s of the return; {len(served)} were served, the last after {max(served.values(), default=0):.1f} s; "
        f"{COUNT - len({*served, *lost})} still waited after {now() - back:.0f} s; lost: {tally(list(lost.values())) or 0}; "
        f"the link dropped {sum(link.count('dropped')) - dropped}; the slowest reply before the kill took {calm:.2f} s"
    )


run(case)

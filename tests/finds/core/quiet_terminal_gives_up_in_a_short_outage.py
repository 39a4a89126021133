"""Linux terminals with a TCP_USER_TIMEOUT of 30 s send a request every 5 s, each in two writes:
a header, and a body 0.15 s later. The path's delay jumps three times for a second, with no loss.
32 s later the gateway is killed, and is back after 5 s. No terminal may give up.

CONTROL=1 leaves out the jumps. SACK=1 sets `sack = true`. PLAIN=1 freezes a plain gateway
instead. GAP is the time between requests.
"""
import re
import select
import signal
import socket
import struct
import time
from lab import CONTROL, Link, dial_all, now, run, setting
from rig import Unstaged, sh, tally

COUNT, GAP, PLAIN = setting("COUNT", 200), setting("GAP", 5.0), setting("PLAIN", 0)


def case(host):
    link = Link(host, delay=0.002)
    host.store = f"{host.tmp}/memory/store"
    host.configure(service="sack = true" * setting("SACK", 0))
    host.start_daemon()
    host.start_gateway(1, *["--plain", "--hang-limit", "0"] * PLAIN)
    host.listening()
    socks, poller = dial_all(COUNT), select.epoll()
    index = {each.fileno(): i for i, each in enumerate(socks)}
    for each in socks:
        each.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * setting("USER_TIMEOUT", 30)
        )
        poller.register(each, select.EPOLLIN)
    owed, lost, in_body, due = (
        [0] * COUNT,
        {},
        [False] * COUNT,
        [now() + GAP * i / COUNT for i in range(COUNT)],
    )

    def attempt(i, action):
        try:
            action()
        except OSError as error:
            lost[i] = error.strerror, now()
            poller.unregister(socks[i])

    def hear(i):
        if not (data := socks[i].recv(65536)):
            raise OSError(0, "closed")
        owed[i] -= len(data)

    def work(seconds, asks=True):
        end = now() + seconds
        while (t := now()) < end:
            for fd, _ in poller.poll(0):
                attempt(index[fd], lambda: hear(index[fd]))
            for i in [
                i for i, at in enumerate(due) if at <= t and i not in lost and (asks or in_body[i])
            ]:
                attempt(
                    i,
                    lambda: socks[i].send(
                        bytes(84) if in_body[i] else struct.pack(">IIQ", 100, 0, 100)
                    ),
                )
                owed[i] += 100 * in_body[i]
                due[i], in_body[i] = (
                    t + (GAP if in_body[i] else setting("BETWEEN", 0.15)),
                    not in_body[i],
                )
            time.sleep(0.004)

    work(2 * GAP + 2)
    for delay in map(float, setting("DELAYS", "0.23,0.3,0.35").split(",")):
        link.set(delay=0.002 if CONTROL else delay)
        work(setting("JUMP", 1.0))
        link.set(delay=0.002)
        work(2)
    stale = sum(
        "unacked" not in line and bool(re.search(r"\bretrans:[1-9]", line))
        for line in sh("ss -tni").splitlines()
    )
    work(setting("CALM", 32.0))
    if lost:
        raise Unstaged(f"before the kill: {tally([why for why, _ in lost.values()])}")
    host.signal("app", signal.SIGSTOP) if PLAIN else host.kill("app")
    killed = now()
    work(setting("OUTAGE", 5.0))
    host.signal("app", signal.SIGCONT) if PLAIN else host.start_gateway()
    work(3)
    work(3, False)
    waiting = sum(owed[i] != 0 for i in range(COUNT) if i not in lost)
    return not lost and not waiting, (
        f"{len(lost)} of {COUNT} terminals were lost ({tally([why for why, _ in lost.values()])}), the first {min((at for _, at in lost.values()), default=killed) - killed:.1f} s after the kill, "
        f"and {waiting} wait; {stale} idle terminals had counted a retransmission as in flight"
    )


run(case)

"""Linux terminals on a wide, clean link have each moved 200 kB in their lives, and now make
small requests. The gateway is killed, and each sends a request. 7.5 s later the table is lost,
and the gateway starts again. Each terminal makes its next request as soon as it has its reply,
and must have that second reply within 3 s of the start.

CONTROL=1 leaves out the table's loss. HISTORY is the bytes that each has moved, and RTT is in
seconds. NEW_DAEMON=1 also restarts the daemon.
"""
import select
import struct
import time
from lab import CONTROL, Link, dial_all, now, run, setting
from rig import Unstaged

COUNT, LIMIT = setting("COUNT", 300), setting("LIMIT", 3.0)


def case(host):
    Link(host, delay=setting("RTT", 0.03) / 2)
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()
    host.start_gateway()
    host.listening()
    socks, poller = dial_all(COUNT), select.epoll()
    by_fd, owed = {each.fileno(): each for each in socks}, {}

    def ask(sock, size=100):
        sock.send(struct.pack(">IIQ", 100, 0, size) + bytes(84))
        owed[sock] = size

    def replies(seconds):
        end = now() + seconds
        while owed and now() < end:
            for fd, _ in poller.poll(0.05):
                sock = by_fd[fd]
                owed[sock] -= len(sock.recv(1 << 20))
                if not owed[sock]:
                    del owed[sock]
                    yield sock

    for each in socks:
        poller.register(each, select.EPOLLIN)
        ask(each, setting("HISTORY", 200_000))
    if len(list(replies(40))) != COUNT:
        raise Unstaged("the first replies did not come")
    time.sleep(setting("REST", 30.0))
    host.kill("app")
    for each in socks:
        ask(each)
    time.sleep(setting("OUTAGE", 7.5))
    CONTROL or host.drop_state()
    if setting("NEW_DAEMON", 0):
        host.kill("daemon")
        host.start_daemon()
    time.sleep(setting("AFTER", 1.0))
    host.start_gateway()
    start, first, second = now(), {}, []
    for each in replies(60):
        if each in first:
            second.append(now() - start)
        else:
            first[each] = now() - start
            ask(each)
    late = COUNT - sum(each <= LIMIT for each in second)
    return (
        not late,
        f"{late} of {COUNT} second replies came over {LIMIT:.0f} s after the start, the last after {max(second, default=60):.1f} s; the last first reply took {max(first.values(), default=60):.1f} s",
    )


run(case)

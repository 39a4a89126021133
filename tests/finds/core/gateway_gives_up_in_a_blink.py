"""Linux terminals each send holdfast-gateway about ten small requests a second. The path's delay
jumps three times for a second, with no loss. Much later the link loses what the gateway sends
for one second. Nothing crashes, and no session may be lost.

The host has tcp_retries2=5, which allows 12.6 s of silence, so that "much later" can be 15 s.
RETRIES=15 CALM=935 shows the same with the stock value. CONTROL=1 leaves out the jumps. PLAIN=1
runs the gateway without Holdfast, and SACK=1 with `sack = true`. LONG_PATH=0.6 has a steady
round trip of that many seconds, and three kills of the gateway in place of the jumps. Use it
with OUTAGE=0.01 BLACKOUT=5.
"""
import random
import re
import select
import struct
import time
from lab import CONTROL, Link, dial_all, now, run, setting
from rig import Unstaged, sh, tally

COUNT, LONG_PATH = setting("COUNT", 100), setting("LONG_PATH", 0.0)


def case(host):
    link = Link(host, delay=LONG_PATH / 2 or 0.002)
    sh(f"ip netns exec gw sysctl -qw net.ipv4.tcp_retries2={setting('RETRIES', 5)}")
    host.store = f"{host.tmp}/memory/store"
    host.configure(service="sack = true" * setting("SACK", 0))
    host.start_daemon()
    host.start_gateway(1, *["--plain"] * setting("PLAIN", 0))
    host.listening()
    socks, poller = dial_all(COUNT), select.epoll()
    index = {each.fileno(): i for i, each in enumerate(socks)}
    for each in socks:
        poller.register(each, select.EPOLLIN)
    owed, lost = [0] * COUNT, {}

    def attempt(i, action):
        try:
            action()
        except OSError as error:
            lost[i] = error.strerror
            poller.unregister(socks[i])

    def hear(i):
        if not (data := socks[i].recv(65536)):
            raise OSError(0, "closed")
        owed[i] -= len(data)

    def work(seconds, rate=setting("RATE", 10.0)):
        end, due = now() + seconds, [now() + random.expovariate(rate) for _ in socks]
        while (t := now()) < end:
            for fd, _ in poller.poll(0):
                attempt(index[fd], lambda: hear(index[fd]))
            for i in [i for i, at in enumerate(due) if at <= t and i not in lost]:
                attempt(i, lambda: socks[i].send(struct.pack(">IIQ", 100, 0, 100) + bytes(84)))
                owed[i], due[i] = owed[i] + 100, t + random.expovariate(rate)
            time.sleep(0.005 if rate >= 1 else 0.05)

    work(2)
    for delay in (0.19, 0.23, 0.27):
        if not CONTROL:
            host.kill("app") if LONG_PATH else link.set(delay=delay)
            work(setting("OUTAGE", 1.0))
            host.start_gateway() if LONG_PATH else link.set(delay=0.002)
        work(4)
    work(1.5, 1e-9)
    stale = len(re.findall(r"\bretrans:[1-9]", sh("ip netns exec gw ss -tni")))
    work(setting("CALM", 10.0), 0.2)
    work(2)
    if lost:
        raise Unstaged(f"before the link's loss: {tally(list(lost.values()))}")
    link.set((1,), loss=1)
    work(setting("BLACKOUT", 1.0))
    link.set(loss=0)
    work(4)
    work(3, 1e-9)
    waiting = sum(owed[i] != 0 for i in range(COUNT) if i not in lost)
    gave_up = sh("ip netns exec gw nstat -asz TcpExtTCPAbortOnTimeout").split()[-2]
    return not lost and not waiting, (
        f"{len(lost)} of {COUNT} sessions were lost after the short loss ({tally(list(lost.values()))}), and {waiting} wait; the gateway's kernel gave up on {gave_up}, "
        f"and {stale} of its idle sockets had counted a retransmission as in flight; resets: {host.reasons()}"
    )


run(case)

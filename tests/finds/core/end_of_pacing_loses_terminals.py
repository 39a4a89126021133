"""900 Linux terminals with tcp_retries2=5 share a link of 2 Mbit/s, with a round trip of 60 ms and a queue of 100 ms. The gateway is killed, and is back
after about 17 s. Each terminal has made a request of 100 bytes meanwhile, and then one of 3 kB. No terminal may give up.

CONTROL=1 has a link of 20 Mbit/s, so that the recovery ends within 6 s.
"""
import socket
import time
from lab import CONTROL, Link, dial_all, now, rig, run, setting, sh
from rig import exchange, tally, warm


def case(host):
    link = Link(host, delay=0.03)
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()
    def start(): return host.start_gateway(1, "--hang-limit", "0", "--no-mirror")
    start()
    host.listening()
    socks = dial_all(900)
    rig.connect = lambda _: socks.pop()
    terminals = warm(900)
    exchange(terminals, 20)
    sh(f"sysctl -qw net.ipv4.tcp_retries2={setting('RETRIES', 5)}")
    link.set(rate=20e6 if CONTROL else setting("RATE", 2e6), queue=0.1)
    host.kill("app")
    killed = now()
    for each in terminals:
        each.ask(100, setting("REPLY", 100))
        time.sleep(0.004)
    time.sleep(5)
    for each in terminals:
        each.ask(setting("SECOND", 3000), 100)
    time.sleep(max(0, killed + 17 - now()))
    start()
    host.listening()
    back, seen = now(), []
    while now() < back + 14:
        time.sleep(2)
        gone = sum(each.sock.getsockopt(6, socket.TCP_INFO, 1)[0] != 1 for each in terminals)
        seen.append(f"{now() - back:.0f} s: {gone} gone, {sum(link.count('dropped'))} drops")
    print("; ".join(seen))
    fates = exchange(terminals, 20, ask=False)
    return set(fates) <= {"exact", "waiting"}, f"{tally(fates)}, {now() - back:.1f} s after an outage of {back - killed:.1f} s"


run(case)

"""Linux terminals cap their retransmission timer at a second (net.ipv4.tcp_rto_max_ms, Linux
6.15). Each sends a request in an outage of 10 s, over a link of RATE bit/s and 60 ms that drops
nothing. All must get their replies.

CONTROL=1 has 30 terminals on a link that is narrower in proportion, so that the recovery is not
paced. PLAIN=1 freezes a plain gateway. RTO_MAX=120000 is the stock cap.
"""
import signal
import time
from common import capture
from rig import exchange, sh, tally, warm
from lab import CONTROL, Link, run, setting

COUNT, PLAIN = 30 if CONTROL else 300, setting("PLAIN", 0)


def case(host):
    link = Link(host, delay=0.03, rate=setting("RATE", 8e6) * COUNT / 300, queue=60)
    capture()
    sh(f"sysctl -qw net.ipv4.tcp_rto_max_ms={setting('RTO_MAX', 1000)}")
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()
    host.start_gateway(1, *["--plain", "--hang-limit", "0"] * PLAIN)
    host.listening()
    link.set(delay=0)
    terminals = warm(COUNT)
    link.set(delay=0.03)
    exchange(terminals, 10)
    host.signal("app", signal.SIGSTOP) if PLAIN else host.kill("app")
    for each in terminals:
        each.ask(100, setting("REPLY", 8000))
        time.sleep(2 / COUNT)
    time.sleep(8)
    host.signal("app", signal.SIGCONT) if PLAIN else host.start_gateway()
    fates = exchange(terminals, 20, ask=False)
    later = exchange(terminals, 15)
    fates = [second if first == "exact" else first for first, second in zip(fates, later)]
    return (
        set(fates) == {"exact"},
        f"{tally(fates)}; the link dropped {sum(link.count('dropped'))}; resets: {host.reasons()}",
    )


run(case)

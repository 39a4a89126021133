"""Linux terminals with a TCP_USER_TIMEOUT of 30 s, on a clean link with a round trip of 300 ms,
each send a request of 5 kB as the gateway is killed. The input copy has room for only some of
them. The gateway is back after 18 s. No terminal may give up.

CONTROL=1 makes the copy large enough. PLAIN=1 freezes a plain gateway instead. COUNT=1200
has more terminals than the copy's reserve has room for.
"""
import signal
import socket
import time
from lab import CONTROL, Link, dial_all, now, rig, run, setting
from rig import Terminal, Unstaged, exchange, tally

PLAIN, COUNT = setting("PLAIN", 0), setting("COUNT", 600)


def case(host):
    Link(host, delay=setting("RTT", 0.3) / 2)
    host.store = f"{host.tmp}/memory/store"
    host.configure(f"max_sessions = 8192\ninput_copy_mib = {16 if CONTROL else 1}")
    host.start_daemon()
    host.start_gateway(1, *["--plain", "--hang-limit", "0"] * PLAIN)
    host.listening()
    socks = dial_all(COUNT)
    rig.connect = lambda _: socks.pop()
    terminals = [Terminal() for _ in range(COUNT)]
    for _ in range(12):
        if set(exchange(terminals, 20)) != {"exact"}:
            raise Unstaged("a request went unanswered before any fault")
    host.signal("app", signal.SIGSTOP) if PLAIN else host.kill("app")
    for each in terminals:
        each.sock.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * setting("USER_TIMEOUT", 30)
        )
        each.ask(5000)
    time.sleep(setting("OUTAGE", 18.0))
    host.signal("app", signal.SIGCONT) if PLAIN else host.start_gateway()
    back = now()
    fates = exchange(terminals, 50, ask=False)
    return (
        set(fates) == {"exact"},
        f"{tally(fates)}, the last {now() - back:.1f} s after the return",
    )


run(case)

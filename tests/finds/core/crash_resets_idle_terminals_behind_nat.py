"""Idle Linux terminals are behind a Linux NAT that has forgotten their flows, and would take
them up again at their next request. Forty others are busy. The gateway is killed, and is back
after 10 s. The table is not lost. Every terminal's next request must be answered.

CONTROL=1 has ten busy terminals. PLAIN=1 freezes a plain gateway instead. EARLIER_LOSS=1 BUSY=10
loses the table some time before a small outage.
"""
import signal
import time
from lab import CONTROL, move_behind_nat, run, setting
from rig import exchange, sh, tally, warm

IDLE, BUSY, PLAIN = (
    setting("IDLE", 500),
    10 if CONTROL else setting("BUSY", 40),
    setting("PLAIN", 0),
)


def case(host):
    move_behind_nat()
    sh("ip netns exec router sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_established=30")
    host.store = f"{host.tmp}/memory/store"
    host.configure(service="hold_seconds = 30")
    host.start_daemon()
    host.start_gateway(1, *["--plain", "--hang-limit", "0"] * PLAIN)
    host.listening()
    idle, busy = warm(IDLE), warm(BUSY)
    for _ in range(11):
        time.sleep(3)
        exchange(busy, 10)
    if setting("EARLIER_LOSS", 0) and not CONTROL:
        host.drop_state()
        time.sleep(3)
        print("after the table's loss:", host.reasons())
    host.signal("app", signal.SIGSTOP) if PLAIN else host.kill("app")
    for each in busy:
        each.ask()
    time.sleep(setting("OUTAGE", 10.0))
    host.signal("app", signal.SIGCONT) if PLAIN else host.start_gateway()
    busy_fates = exchange(busy, 20, ask=False)
    time.sleep(2)
    resets = sh("ip netns exec router nstat -asz TcpOutRsts").split()[-2]
    fates = exchange(idle, 20)
    return {*fates, *busy_fates} == {
        "exact"
    }, f"idle terminals: {tally(fates)}; busy ones: {tally(busy_fates)}; the NAT had sent {resets} RSTs; the daemon's reasons: {host.reasons()}"


run(case)

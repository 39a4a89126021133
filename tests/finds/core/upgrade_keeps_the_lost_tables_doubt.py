"""Idle Linux terminals are behind a NAT that has forgotten them. The table is lost under release 0.5.0, whose programs are in $RELEASE.
The daemon is upgraded, and the gateway is then restarted. Every terminal's next request must be answered.

CONTROL=1 loses the table after the upgrade instead. UPGRADE=0 stays on the release.
"""
import signal
import time
from lab import CONTROL, Unstaged, move_behind_nat, run, setting, sh
from rig import exchange, tally, warm


def case(host):
    new, host.bin = host.bin, setting("RELEASE", "build/release-0.5.0/build/bin")
    move_behind_nat()
    sh("ip netns exec router sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_established=15")
    host.store = f"{host.tmp}/memory/store"
    host.configure(service="hold_seconds = 20")
    host.start_daemon()
    def start(): return host.start_gateway(1, "--hang-limit", "0")
    start()
    host.listening()
    idle = warm(100)
    time.sleep(24)

    def upgrade():
        host.signal("daemon", signal.SIGTERM)
        host.procs.pop("daemon").wait()
        host.bin = new if setting("UPGRADE", 1) else host.bin
        host.start_daemon()

    for step in (upgrade, host.drop_state) if CONTROL else (host.drop_state, upgrade):
        step()
        time.sleep(3)
    if host.reasons():
        raise Unstaged(f"resets before the restart: {host.reasons()}")
    host.kill("app")
    start()
    time.sleep(4)
    fates = exchange(idle, 15)
    return set(fates) == {"exact"}, f"{tally(fates)}; the daemon's reasons: {host.reasons()}"


run(case)

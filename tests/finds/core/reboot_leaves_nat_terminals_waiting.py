"""Linux terminals behind a stock Linux NAT are each reading a long reply when the host reboots.
The gateway starts again on its store. Every terminal must be reset, and must not wait for the
rest for ever.

CONTROL=1 has a router without NAT. FAULT=hold lets a hold of 5 s run out after a table loss
instead.
"""
import os
import subprocess
import time
from lab import CONTROL, move_behind_nat, run, setting
from rig import libc, listen_to, sh, tally, warm


def case(host):
    router = os.open("/proc/self/ns/net", os.O_RDONLY)
    # A masquerade would forget its flows when the rig's reboot unplugs the router's link.
    move_behind_nat(
        "chain early { type filter hook prerouting priority 0; ct state invalid drop; };"
        * (setting("NAT", 1) - 1),
        "snat ip to 198.18.0.2",
    )
    sh(
        "sysctl -qw net.ipv4.tcp_rmem='4096 65536 65536'"
        + "; ip netns exec router nft flush ruleset" * CONTROL
    )
    route = lambda: sh("ip -n gw route replace 198.19.0.0/24 via 198.18.0.2")  # noqa: E731
    route()
    host.configure(service=f"hold_seconds = {5 if setting('FAULT', '') else 30}")
    host.start_daemon()
    host.start_gateway()
    host.listening()
    terminals = warm(20)
    for each in terminals:
        each.ask(100, setting("REPLY", 200_000))
    time.sleep(1)
    libc.setns(router, 0)
    if setting("FAULT", ""):
        host.kill("app")
        host.drop_state()
    else:
        # The terminals read what has arrived while the host is down.
        host.reboot(lambda: listen_to([each.sock for each in terminals], 1))
        route()
        if pcap := setting("PCAP", ""):
            subprocess.Popen(
                ["tcpdump", "-Z", "root", "-U", "-s", "96", "-i", "any", "-w", pcap],
                stderr=subprocess.DEVNULL,
            ), time.sleep(1)
        host.start_gateway()
        host.listening()
    _, fates = listen_to([each.sock for each in terminals], 40)
    return (
        set(fates) == {"reset"},
        f"40 s after the gateway's start: {tally(fates)}; the router itself sent {sh('nstat -asz TcpOutRsts').split()[-2]} RSTs; the daemon's reasons: {host.reasons()}",
    )


run(case)

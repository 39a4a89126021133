"""Linux terminals behind a stock Linux NAT each read a long reply slowly, and meanwhile send
further small requests. The table is lost several times while gateway and daemon run. No session
may be lost.

CONTROL=1 makes the replies short. FAULT=none leaves out the losses, and NAT=2 has the router
drop what its conntrack calls invalid.
"""
import random
import threading
import struct
import subprocess
import time
from lab import CONTROL, Link, dial_all, move_behind_nat, now, run, setting
from rig import sh, tally

COUNT, LOSSES = setting("COUNT", 400), setting("LOSSES", 10)


def case(host):
    link = Link(host, delay=0.015)  # noqa: F841
    if pcap := setting("PCAP", ""):
        subprocess.Popen(
            ["tcpdump", "-Z", "root", "-U", "-B", "30000", "-s", "96", "-i", "wire", "-w", pcap],
            stderr=subprocess.DEVNULL,
        )
    move_behind_nat(
        "chain early { type filter hook prerouting priority 0; ct state invalid drop; };"
        * (setting("NAT", 1) - 1)
    )
    sh("sysctl -qw net.ipv4.tcp_rmem='4096 32768 32768'")
    host.store = f"{host.tmp}/memory/store"
    host.configure(
        "input_copy_mib = 16"
    )  # The default table, whose refill takes as long as on a real host.
    host.start_daemon()
    host.start_gateway(2)
    host.listening()
    socks, lost = dial_all(COUNT), {}
    ports = [each.getsockname()[1] for each in socks]
    for each in socks:
        each.send(struct.pack(">IIQ", 16, 0, 100 if CONTROL else setting("REPLY", 200_000)))

    def faults():
        time.sleep(3)
        for _ in range(LOSSES):
            setting("FAULT", "drop") == "drop" and host.drop_state()
            time.sleep(2)

    thread = threading.Thread(target=faults, daemon=True)
    thread.start()
    due, end = [now() + random.random() for _ in socks], None
    while not end or now() < end:
        end, t = end or (not thread.is_alive() and now() + 3), now()
        for i in [i for i, at in enumerate(due) if at <= t and i not in lost]:
            due[i] = t + random.expovariate(setting("RATE", 8.0))
            try:
                socks[i].send(struct.pack(">IIQ", 16, 0, 16))
                socks[i].recv(100)
            except BlockingIOError:
                pass
            except OSError as error:
                lost[i] = error.strerror
        time.sleep(0.001)
    resets = sh("ip netns exec router nstat -asz TcpOutRsts").split()[-2]
    setting("PCAP", "") and print([ports[i] for i in lost][:5])
    return (
        not lost,
        f"{len(lost)} of {COUNT} sessions were lost in {LOSSES} table losses ({tally(list(lost.values()))}); the NAT itself sent {resets} RSTs; the daemon's reasons: {host.reasons()}",
    )


run(case)

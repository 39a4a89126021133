"""One stock Linux terminal downloads 5 MB over a clean link of 20 Mbit/s, with a round trip and
a queue of 100 ms each. Nothing crashes. Its slow start overflows the queue once, as on plain
TCP. The transfer may take twice as long as with a plain gateway, and 3 s more.

WAY=up makes it an upload. CONTROL=1 makes the queue so long that nothing is lost. CC is both
ends' congestion control, and SACK=1 sets `sack = true`. PLAIN_SACK=0 turns SACK off for the
plain gateway.
"""
import struct
import subprocess
import time
from lab import CONTROL, Link, dial_all, now, run, setting
from rig import sh

WAY, MB, CC, PATIENCE = (
    setting("WAY", "down"),
    setting("MB", 5),
    setting("CC", "reno"),
    setting("PATIENCE", 70.0),
)


def case(host):
    link = Link(
        host,
        delay=setting("RTT", 0.1) / 2,
        rate=setting("RATE", 2e7),
        queue=10 if CONTROL else setting("QUEUE", 0.1),
    )
    sh(
        f"ip -n gw route replace 198.18.0.0/24 dev eth0 congctl {CC}; for each in '' 'ip netns exec gw'; do $each sysctl -qw net.ipv4.tcp_no_metrics_save=1; done"
    )
    host.configure(service="sack = true" * setting("SACK", 0))
    host.start_daemon()

    def transfer(*mode):
        host.store = f"{host.tmp}/memory/store{len(mode)}"
        sh(
            f"ip netns exec gw sysctl -qw net.ipv4.tcp_sack={setting('PLAIN_SACK', 1) if mode else 1}"
        )
        host.start_gateway(1, *mode)
        host.listening()
        if not mode and (pcap := setting("PCAP", "")):
            subprocess.Popen(
                ["tcpdump", "-Z", "root", "-U", "-s", "96", "-i", "wire", "-w", pcap],
                stderr=subprocess.DEVNULL,
            ), time.sleep(1)
        sock, start, dropped = (
            dial_all(1, congestion=CC.encode())[0],
            now(),
            sum(link.count("dropped")),
        )
        sock.settimeout(PATIENCE)
        sock.sendall(
            (struct.pack(">IIQ", 10**5, 0, 16) + bytes(10**5 - 16)) * 10 * MB
            if WAY == "up"
            else struct.pack(">IIQ", 16, 0, MB * 10**6)
        )
        left = 160 * MB if WAY == "up" else MB * 10**6
        while left and now() - start < PATIENCE:
            left -= len(sock.recv(1 << 20))
        figures = now() - start, sum(link.count("dropped")) - dropped, left
        sock.close()
        host.kill("app")
        return figures

    (plain, plain_dropped, _), (held, dropped, left) = transfer("--plain"), transfer()
    return not left and held <= 2 * plain + 3, (
        f"{MB} MB {WAY} took {'over ' * bool(left)}{held:.1f} s with Holdfast, with {dropped} packets dropped; "
        f"with a plain gateway {plain:.1f} s, with {plain_dropped}"
    )


run(case)

"""An lwIP terminal sends a request of 10 kB while the gateway is away for 8 s, and the path
loses its first segment, once. The request must be answered within 30 s of the gateway's return.

CONTROL=1 loses nothing. PLAIN=1 freezes a plain gateway instead. WATCH is how long to wait.
FAULT=copy loses nothing, but other terminals have filled the input copy. STACK=gvisor or slirp
tries another stack.
"""
import fcntl
import os
import signal
import struct
import subprocess
import time
from lab import CONTROL, now, rig, run, setting
from rig import Unstaged, lose, sh, until, warm

PLAIN, FAULT = setting("PLAIN", 0), "none" if CONTROL else setting("FAULT", "segment")


def case(host):
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"tun", 0x1001))
    sh(
        "set -e; ip link set tun up; ip addr add 198.18.2.1/24 dev tun; sysctl -qw net.ipv4.ip_forward=1; ip route add 198.18.1.2 via 198.18.0.1;"
        "ip -n gw addr add 198.18.1.2/32 dev eth0; ip -n gw route add 198.18.2.0/24 via 198.18.0.2"
    )
    if pcap := setting("PCAP", ""):
        subprocess.Popen(
            ["tcpdump", "-Z", "root", "-U", "-s", "96", "-i", "tun", "-w", pcap],
            stderr=subprocess.DEVNULL,
        )
    start = lambda: host.start(  # noqa: E731
        "app",
        "holdfast-gateway",
        "--listen",
        "0.0.0.0:7000",
        "--dir",
        f"{host.tmp}/memory/store",
        *["--plain", "--hang-limit", "0"] * PLAIN,
    )
    host.configure("max_sessions = 8192\ninput_copy_mib = 1")
    host.start_daemon()
    start()
    host.listening()
    others = warm(600) if FAULT == "copy" else []
    stack = subprocess.Popen(
        [f"{os.getcwd()}/build/bin/holdfast-peer-{setting('STACK', 'lwip')}", str(tun)],
        pass_fds=[tun],
    )
    until(lambda: sh("ss -Hltn sport = 7000"), "the terminal")
    rig.ADDRESS = ("127.0.0.1", 7000)  # The lwIP program relays this connection.
    terminal = warm(1)[0]
    for _ in range(10):
        terminal.ask(10_000)
        if terminal.hear(now() + 20) != "exact":
            raise Unstaged("a request went unanswered before any fault")
    time.sleep(1)
    host.signal("app", signal.SIGSTOP) if PLAIN else host.kill("app")
    for each in others:
        each.ask(5000)
    time.sleep(0.3)
    if FAULT == "segment":
        lose("ip saddr 198.18.2.2 meta length > 1000 numgen inc mod 1000000 == 0", "forward")
    terminal.ask(setting("SIZE", 10_000))
    time.sleep(setting("OUTAGE", 8.0))
    host.signal("app", signal.SIGCONT) if PLAIN else start()
    back = now()
    fate = terminal.hear(back + setting("WATCH", 30.0))
    return (
        fate == "exact",
        f"{now() - back:.1f} s after the return the reply was: {fate}; the terminal {'runs' if stack.poll() is None else 'has ended'}; the daemon's reasons: {host.reasons()}",
    )


run(case)

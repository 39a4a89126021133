"""The gateway's host has quick keep-alives (5 s, then three a second apart). The gateway is
frozen for 14 s, which delays its commits as a stalled disk would. Meanwhile each Linux terminal,
which has no window scaling, sends the first byte of its next request. All are alive and answer
every probe, so none may be reset.

CONTROL=1 sends two bytes. PLAIN=1 uses a plain gateway.
"""
import signal
import struct
import time
import zlib
from common import capture
from rig import exchange, sh, tally, warm
from lab import CONTROL, run, setting


def case(host):
    capture()
    sh(f"sysctl -qw net.ipv4.tcp_window_scaling={setting('SCALING', 0)}")
    sh(
        "ip netns exec gw sysctl -qw net.ipv4.tcp_keepalive_time=5 net.ipv4.tcp_keepalive_intvl=1 net.ipv4.tcp_keepalive_probes=3"
    )
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()
    host.start_gateway(1, "--hang-limit", "0", *["--plain"] * setting("PLAIN", 0))
    host.listening()
    terminals, frame, first = warm(20), struct.pack(">IIQ", 16, 0, 100), 2 if CONTROL else 1
    time.sleep(0.5)
    host.signal("app", signal.SIGSTOP)
    time.sleep(0.2)
    for each in terminals:
        each.due.append((each.number, zlib.crc32(frame, each.crc), 100))
        each.sock.sendall(frame[:first])
    time.sleep(14)
    host.signal("app", signal.SIGCONT)
    for each in terminals:
        try:
            each.sock.sendall(frame[first:])
        except OSError:
            pass
    fates = exchange(terminals, 15, ask=False)
    time.sleep(1)
    return set(fates) == {"exact"}, f"{tally(fates)}; resets: {host.reasons()}"


run(case)

"""A bare Session gives each accepted connection a small SO_RCVBUF with set_option(). Terminals
upload 20 kB, the application is killed and restarted, and they upload 20 kB more. All of it must
be acknowledged within 20 s.

CONTROL=1 has no kill. RCVBUF is the option, RMEM the last figure of the host's tcp_rmem (0
leaves the kernel's), and MSS the terminals'.
"""
import socket
import time
from common import capture
from rig import Unstaged, connect, sh, unacknowledged
from lab import CONTROL, now, run, setting

APP = """
import os, pickle, socket, sys, time, holdfast as h
owner, path = h.Owner("gateway", 7), sys.argv[2]
rows, all = pickle.load(open(path, "rb")) if os.path.exists(path) else {}, []
for row in rows.items():
    while isinstance(s := owner.resume([row])[0], h.Error):
        time.sleep(0.05)
    all.append(s)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    for s in owner.process_events().accepted + owner.accept(listener):
        s.record.promise_versions()
        s.set_option(socket.SOL_SOCKET, socket.SO_RCVBUF, int(sys.argv[3]))
        all.append(s)
    for s in all:
        if data := s.read():
            at = rows[s.ticket] = h.Position(input=rows.get(s.ticket, h.Position()).input + len(data), version=s.record.next_version())
            with open(path + ".new", "wb") as f:
                pickle.dump(rows, f)
            os.rename(path + ".new", path)
            s.record.confirm(at)
            s.commit(at.input)
    time.sleep(0.002)
"""


def upload(socks):
    began, left = now(), dict.fromkeys(socks, 40)
    while left and now() - began < 20:
        for each in [each for each in left if not unacknowledged(each)]:
            left[each] -= 1
            each.sendall(bytes(500)) if left[each] >= 0 else left.pop(each)
        time.sleep(0.002)
    return len(socks) - len(left), now() - began


def case(host):
    capture()
    if rmem := setting("RMEM", 128 << 20):
        sh(f"ip netns exec gw sysctl -qw net.ipv4.tcp_rmem='4096 131072 {rmem}'")
    sh(f"ip link set wire mtu {setting('MSS', 1460) + 40}")
    host.store = f"{host.tmp}/memory/rows"
    host.start_daemon()
    start = lambda: (host.start_python(APP, setting("RCVBUF", "4096")), host.listening())  # noqa: E731
    start()
    socks = [connect() for _ in range(20)]
    time.sleep(0.3)
    if (before := upload(socks))[0] != 20:
        raise Unstaged(f"before any fault: {before}")
    if not CONTROL:
        host.kill("app")
        start()
    done, took = upload(socks)
    scale = socks[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[6] & 15
    return (
        done == 20,
        f"the first uploads took {before[1]:.1f} s; {done} of 20 second ones were done after {took:.1f} s; the agreed scale is {scale}; resets: {host.reasons()}",
    )


run(case)

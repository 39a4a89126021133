"""Stock Linux terminals each upload 1 MB again and again, over a wide link with no loss and a
round trip of 200 ms. The gateway is killed in the middle, and is back after 3 s. No upload may
then take over 3 s more than the slowest before, counted from the return.

CONTROL=1 leaves out the kill. PLAIN=1 freezes a plain gateway instead. CC is the terminals'
congestion control.
"""
import threading
import signal
import socket
import struct
import subprocess
import time
from lab import CONTROL, Link, dial_all, now, run, setting
from rig import sh

SIZE, PLAIN = setting("SIZE", 1_000_000), setting("PLAIN", 0)


def case(host):
    Link(host, delay=setting("RTT", 0.2) / 2)
    host.store = f"{host.tmp}/memory/store"
    host.configure(service="sack = true" * setting("SACK", 0))
    host.start_daemon()
    host.start_gateway(1, *["--plain", "--hang-limit", "0"] * PLAIN)
    host.listening()
    if pcap := setting("PCAP", ""):
        subprocess.Popen(
            ["tcpdump", "-Z", "root", "-U", "-s", "96", "-i", "wire", "-w", pcap],
            stderr=subprocess.DEVNULL,
        ), time.sleep(1)
    socks, spans, end = (
        dial_all(setting("COUNT", 2), congestion=setting("CC", "cubic").encode()),
        [],
        [float("inf")],
    )

    def upload(sock):
        sock.settimeout(60)
        for _ in range(5000):
            if (start := now()) > end[0]:
                break
            sock.sendall(struct.pack(">IIQ", SIZE, 0, 16) + bytes(SIZE - 16))
            sock.recv(16, socket.MSG_WAITALL)
            spans.append((start, now()))

    threads = [threading.Thread(target=upload, args=(each,), daemon=True) for each in socks]
    for each in threads:
        each.start()
        time.sleep(0.03)
    time.sleep(5)
    before, last = max(stop - start for start, stop in spans), spans[-1][1] - spans[-1][0]
    CONTROL or (host.signal("app", signal.SIGSTOP) if PLAIN else host.kill("app"))
    time.sleep(setting("OUTAGE", 3.0))
    CONTROL or (host.signal("app", signal.SIGCONT) if PLAIN else host.start_gateway())
    back = now()
    end[0] = back + 10
    time.sleep(1)
    thresholds = [word for word in sh("ss -tni").split() if word.startswith("ssthresh")]
    for each in threads:
        each.join()
    after = [stop - max(start, back) for start, stop in spans if stop > back]
    return max(after) <= before + 3, (
        f"after the return the slowest upload took {max(after):.1f} s, and {len(after)} began within 10 s; before, the first took {before:.1f} s and the last {last:.2f} s; "
        f"the terminals had {' '.join(thresholds)}"
    )


run(case)

"""A drain refuses new connections, so that terminals dial another host, and succeeds when every
terminal has closed. Terminals dial 100 times a second over a path with a round trip of
0.1 s, and each sends a request. A drain begins. Each must be refused, answered, closed or reset.

HOW=restart has no delay. The terminals dial while the gateway is down, and the drain begins before
it is back. CONTROL=1 begins the drain when the last connection has been served.
"""
import collections
import fcntl
import os
import select
import struct
import threading
import time
from rig import CONTROL, NEW, SERVICE, Broken, Untried, run

RESTART = os.environ.get("HOW") == "restart"


def delay_link(lab, one_way):
    lab.sh("ip link del eth0")
    ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for end, name in zip(ends, (b"eth0", b"far")):
        fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", name, 0x1002))
    lab.sh(f"ip link set far netns {lab.far}; ip addr add 198.18.0.1/16 dev eth0; ip link set eth0 up")
    lab.sh("ip addr add 198.18.0.2/16 dev far; ip link set far up", far=True)

    def carry():
        queue = collections.deque()
        while True:
            for end in select.select(ends, [], [], 0.002)[0]:
                queue.append((time.monotonic() + one_way, sum(ends) - end, os.read(end, 70000)))
            while queue and queue[0][0] <= time.monotonic():
                os.write(*queue.popleft()[1:])

    threading.Thread(target=carry, daemon=True).start()


def case(lab):
    if not RESTART:
        delay_link(lab, 0.05)
    lab.daemon()
    lab.gateway()
    old = lab.terminals(1)[0]
    if RESTART:
        lab.kill()
    dialling, waiting, refused = [], [], []

    def serve(seconds):
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            readable, writable, _ = select.select(waiting, dialling, [], left)
            for each in writable:
                dialling.remove(each)
                try:
                    each.send(struct.pack(">IIQ", 16, 0, 16))
                    waiting.append(each)
                except OSError:
                    refused.append(each)
            for each in readable:
                waiting.remove(each)
                each.close()

    def drain():
        return lab.start("drain", f"{NEW.bin}/holdfast", "drain", "--rate", "200")

    for number in range(200):
        if number == 100 and not CONTROL:
            command = drain()
        dialling.append(lab.socket())
        dialling[-1].setblocking(False)
        dialling[-1].connect_ex(SERVICE)
        serve(0.01)
    if RESTART:
        lab.gateway(wait=CONTROL)
    serve(2)
    if CONTROL:
        command = drain()
    old.sock.close()
    serve(12)
    status = lab.status()
    figure = (f"{len(waiting)} of 200 terminals were accepted and still wait after 14 s, and {len(refused)} were refused; "
              f"`holdfast drain` exited with {command.poll()}; status has {status['held']} held, and {status['drain']['left']} left")
    if waiting:
        raise Broken(figure)
    if dialling:
        raise Untried(figure)
    return figure


run(case)

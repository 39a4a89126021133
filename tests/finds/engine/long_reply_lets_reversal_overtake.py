"""A reversal overtakes its payment if the request ahead of that payment has a reply of 64 KiB or
more.

Ten terminals have an address each, and read every reply as fast as it comes. While the gateway
is stopped for one second, each asks for its parameters and then pays, on one connection. Half a
second later it dials again and sends a reversal. The parameters are 70,000 bytes. With
FAULT=none nothing is stopped: they are 600,000 bytes, on a link of 16 Mbit/s. With CONTROL=1
they are 60,000 bytes.
"""
import os
import signal
import socket
import time
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Switch(Handler):
    def on_message(self, peer, frame):
        what, _, name = frame.body.partition(b" ")
        if what == b"parameters":
            peer.send(b"p" * int(name) + b"\\n")
        elif what == b"pay":
            peer.server.put(name, b"charged")
            peer.append_record(b"charged " + name)
        elif what == b"reverse":
            peer.append_record((b"refunded " if peer.server.take(name) else b"unknown ") + name)
        peer.send(b"ok\\n")
    def on_records(self, records):
        for record in records:
            print("booked", record.data.decode())
        return len(records)
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Switch()))
"""
FREEZE = os.environ.get("FAULT") != "none"
SIZE = 60_000 if kit.CONTROL else 70_000 if FREEZE else 600_000


def dial(number):
    sock = socket.create_connection(rig.ADDRESS, 30, (f"198.18.0.{10 + number}", 0))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sock


def read_all(sock):
    sock.settimeout(60)
    while sock.recv(1 << 20):
        pass


def case(host):
    rig.sh(";".join(f"ip addr add 198.18.0.{10 + each}/24 dev wire" for each in range(10)))
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    firsts = [dial(each) for each in range(10)]
    for sock in firsts:
        sock.sendall(b"hello\n")
        if kit.line_from(sock, 10) != "ok":
            raise rig.Unstaged("no answer before the fault")
        kit.spawn(read_all, sock)
    if FREEZE:
        host.signal("app", signal.SIGSTOP)
    else:
        rig.sh(
            "ip netns exec gw tc qdisc add dev eth0 root tbf rate 16mbit burst 20k latency 200ms"
        )
    time.sleep(0.3)
    for number, sock in enumerate(firsts):
        sock.sendall(b"parameters %d\npay %d\n" % (SIZE, number))
    time.sleep(0.5)
    seconds = [dial(each) for each in range(10)]
    for number, sock in enumerate(seconds):
        sock.sendall(b"reverse %d\n" % number)
    time.sleep(0.2)
    host.signal("app", signal.SIGCONT)
    rig.until(lambda: len(kit.lines(host, "booked")) >= 20, "all requests")
    unknown = [name for what, name in kit.lines(host, "booked") if what == "unknown"]
    return (
        not unknown,
        f"{len(unknown)} of 10 reversals were handled before their payments, which stay charged",
    )


kit.run(case)

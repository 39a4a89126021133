"""A reversal overtakes its payment if the terminal had sent a heartbeat earlier in the same
outage.

Ten terminals have an address each, so no recovery is paced. The gateway is out for 5 s. In that
time each terminal sends a heartbeat, and a second later a payment. After two more seconds it
hangs up, dials again and sends a reversal. FAULT is kill (the default), freeze, or disk, which
stalls its syncs. For a kill, the link has a ROUND_TRIP of 0.1 s. With CONTROL=1 there is no
heartbeat.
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
        if what == b"pay":
            peer.server.put(name, b"charged")
            peer.append_record(b"charged " + name)
        elif what == b"reverse":
            peer.append_record((b"refunded " if peer.server.take(name) else b"unknown ") + name)
        if what != b"heartbeat":
            peer.send(b"ok\\n")
    def on_records(self, records):
        for record in records:
            print("booked", record.data.decode())
        return len(records)
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Switch()))
"""
FAULT = os.environ.get("FAULT", "kill")


def dial(number):
    sock = socket.create_connection(rig.ADDRESS, 30, (f"198.18.0.{10 + number}", 0))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sock


def case(host):
    if FAULT == "kill":
        kit.delay_link(float(os.environ.get("ROUND_TRIP", 0.1)))
    rig.sh(";".join(f"ip addr add 198.18.0.{10 + each}/24 dev wire" for each in range(10)))
    stalled = f"{host.tmp}/stalled"
    begin, end = {
        "disk": (lambda: os.mkdir(stalled), lambda: os.rmdir(stalled)),
        "freeze": (
            lambda: host.signal("app", signal.SIGSTOP),
            lambda: host.signal("app", signal.SIGCONT),
        ),
        "kill": (lambda: host.kill("app"), lambda: host.start_python(APP)),
    }[FAULT]
    host.start_daemon()
    host.start_python(APP, LD_PRELOAD=f"{host.bin}/../lib/libstalled-disk.so", STALLED=stalled)
    host.listening()
    firsts = [dial(each) for each in range(10)]
    if set(rig.send_to(firsts, b"hello\n", 1)[0]) != {b"ok\n"}:
        raise rig.Unstaged("no answer before the fault")
    begin()
    time.sleep(0.5)
    for sock in [] if kit.CONTROL else firsts:
        sock.sendall(b"heartbeat\n")
    time.sleep(1)
    for number, sock in enumerate(firsts):
        sock.sendall(b"pay %d\n" % number)
    time.sleep(2)
    for sock in firsts:
        sock.close()
    seconds = [dial(each) for each in range(10)]
    for number, sock in enumerate(seconds):
        sock.sendall(b"reverse %d\n" % number)
    time.sleep(1.5)
    end()
    rig.until(lambda: len(kit.lines(host, "booked")) >= 10, "the reversals")
    kit.wait(lambda: len(kit.lines(host, "booked")) >= 20, 10)
    booked = kit.lines(host, "booked")
    wrong = [name for what, name in booked if what == "unknown" and ["charged", name] in booked]
    return (
        not wrong,
        f"{len(wrong)} of 10 reversals were handled before their payments, which stay charged",
    )


kit.run(case)

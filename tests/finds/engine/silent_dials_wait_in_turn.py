"""After a crash, each dial from the outage whose terminal has gone silent costs its address 3 s, one after another.

Twelve terminals behind one address dial in an outage of 2 s, and each sends a request. Then those flows go dead, as when a NAT
restarts or the terminals lose power. The gateway returns, and a thirteenth terminal dials. With CONTROL=1 no flow goes dead.
"""
import os
import time
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Echo(Handler):
    def on_message(self, peer, frame):
        if frame.body != b"note":
            peer.send(b"ok\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Echo()))
"""
COUNT = int(os.environ.get("COUNT", 12))


def case(host):
    if round_trip := float(os.environ.get("ROUND_TRIP", 0)):
        kit.delay_link(round_trip)
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    if rig.send_to([first := rig.connect()], b"hello\n", 1)[0] != [b"ok\n"]:  # noqa: F841
        raise rig.Unstaged("no answer before the fault")
    host.kill("app")
    time.sleep(0.3)
    socks = [rig.connect() for _ in range(COUNT)]
    for sock in socks:
        sock.sendall(os.environ.get("REQUEST", "pay").encode() + b"\n")
    time.sleep(1.7)
    if not kit.CONTROL:
        rig.lose("tcp dport {%s}" % ",".join(str(sock.getsockname()[1]) for sock in socks))
    host.start_python(APP)
    host.listening()
    began, sock = time.monotonic(), rig.connect()
    sock.sendall(b"pay\n")
    answer = kit.line_from(sock, 45)
    took = time.monotonic() - began
    return took < 6, f"a new connection behind {COUNT} dials from the outage had {answer} after {took:.1f} s"


kit.run(case)

"""KB9. In an outage a terminal sends a heartbeat, and then a payment, which the zero window keeps in
its own buffer for 6 s.

The payment's `input_age` must be within 2 s of its true age. CONTROL=1 has no heartbeat.
"""
import time

from case import CONTROL, run, start_python, wait_listening

APP = r"""
import sys
from holdfast import *
class Ages(Handler):
    def on_message(self, peer, frame):
        if frame.body != b"heartbeat": peer.send(b"%f\n" % peer.input_age)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n")), Ages()).run()
"""


def case(rig):
    rig.start_daemon()
    app = start_python(rig, APP)
    wait_listening(rig)
    peer = rig.connect()
    lines = peer.makefile("rb")
    peer.sendall(b"hello\n")
    lines.readline()
    app.kill()
    rig.wait_status(held=1)
    CONTROL or peer.sendall(b"heartbeat\n")
    time.sleep(1)
    written = time.monotonic()
    peer.sendall(b"payment\n")
    time.sleep(6)
    start_python(rig, APP)
    told, true = float(lines.readline()), time.monotonic() - written
    return abs(told - true) < 2, f"the payment was {true:.1f} s old, and its input_age was {told:.1f} s"


run(case)

"""BB3. Acknowledged input is offered, is shown at the close, or is kept as a row (rule 2 of
docs/server.md, P-engine-3).

Each terminal uploads a file whose last line has no newline, and closes in order. The program
never calls close() or abort(). STYLE=handler uses a handler with no `on_end`. With CONTROL=1 the
terminals end with a reset.
"""
import os
import socket
import time
import kit
import rig

APP = r"""
import sys
from holdfast import *
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n"))
class Shows(Handler):
    def on_message(self, peer, frame): print("MESSAGE", frame.message)
    def on_close(self, peer, reason): print("CLOSED", peer.input, reason, peer.server.rows())
if sys.argv[3] == "handler":
    Server(options, Shows()).run()
for step in Steps(options):
    print(step.kind.name, step.data, step.reason, step.rows())
    step.commit()
"""


def case(host):
    host.start_daemon(), host.start_python(APP, os.environ.get("STYLE", "steps")), host.listening()
    socks = [kit.dial() for _ in range(20)]
    for index, sock in enumerate(socks):
        sock.sendall(b"pay first\npay last-%02d" % index)
    rig.until(lambda: not any(map(rig.unacknowledged, socks)), "the ACKs")
    for sock in socks:
        kit.reset(sock) if kit.CONTROL else sock.shutdown(socket.SHUT_WR)
    kit.said(host, "CLOSED", times=20), time.sleep(0.5)
    log = host.log("app")
    shown = sum("last-%02d" % index in log for index in range(20))
    return (
        shown == 20,
        f"{shown} of 20 acknowledged last lines were shown anywhere; the last close: {log.splitlines()[-1][:150]}",
    )


kit.run(case)

"""After a crash, a stored step has peer_closed() false although its terminal's FIN is at the host.

900 payments are acknowledged while their steps wait for a database. The program is killed, the
terminals hang up, and it is restarted 3 s later. The service has `abandoned = "detect"`, or the
value of ABANDONED. With CONTROL=1 the steps are rolled back in place of the crash. With CONTROL=2
the program is a handler, whose payments wait behind a pause.
"""
import os
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

STEPS = """
import os, sys
from holdfast import Framing, ServerOptions, StepKind, Steps
framing = Framing.delimiter(b"\\n")
for step in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing)):
    if step.kind == StepKind.MESSAGE and step.body == b"pay":
        if not os.path.exists(sys.argv[3]):
            step.roll_back()
            continue
        print("handled", "refused" if step.peer_closed else "paid")
    step.commit()
"""
HANDLER = """
import os, sys
from holdfast import Framing, Handler, ServerOptions, serve
class Till(Handler):
    def on_message(self, peer, frame):
        if bytes(frame.body) == b"pay":
            print("handled", "refused" if peer.peer_closed else "paid")
        else:
            peer.pause_input(True)
framing = Framing.delimiter(b"\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing), Till()))
"""
CONTROL = os.environ.get("CONTROL")
COUNT = 900


def case(host):
    def start():
        host.start_python(HANDLER if CONTROL == "2" else STEPS, f"{host.tmp}/database")

    rig.sh("ip route add local 198.19.0.0/16 dev lo")
    rig.sh("ip -n gw route add 198.19.0.0/16 via 198.18.0.2")
    host.configure(service='abandoned = "%s"' % os.environ.get("ABANDONED", "detect"))
    host.start_daemon()
    start()
    host.listening()
    terminals = [
        socket.create_connection(rig.ADDRESS, 10, (f"198.19.{number // 250}.{number % 250 + 1}", 0))
        for number in range(COUNT)
    ]
    for each in terminals:
        each.sendall(b"hello\npay\n")
    rig.until(lambda: not any(map(rig.unacknowledged, terminals)), "the ACKs")
    time.sleep(0.5)
    if CONTROL != "1":
        host.kill("app")
    for each in terminals:
        each.close()
    time.sleep(3)
    open(f"{host.tmp}/database", "w").close()
    if CONTROL != "1":
        start()
    rig.until(lambda: len(kit.lines(host, "handled")) == COUNT, "the payments")
    fates = [each[0] for each in kit.lines(host, "handled")]
    return "paid" not in fates, f"3 s after their terminals' FINs, {rig.tally(fates)}"


kit.run(case)

"""A reversal passes, marked, a terminal that is cut off. Its payment must have overtaken() later.

The terminal sends a heartbeat in an outage of the gateway, loses its path, and pays. Each of COUNT
terminals has its own address, and their paths are mended one by one after the reversals.
CONTROL=1 cuts no path, and the payments then come first.
"""
import os
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Till(Handler):
    def on_message(self, peer, frame):
        print("got", frame.body.decode(), int(peer.may_overtake), int(peer.overtaken), flush=True)
        peer.send(b"ok\\n")
lines = Framing.delimiter(b"\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=lines), Till()))
"""
COUNT = int(os.environ.get("COUNT", 24))


def dial(number, port):
    return socket.create_connection(rig.ADDRESS, 30, (f"198.18.0.{10 + number}", port))


def cut(socks):
    ports = ",".join(str(sock.getsockname()[1]) for sock in socks)
    rig.sh(
        f"nft 'table inet link {{ set cut {{ type inet_service; elements = {{ {ports} }}; }};"
        " chain down { type filter hook input priority 0; tcp dport @cut drop; };"
        " chain up { type filter hook output priority 0; tcp sport @cut drop; }; }'"
    )


def case(host):
    for number in range(COUNT):
        rig.sh(f"ip addr add 198.18.0.{10 + number}/24 dev wire")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    payers = [dial(number, 20000 + number) for number in range(COUNT)]
    rig.send_to(payers, b"hello -\n", 0.5)
    host.kill("app")
    time.sleep(0.3)
    rig.send_to(payers, b"heartbeat -\n", 1.2)
    if not kit.CONTROL:
        cut(payers)
    for number, payer in enumerate(payers):
        payer.sendall(b"payment %d\n" % number)
    host.start_python(APP)
    host.listening()
    time.sleep(1)
    redials = [dial(number, 21000) for number in range(COUNT)]
    for number, redial in enumerate(redials):
        redial.sendall(b"reversal %d\n" % number)
    for redial in redials:
        kit.line_from(redial, 20)
    for payer in [] if kit.CONTROL else payers:
        time.sleep(0.25)
        rig.sh(f"nft delete element inet link cut '{{ {payer.getsockname()[1]} }}'")
    rig.until(lambda: host.log("app").count("got payment") == COUNT, "the payments", 90)
    got = kit.lines(host, "got")
    order = [line[:2] for line in got]
    late = [
        line
        for index, line in enumerate(got)
        if line[0] == "payment" and ["reversal", line[1]] in order[:index]
    ]
    unmarked = [line for line in late if line[3] == "0"]
    ahead = sum(line[0] == "reversal" and line[2] == "1" for line in got)
    return not unmarked, (
        f"{len(late)} of {COUNT} payments came after their reversals, {len(unmarked)} of them "
        f"without overtaken(); {ahead} reversals had may_overtake()"
    )


kit.run(case)

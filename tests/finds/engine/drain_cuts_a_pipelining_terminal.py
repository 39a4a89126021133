"""A drain still cuts off a second answer, once a terminal has pipelined for 30 s.

The handler is that of BZ2. Each terminal writes two payments at once every 3 s, and the issuer
approves both in one write. After 33 s the host is drained while a pair is out, whose approvals come
after 1 s and 3 s. With CONTROL=1 that happens after 6 s.
With HOW=idle nothing is out at the drain, which follows one answered pair and should end at once.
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
from holdfast import Handler, ServerOptions, serve
class Switch(Handler):
    def on_input(self, peer, data):
        data = bytes(data)
        size = data.rfind(b"\\n") + 1
        for line in data[:size].splitlines():
            if peer.outbound:
                number, _, answer = line.partition(b" ")
                if (terminal := peer.server.find(int(number))) and terminal.can_send:
                    terminal.send(b"approved " + answer + b"\\n")
            else:
                peer.server.upstream(0).send(b"%d %s\\n" % (peer.id, line))
        return size
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]])
sys.exit(serve(options, Switch()))
"""
COUNT = 20
IDLE = os.environ.get("HOW") == "idle"


def case(host):
    listener = socket.create_server(kit.ISSUER)
    listener.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    host.listening()
    issuer = listener.accept()[0]
    time.sleep(0.5)
    terminals = [rig.connect() for _ in range(COUNT)]

    def pay():
        for each in terminals:
            each.sendall(b"pay 1\npay 2\n")
        return [kit.line_from(issuer, 5).encode() + b"\n" for _ in range(2 * COUNT)]

    for _ in range(1 if IDLE else 2 if kit.CONTROL else 11):
        issuer.sendall(b"".join(pay()))
        if not all("approved" in kit.line_from(each, 5) for each in terminals * 2):
            raise rig.Unstaged("a payment before the drain had no answer")
        time.sleep(3)
    payments = [] if IDLE else pay()
    began = time.monotonic()
    host.start("drain", "holdfast", "drain", "--rate", "200")
    for pause, ending in () if IDLE else ((1, b"1\n"), (2, b"2\n")):
        time.sleep(pause)
        issuer.sendall(b"".join(each for each in payments if each.endswith(ending)))
    heard, fates = rig.listen_to(terminals, 45)
    took = time.monotonic() - began
    for each in terminals:
        each.close()
    if set(fates) != {"closed"} or host.procs["drain"].wait(20):
        raise rig.Unstaged(f"{rig.tally(fates)}: {host.log('drain')}")
    if IDLE:
        return took < 5, f"idle terminals that had all their answers were closed after {took:.1f} s"
    cut = sum(b"approved pay 2" not in each for each in heard)
    return cut == 0, f"{cut} of {COUNT} terminals got their FIN with no answer to a payment"


kit.run(case)

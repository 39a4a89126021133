"""A drain cuts off a second answer if on_input sends the first one in two parts.

Each terminal writes two payments at once, and the host is drained. The approvals come after 1 s and
3 s, and the handler sends each as a header and a body. With CONTROL=1 it joins the two.
"""
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import os, sys
from holdfast import Handler, ServerOptions, serve
class Switch(Handler):
    def on_input(self, peer, data):
        data = bytes(data)
        size = data.rfind(b"\\n") + 1
        for line in data[:size].splitlines():
            if peer.outbound:
                number, _, answer = line.partition(b" ")
                if (terminal := peer.server.find(int(number))) and terminal.can_send:
                    parts = [b"approved ", answer + b"\\n"]
                    for part in [b"".join(parts)] if os.environ.get("CONTROL") else parts:
                        terminal.send(part)
            else:
                peer.server.upstream(0).send(b"%d %s\\n" % (peer.id, line))
        return size
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]])
sys.exit(serve(options, Switch()))
"""
COUNT = 20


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

    payments = pay()
    host.start("drain", "holdfast", "drain", "--rate", "200")
    for pause, ending in ((1, b"1\n"), (2, b"2\n")):
        time.sleep(pause)
        issuer.sendall(b"".join(each for each in payments if each.endswith(ending)))
    heard, fates = rig.listen_to(terminals, 45)
    for each in terminals:
        each.close()
    if set(fates) != {"closed"} or host.procs["drain"].wait(20):
        raise rig.Unstaged(f"{rig.tally(fates)}: {host.log('drain')}")
    cut = sum(b"approved pay 2" not in each for each in heard)
    return cut == 0, f"{cut} of {COUNT} terminals got their FIN with no answer to a payment"


kit.run(case)

"""BZ2. A handler's on_input takes all complete lines, as in the first example of docs/server.md,
and passes each payment to the issuer. 20 terminals write two payments at once, and the host is
drained. The issuer approves each first payment after 1 s and each second one after 3 s. Every
terminal must get both answers before its FIN.

HOW=echo writes an echo test and one payment instead. CONTROL=1 takes one line in each call.
"""
import os
import time
from rig import CONTROL, NEW, Broken, Untried, run

ISSUER = ("198.18.0.2", 5000)
PROGRAM = r"""
import sys
from holdfast import *
class Switch(Handler):
    def on_input(self, peer, data):
        data = bytes(data)
        size = (data.find if sys.argv[2] == "True" else data.rfind)(b"\n") + 1
        for line in data[:size].splitlines():
            if peer.outbound:
                number, _, answer = line.partition(b" ")
                if (terminal := peer.server.find(int(number))) and terminal.can_send:
                    terminal.send(b"approved " + answer + b"\n")
            elif line == b"echo":
                peer.send(b"echo\n")
            else:
                peer.server.upstream(0).send(b"%d %s\n" % (peer.id, line))
        return size
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1],
                             upstreams=["198.18.0.2:5000"]), Switch()))
"""


def case(lab):
    lab.daemon('upstreams = ["%s:%d"]' % ISSUER)
    listener = lab.socket()
    listener.bind(ISSUER)
    listener.listen()
    listener.settimeout(20)
    lab.python(PROGRAM, CONTROL)
    issuer = listener.accept()[0]
    issuer.settimeout(20)
    time.sleep(0.5)
    first = b"echo\n" if os.environ.get("HOW") == "echo" else b"pay 1\n"
    terminals = [lab.dial() for _ in range(20)]
    for each in terminals:
        each.sendall(first + b"pay 2\n")
    lines = issuer.makefile("rb")
    payments = [lines.readline() for _ in range(20 if first == b"echo\n" else 40)]
    drain = lab.start("drain", f"{NEW.bin}/holdfast", "drain", "--rate", "200")
    for pause, ending in (1, b"1\n"), (2, b"2\n"):
        time.sleep(pause)
        issuer.sendall(b"".join(each for each in payments if each.endswith(ending)))
    heard = []
    for each in terminals:
        with each, each.makefile("rb") as stream:
            heard.append(stream.read())
    if drain.wait(20) or not all(heard):
        raise Untried(f"the terminals heard {set(heard)}: {lab.log('drain')}")
    cut = sum(b"approved pay 2" not in each for each in heard)
    figures = (
        f"{cut} of 20 terminals got their FIN with no answer to an approved payment, the drain "
        f"succeeded, and {lab.status()['health']['undelivered']} rows are undelivered"
    )
    if cut:
        raise Broken(figures)
    return figures


run(case)

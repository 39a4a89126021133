"""BB1. An opening takes effect once, also if the next release of a program uses steps in place
of a handler.

Both releases greet a terminal, give it a credit of 100 in its state, and sign on to the
upstream. The first has `on_input`. With FIRST=on_message it has that, and only the silent
upstream is opened again. With CONTROL=1 both are on steps.
"""
import os
import signal
import socket
import sys
import time
import kit
import rig

APP = r"""
import signal, sys
from holdfast import *
style, lines = sys.argv[3], Framing.delimiter(b"\n")
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=["198.18.0.2:7100"], if_taken=IfTaken.STAND_BY,
                        framing=None if style == "on_input" else lines)
def pay(state, line):
    left = int(state) - int(line.split()[1])
    return (b"approved\n", b"%d" % left) if left >= 0 else (b"declined\n", state)
class Base(Handler):
    def on_open(self, peer):
        peer.state = b"100"
        peer.send(b"sign on\n" if peer.outbound else b"hello\n")
class Bytes(Base):
    def on_input(self, peer, data):
        if size := data.find(b"\n") + 1:
            answer, peer.state = pay(peer.state, data[:size])
            peer.send(answer)
        return size
class Messages(Base):
    def on_message(self, peer, frame):
        answer, peer.state = pay(peer.state, frame.body)
        peer.send(answer)
if style == "steps":
    for step in Steps(options):
        if step.kind == StepKind.OPENED:
            step.reply(b"hello\n" if step.upstream is None else b"sign on\n", b"100")
        elif step.kind == StepKind.MESSAGE:
            step.reply(*pay(step.state, step.body))
        else:
            step.commit()
else:
    server = Server(options, Bytes() if style == "on_input" else Messages())
    signal.signal(signal.SIGTERM, lambda *_: server.stop())
    server.run()
"""


def case(host):
    issuer = socket.create_server(("198.18.0.2", 7100))
    issuer.settimeout(20)
    host.configure(service='upstreams = ["198.18.0.2:7100"]')
    host.start_daemon()
    host.start_python(APP, "steps" if kit.CONTROL else os.environ.get("FIRST", "on_input"))
    host.listening()
    link, socks = issuer.accept()[0], [kit.dial() for _ in range(20)]
    if set(rig.send_to(socks, b"pay 80\n", 2)[0]) != {b"hello\napproved\n"}:
        raise rig.Unstaged("the first payments")
    host.start("next", sys.executable, "-u", "-c", APP, rig.LISTEN, host.store, "steps")
    kit.said(host, "standing by", "next")
    host.signal("app", signal.SIGTERM), host.procs["app"].wait(15), time.sleep(1)
    got = rig.send_to(socks, b"pay 80\n", 2)[0]
    sign_ons = rig.listen_to([link], 0.2)[0][0].count(b"sign on")
    return set(got) == {b"declined\n"} and sign_ons == 1, (
        f"a second payment of 80 from a credit of 100 got: {rig.tally(list(map(repr, got)))}; the link had {sign_ons} sign-ons"
    )


kit.run(case)

"""A drain never closes a terminal that gets every answer at once, if its handler also puts a row.

on_input approves each payment at once, and puts a due row that would reverse it. The terminal
pays every 2 s, and first confirms its last approval, which erases that row and has no answer.
Nothing is ever owed to it, so the drain must close it. With HOW=copy the handler sends a copy of
each payment to an upstream, and the row has no delay. HOW=framed does that from on_message.
With CONTROL=1 the row has no delay and no copy is sent.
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
how = sys.argv[3]
class Till(Handler):
    def on_input(self, peer, data):
        line, whole, _ = bytes(data).partition(b"\\n")
        if not whole:
            return 0
        word, number = line.split()
        key = b"%d/%s" % (peer.id, number)
        if word == b"confirm":
            peer.server.take(key)
        elif peer.can_send:
            peer.send(b"approved\\n")
            peer.server.put(key, line, *[20] * (how == "row"))
            if how in ("copy", "framed"):
                peer.server.upstream(0).send(line + b"\\n")
        return len(line) + 1
    def on_due(self, server, row):
        print("reversed", row.key)
class Framed(Handler):
    def on_message(self, peer, frame):
        Till.on_input(self, peer, bytes(frame.body) + b"\\n")
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[4]],
                        framing=Framing.delimiter(b"\\n") if how == "framed" else None)
sys.exit(serve(options, Framed() if how == "framed" else Till()))
"""
COUNT = 10


def pay(terminal, closed):
    with terminal:
        for number in range(1000):
            terminal.sendall(b"confirm %d\npay %d\n" % (number - 1, number))
            if kit.line_from(terminal, 5) != "approved":
                break
            if kit.readable(terminal, 2):
                break
    closed.append(time.monotonic())


def case(host):
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    how = "plain" if kit.CONTROL else os.environ.get("HOW", "row")
    host.start_python(APP, how, "%s:%d" % kit.ISSUER)
    host.listening()
    with issuer.accept()[0]:
        time.sleep(0.5)
        closed = []
        for _ in range(COUNT):
            kit.spawn(pay, rig.connect(), closed)
        time.sleep(5)
        if closed:
            raise rig.Unstaged("a terminal ended before the drain")
        began = time.monotonic()
        host.start("drain", "holdfast", "drain", "--rate", "200")
        status = host.procs["drain"].wait(100)
        took = time.monotonic() - began
        return status == 0, (
            f"the drain exited with {status} after {took:.1f} s, and had closed {len(closed)} of "
            f"{COUNT} terminals: {host.log('drain').strip().splitlines()[-1]}"
        )


kit.run(case)

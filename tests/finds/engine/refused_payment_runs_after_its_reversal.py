#!/usr/bin/env python3
"""A payment whose callback threw, and whose terminal was reset, is carried out at the next start, after its reversal.

While a database is down, a payment's callback throws, and so does on_close. The terminal sees a reset, dials again and reverses,
which finds nothing. Later the program is stopped, the database returns, and the program is started.
With CONTROL=1 on_close does not throw. WAIT is the time before the stop.
"""
import os
import signal
import time
import kit
import rig

APP = """
import os, sys
from holdfast import Framing, Handler, ServerOptions, serve
def database():
    if os.path.exists(os.environ["DOWN"]):
        raise RuntimeError("the database is down")
class Teller(Handler):
    def on_message(self, peer, frame):
        verb, key = bytes(frame.body).split()
        if verb == b"pay":
            database()
            peer.server.put(key, b"charged")
        found = peer.server.take(key) if verb == b"reverse" else peer.server.get(key)
        peer.send((found or b"nothing") + b"\\n")
    def on_close(self, peer, reason):
        if not os.environ.get("CONTROL"):
            database()
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Teller()))
"""


def case(host):
    def ask(sock, text):
        sock.sendall(text.encode() + b"\n")
        return kit.line_from(sock, 8)

    down = f"{host.tmp}/down"
    host.start_daemon()
    host.start_python(APP, DOWN=down)
    host.listening()
    first = [rig.connect() for _ in range(10)]
    if {ask(each, "get x") for each in first} != {"nothing"}:
        raise rig.Unstaged(host.log("app"))
    os.mkdir(down)
    paid = [ask(each, f"pay p{n}") for n, each in enumerate(first)]
    again = rig.connect()
    undone = [ask(again, f"reverse p{n}") for n in range(10)]
    if set(paid) != {"(reset)"} or set(undone) != {"nothing"}:
        raise rig.Unstaged(f"{paid} {undone}")
    time.sleep(float(os.environ.get("WAIT", 2)))
    host.signal("app", signal.SIGTERM)
    host.procs["app"].wait(15)
    os.rmdir(down)
    host.start_python(APP, DOWN=down)
    time.sleep(3)
    books = [ask(again, f"get p{n}") for n in range(10)]
    return set(books) == {"nothing"}, f"{books.count('charged')} of 10 payments that were reset and reversed are charged {set(books)}"


kit.run(case)

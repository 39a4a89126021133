#!/usr/bin/python3
"""Forty terminals behind one address dial in an outage and send a heartbeat, then a payment. Each dials again and reverses.

A reversal that runs first must have may_overtake, and its payment overtaken. CONTROL=1 has ten terminals.
"""
import collections
import os
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        print("got", frame.body.decode(), peer.may_overtake, peer.overtaken, flush=True)
        peer.send(b"ok\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
COUNT = 10 if kit.CONTROL else int(os.environ.get("COUNT", 40))


def case(host):
    kit.delay_link(0.05)
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    first = rig.connect()
    first.sendall(b"hello 0\n")
    assert kit.line_from(first, 10) == "ok"
    host.kill("app")
    time.sleep(0.3)
    old, new = [rig.connect() for _ in range(COUNT)], []
    for word in b"beat", b"payment":
        for i, sock in enumerate(old):
            sock.sendall(b"%s %d\n" % (word, i))
        time.sleep(0.5)
    for i in range(COUNT):
        new.append(rig.connect())
        new[i].sendall(b"reversal %d\n" % i)
    host.start_python(APP)
    rig.until(lambda: len(kit.lines(host, "got")) == 1 + 3 * COUNT, "every message")
    got = {(word, int(i)): (place, ahead, late) for place, (word, i, ahead, late) in enumerate(kit.lines(host, "got"))}
    passed = collections.Counter((got["reversal", i][1], got["payment", i][2]) for i in range(COUNT) if got["reversal", i] < got["payment", i])
    return set(passed) <= {("True", "True")}, f"of {COUNT} reversals, those that ran first by (its may_overtake, its payment's overtaken): {dict(passed)}"


kit.run(case)

#!/usr/bin/python3
"""Two processes share a service, with order_limit at 500 ms. The first is killed. Its terminal sends a heartbeat and then a payment,
which Nagle's rule keeps in its buffer. It dials the second process and reverses, marked. The payment must then have overtaken().
CONTROL=1 has no heartbeat.
"""
import time
import kit
import rig
APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        print("got", frame.body.decode(), peer.may_overtake, peer.overtaken, flush=True)
        peer.send(b"ok\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"), order_limit_ms=500), Till()).run()
"""


def case(host):
    def start(name):
        host.start(name, "/usr/bin/python3", "-c", APP, rig.LISTEN, host.store + name)

    host.start_daemon()
    start("first")
    host.listening()
    old = rig.connect()
    old.sendall(b"hello\n")
    assert kit.line_from(old, 10) == "ok"
    start("second")
    rig.until(lambda: rig.sh("ip netns exec gw ss -Hltnp").count(f"pid={host.procs['second'].pid},"), "the second listener")
    host.kill("first")
    for line in [b"beat\n"] * (not kit.CONTROL) + [b"payment\n"]:
        time.sleep(0.5)
        old.sendall(line)
    time.sleep(1.5)
    new = rig.connect()
    new.sendall(b"reversal\n")
    assert kit.line_from(new, 10) == "ok"
    time.sleep(1)
    start("first")
    rig.until(lambda: "got payment" in host.log("first"), "the payment")
    got = kit.lines(host, "got", "second") + kit.lines(host, "got", "first")[1:]
    return got[-1][2] == "True", f"(message, may_overtake, overtaken): {got}"


kit.run(case)

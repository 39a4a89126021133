#!/usr/bin/python3
"""HOW=records: the back end is down, and the backlog is full. HOW=part: half a message waits behind a pause.
A timer of 1 s is then asked for, and a new connection of the same address asks."""
import os
import time
import kit
import rig
APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"timer": return peer.set_timer(3)
        if frame.body == b"pause": peer.pause_input(True)
        if frame.body == b"pay": peer.append_record(bytes(600000))
        peer.send(b"ok\\n")
    def on_records(self, records): return 0
    def on_timer(self, peer): peer.send(b"tick %d\\n" % getattr(peer, "may_overtake", 0))
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], max_record_backlog=1 << 20, framing=Framing.delimiter(b"\\n")), Till()).run()
"""
HOW = os.environ.get("HOW", "part")


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    odd, sound = rig.connect(), rig.connect()
    sound.sendall(b"timer\n")
    began = time.monotonic()
    time.sleep(0.2)
    for _ in range(1 if HOW == "part" or kit.CONTROL else 4):
        odd.sendall(b"pause\n" if HOW == "part" else b"pay\n")
        kit.line_from(odd, 0.3)
    if HOW == "part" and not kit.CONTROL:
        odd.sendall(b"half a mess")
    time.sleep(0.3)
    new = rig.connect()
    if HOW == "part":
        new.sendall(b"hello\n")
    tick = kit.line_from(sound, 40), round(time.monotonic() - began, 1)
    answer = kit.line_from(new, 5) if HOW == "part" else "ok"
    return tick[1] < 10 and answer == "ok", f"a timer of 3 s: {tick}; a new connection: {answer}"


kit.run(case)

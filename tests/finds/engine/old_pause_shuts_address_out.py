#!/usr/bin/python3
"""A handler without a framing pauses a terminal, which has sent half a line. The server is restarted, which ends the pause.
The half line must hold nobody back. CONTROL=1 has no pause."""
import time
import kit
import rig
APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_input(self, peer, data):
        line, found, _ = bytes(data).partition(b"\\n")
        if not found: return 0
        if line == b"pause": peer.pause_input(True)
        if line == b"timer": peer.set_timer(1)
        else: peer.send(b"ok\\n")
        return len(line) + 1
    def on_timer(self, peer): peer.send(b"tick\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2]), Till()).run()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    sound, odd = rig.connect(), rig.connect()
    for sock, line in (sound, b"hello\n"), (odd, b"hello\nhalf" if kit.CONTROL else b"pause\nhalf"):
        sock.sendall(line)
        assert kit.line_from(sock, 10) == "ok"
    time.sleep(0.5)
    host.kill("app")
    host.start_python(APP)
    host.listening()
    time.sleep(2)
    new, began = rig.connect(), time.monotonic()
    new.sendall(b"hello\n")
    sound.sendall(b"timer\n")
    tick = kit.line_from(sound, 35), round(time.monotonic() - began, 1)
    answer = kit.line_from(new, 5)
    return tick[1] < 8 and answer == "ok", f"a timer of 1 s: {tick}; a new connection: {answer}"


kit.run(case)

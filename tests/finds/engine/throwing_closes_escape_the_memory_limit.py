#!/usr/bin/env python3
"""Ended sessions whose on_close throws keep their input for good, outside max_memory, also across a restart.

on_close parses the state that a sign-on sets, so it throws for a client that never signed on. Sixty such clients, one at a time, send
8 MB of a message and reset. max_memory is 64 MiB. With CONTROL=1 each signs on first.
"""
import signal
import time
import kit
import rig

APP = """
import json, os, sys
from holdfast import Framing, Handler, ServerOptions, serve
class Teller(Handler):
    def on_message(self, peer, frame):
        peer.state = b"{}"
        peer.send(b"%d\\n" % (int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]) // 1024))
    def on_close(self, peer, reason):
        json.loads(bytes(peer.state))
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], max_memory=64 << 20,
                             framing=Framing.delimiter(b"\\n", limit=10_000_000)), Teller()))
"""


def case(host):
    def ask(sock):
        sock.sendall(b"sign-on\n")
        return int(kit.line_from(sock, 15))

    host.start_daemon()
    host.start_python(APP)
    host.listening()
    witness = rig.connect()
    before = ask(witness)
    for _ in range(60):
        client = rig.connect()
        if kit.CONTROL:
            ask(client)
        client.sendall(b"x" * 8_000_000)
        rig.until(lambda: not rig.unacknowledged(client), "the ACK")
        kit.reset(client)
    time.sleep(3)
    after = ask(witness)
    host.signal("app", signal.SIGKILL)
    host.procs["app"].wait(10)
    host.start_python(APP)
    time.sleep(3)
    again = ask(witness)
    return again - before < 200, f"with a limit of 64 MiB and one open session, the worker had {before}, then {after}, and after a restart {again} MiB"


kit.run(case)

#!/usr/bin/python3
"""A handler with no on_close refuses a sign-on and calls close(). The peer sends 10 MB all the same, and hangs up, 30 times.
max_memory is 64 MiB. CONTROL=1 sends nothing after the refusal."""
import json
import time
import kit
import rig
APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        peer.send(b"no\\n")
        peer.close()
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], max_memory=64 << 20, framing=Framing.delimiter(b"\\n")), Till()).run()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    fates = []
    for _ in range(30):
        try:
            with rig.connect() as sock:
                sock.sendall(b"sign on\n")
                assert kit.line_from(sock, 10) == "no"
                sock.settimeout(10)
                sock.sendall(b"" if kit.CONTROL else b"x" * 10_000_000)
                kit.wait(lambda: rig.unacknowledged(sock) == 0, 5)
                fates.append("sent")
        except (OSError, AssertionError) as error:
            fates.append(repr(error))
    time.sleep(3)
    memory = int(open(f"/proc/{host.procs['app'].pid}/status").read().split("RssAnon:")[1].split()[0]) >> 10
    health = json.loads(host.cli("status", "--json"))["services"][0]["health"]
    return memory < 256, f"{rig.tally(fates)}; the process has {memory} MiB, the store {rig.sh(f'du -sm {host.store}').split()[0]} MiB, and {health['undelivered']} rows are undelivered"


kit.run(case)

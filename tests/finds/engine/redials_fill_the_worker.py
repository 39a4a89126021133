#!/usr/bin/python3
"""Connections that wait for their turn are never dropped, although their terminals have closed them.

One terminal asks for a long reply, sends a heartbeat, and stops reading. Its address then dials, asks and hangs up, 600 times.
The server may open 512 files, to keep this short. A terminal at another address then dials. CONTROL=1 leaves the heartbeat out.
"""
import os
import socket
import time
import kit
import rig

APP = """
import resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        peer.send(bytes(2000000) if frame.body == b"get" else b"ok\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
ODD = "198.18.0.3"


def dial(source=ODD):
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    sock.settimeout(5)
    sock.bind((source, 0))
    sock.connect(rig.ADDRESS)
    return sock


def case(host):
    rig.sh(f"ip addr add {ODD}/24 dev wire")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    deaf = dial()
    deaf.sendall(b"get\n")
    time.sleep(0.5)
    deaf.sendall(b"" if kit.CONTROL else b"beat\n")
    time.sleep(0.5)
    for _ in range(600):
        try:
            with dial() as each:
                each.sendall(b"hello\n")
                kit.line_from(each, 0.01)
        except OSError:
            pass
    time.sleep(float(os.environ.get("PAUSE", 10)))
    answers = []
    for _ in range(3):
        try:
            other = dial("198.18.0.2")
            other.sendall(b"hello\n")
            answers.append(kit.line_from(other, 5))
        except OSError as error:
            answers.append(repr(error))
    files = len(os.listdir(f"/proc/{host.procs['app'].pid}/fd"))
    if os.environ.get("VERBOSE"):
        print(host.cli("status"), host.cli("verify"))
    return set(answers) == {"ok"}, f"another address got {answers}; the server has {files} files open"


kit.run(case)

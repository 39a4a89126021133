#!/usr/bin/python3
"""As redials_fill_the_worker.py (BK2), but 100 ordinary terminals of other addresses dial between the first redials, and stay.
The server may open 512 files. Ten more terminals then dial, a second apart, and stay. All must be served. CONTROL=1: those 100 dial before the redials."""
import os
import socket
import sys
import time
sys.path.insert(0, "tests/finds/engine")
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


def dial(source=3):
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    sock.settimeout(5)
    sock.bind((f"198.18.0.{source}", 0))
    sock.connect(rig.ADDRESS)
    return sock


def ordinary(i):
    (sock := dial(10 + i)).sendall(b"hello\n")
    assert kit.line_from(sock, 10) == "ok"
    return sock


def case(host):
    rig.sh("for i in 3 $(seq 10 109); do ip addr add 198.18.0.$i/24 dev wire; done")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    deaf = dial()
    deaf.sendall(b"get\n")
    time.sleep(0.5)
    deaf.sendall(b"beat\n")
    time.sleep(0.5)
    others = [ordinary(i) for i in range(100 * kit.CONTROL)]
    for i in range(500):
        try:
            with dial() as each:
                each.sendall(b"hello\n")
                kit.line_from(each, 0.01)
        except OSError:
            pass
        if len(others) < 100:
            others.append(ordinary(i))
    time.sleep(10)
    began, answers = time.monotonic(), []
    for i in range(10):
        time.sleep(1)
        try:
            others.append(other := dial(10 + i))
            other.sendall(b"hello\n")
            answers.append(kit.line_from(other, 5))
        except OSError as error:
            answers.append(type(error).__name__)
    files = len(os.listdir(f"/proc/{host.procs['app'].pid}/fd"))
    return set(answers) == {"ok"}, f"in {time.monotonic() - began:.0f} s other addresses got: {rig.tally(answers)}; the server has {files} files open"


kit.run(case)

"""BB4. A clean stop of Python's serve() flushes what its workers wrote, as that of C and C++
does.

`on_records` appends to a file that `on_start` opened. The program gets SIGTERM and exits with 0.
With CONTROL=1 it uses Server.run().
"""
import os
import signal
import time
import kit
import rig

APP = r"""
import atexit, signal, sys
from holdfast import *
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n"))
class Books(Handler):
    def on_start(self, server):
        self.file = open(sys.argv[2] + ".books", "ab")
        atexit.register(self.file.close)
    def on_message(self, peer, frame):
        peer.append_record(frame.message), peer.send(b"approved\n")
    def on_records(self, records):
        self.file.writelines(each.data for each in records)
        return len(records)
if sys.argv[3] == "serve":
    sys.exit(serve(options, Books()))
server = Server(options, Books())
signal.signal(signal.SIGTERM, lambda *_: server.stop())
server.run()
"""


def case(host):
    host.start_daemon()
    for life in range(2):
        host.start_python(APP, "run" if kit.CONTROL else "serve"), host.listening()
        for sock in (socks := [kit.dial() for _ in range(20)]) if life == 0 else []:  # noqa: F841
            sock.sendall(b"pay\n")
            if kit.line(sock) != "approved":
                raise rig.Unstaged("a payment")
        time.sleep(1), os.kill(host.procs["app"].pid, signal.SIGTERM)
        if host.procs["app"].wait(15):
            raise rig.Unstaged("the stop was not clean")
    booked = len(kit.lines_of(host.store + ".books"))
    return booked == 20, f"{booked} of 20 approved payments are in the file after two clean stops"


kit.run(case)

"""A clean stop of Python's serve() does not flush a file that was open at gc.freeze().

That call is Python's advice for programs that fork workers. CONTROL=1 leaves it out.
"""
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = r"""
import gc, sys
from holdfast import *
books = open(sys.argv[2] + ".books", "ab")
class Books(Handler):
    def on_message(self, peer, frame):
        peer.append_record(frame.message), peer.send(b"approved\n")
    def on_records(self, records):
        books.writelines(each.data for each in records)
        return len(records)
if sys.argv[3] == "False":
    gc.freeze()
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n")), Books()))
"""


def case(host):
    host.start_daemon()
    host.start_python(APP, str(kit.CONTROL)), host.listening()
    for sock in (socks := [kit.dial() for _ in range(20)]):  # noqa: F841
        sock.sendall(b"pay\n")
        if kit.line(sock) != "approved":
            raise rig.Unstaged("a payment")
    time.sleep(1), host.procs["app"].terminate()
    if host.procs["app"].wait(15):
        raise rig.Unstaged("the stop was not clean")
    booked = len(kit.lines_of(host.store + ".books"))
    return booked == 20, f"{booked} of 20 approved payments are in the file after a clean stop"


kit.run(case)

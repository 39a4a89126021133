"""A handler that closes stalled terminals keeps their unfinished messages, and shuts addresses out.

The handler has a framing, no on_close, and a timer that closes a terminal after 0.2 s. 120 uploads
from one address stall after 900 kB, one after another, and a terminal of that address then makes a
payment. With MANY=1 each upload has its own address. With CONTROL=1 the timer aborts instead.
"""
import os
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Till(Handler):
    def on_open(self, peer):
        peer.set_timer(0.2)
    def on_message(self, peer, frame):
        peer.send(b"approved\\n")
    def on_timer(self, peer):
        getattr(peer, sys.argv[3])()
framing = Framing.delimiter(b"\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing), Till()))
"""
COUNT = int(os.environ.get("COUNT", 120))
MANY = os.environ.get("MANY")


def upload(source):
    try:
        with socket.create_connection(rig.ADDRESS, 10, (source, 0)) as terminal:
            terminal.sendall(b"x" * 900_000)
            return kit.line_from(terminal, 5)
    except OSError:
        return "(refused)"


def case(host):
    sources = [f"198.18.0.{10 + each * bool(MANY)}" for each in range(COUNT)]
    for each in set(sources):
        rig.sh(f"ip addr add {each}/24 dev wire")
    host.start_daemon()
    host.start_python(APP, "abort" if kit.CONTROL else "close")
    host.listening()
    fates = [upload(each) for each in sources]
    time.sleep(3)
    try:
        terminal = socket.create_connection(rig.ADDRESS, 10, (sources[0], 0))
        terminal.sendall(b"pay\n")
        answer = kit.line_from(terminal, 5)
    except OSError:
        answer = "(reset)"
    rows = host.log("app").count("are kept under")
    size = rig.sh(f"du -sm {host.store}").split()[0]
    return answer == "approved", (
        f"uploads: {rig.tally(fates)}; {rows} rows are left, the store takes {size} MiB, and "
        f"a payment from the first address got {answer}"
    )


kit.run(case)

"""A listing by `holdfast store` must be whole, or say that it is not. A stopped gateway with
`no_mirror` has 300 rows, and the disk has lost one block of its log. `holdfast store rows` must
not give a part of them with exit status 0 and no word.

CONTROL=1 loses no block.
"""
import glob
import json
from rig import CONTROL, Broken, Untried, run

GATEWAY = """
import holdfast, sys
class Payments(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.server.put(frame.body, b"open")
        connection.send(b"ok\\n")
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], no_mirror=True,
                                               framing=holdfast.Framing.delimiter(b"\\n")), Payments(), 1))
"""


def case(lab):
    lab.daemon()
    lab.python(GATEWAY)
    sock = lab.dial()
    for number in range(300):
        sock.sendall(b"payment %03d\n" % number)
        sock.recv(9)
    lab.stop()
    for name in [] if CONTROL else glob.glob(f"{lab.store}/store-0/*"):
        with open(name, "r+b") as f:
            if (at := f.read().find(b"payment 150")) >= 0:
                f.seek(at - at % 4096)
                f.write(bytes(4096))
    state, done = lab.json("store", "verify", lab.store)[0]["state"], lab.cli(
        "store", "rows", lab.store, "--json"
    )
    count = len(json.loads(done.stdout or "[]"))
    figure = f"`holdfast store rows` listed {count} of 300 rows, exited with {done.returncode} and said {done.stderr!r}; `verify` calls the store {state}"
    if (state == "sound") != CONTROL:
        raise Untried(figure)
    if count < 300 and done.returncode == 0 and not done.stderr:
        raise Broken(figure)
    return figure


run(case)

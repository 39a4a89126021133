"""`holdfast drain` succeeds only when every terminal has closed its side, and refuses a program
that cannot be drained. The host is in the state of the manual's first rollout: the old gateway,
which does not use Holdfast, has closed its listener and still serves 50 terminals, and the new
gateway beside it has 10. With ALONE=1 the old gateway is the only one, and still listens.

CONTROL=1 gives all 60 terminals to the new gateway.
"""
import os
import select
import threading
import time
from rig import CONTROL, Broken, Untried, run, until

ALONE = bool(os.environ.get("ALONE"))
OLD = """
import socket, sys, time
listener = socket.create_server(("198.18.0.1", 7000), backlog=100)
socks = [listener.accept() for _ in range(50)]
if sys.argv[2] == "False":
    listener.close()
print("serving", flush=True)
time.sleep(100)
"""


def case(lab):
    lab.daemon()
    socks = []
    if not CONTROL:
        lab.python(OLD, ALONE, name="old")
        socks = [lab.dial() for _ in range(50)]
        if not until(lambda: "serving" in lab.log("old"), 10):
            raise Untried("the old gateway did not take its terminals")
    if CONTROL or not ALONE:
        lab.gateway()
        socks += [each.sock for each in lab.terminals(60 - len(socks))]
    count = len(socks)

    def close_at_fin():
        while socks:
            for each in select.select(socks, [], [], 0.1)[0]:
                socks.remove(each)
                each.close()

    threading.Thread(target=close_at_fin, daemon=True).start()
    done = lab.cli("drain", "--rate", 200, "--patience", 5)
    time.sleep(1)
    figure = (
        f"`holdfast drain` exited with {done.returncode} and said {(done.stdout + done.stderr).splitlines()[-1]!r}; {len(socks)} of {count} terminals "
        f"are still connected, and `holdfast status` shows {lab.status()['unprotected']} unprotected"
    )
    if done.returncode == 0 and socks:
        raise Broken(figure)
    return figure


run(case)

"""During a drain "no other local user's listener gets any" new connection, until the drain is
cancelled. The user `nobody` listens on the port 20 s (WAIT) into a drain, and 20 terminals dial.

The drain has closed all sessions by then. HOW=slow leaves most of them live.
CONTROL=1 has that user listen after 1 s of a slow drain.
"""
import os
import select
import sys
import time
from rig import CONTROL, NEW, SERVICE, Broken, Untried, run, until

LISTENER = """
import socket
listener = socket.create_server(("198.18.0.1", 7000))
listener.settimeout(30)
print("listening", flush=True)
for _ in range(100):
    sock = listener.accept()[0]
    print("got", sock.recv(99), flush=True)
    sock.sendall(b"approved")
"""
SLOW = CONTROL or os.environ.get("HOW") == "slow"


def case(lab):
    lab.daemon()
    lab.gateway()
    terminals = lab.terminals(100)
    time.sleep(1.5)
    lab.start("drain", f"{NEW.bin}/holdfast", "drain", "--rate", "1" if SLOW else "200")
    end = time.monotonic() + (1 if CONTROL else int(os.environ.get("WAIT", 20)))
    socks = [each.sock for each in terminals]
    while time.monotonic() < end:
        for each in select.select(socks, [], [], 0.1)[0]:
            socks.remove(each)
            each.close()
    lab.start("user", sys.executable, "-I", "-c", LISTENER, user=65534, group=65534, extra_groups=[], cwd="/")
    if not until(lambda: "listening" in lab.log("user"), 10):
        raise Untried(lab.log("user"))
    dials = [lab.socket() for _ in range(20)]
    for each in dials:
        each.setblocking(False)
        each.connect_ex(SERVICE)
    time.sleep(1.5)
    connected = [each for each in dials if each.getsockopt(6, 11, 1)[0] == 1]
    for each in connected:
        each.send(b"card 0000")
    time.sleep(1.5)
    answered = sum(each.recv(99) == b"approved" for each in select.select(connected, [], [], 0)[0])
    got, status = lab.log("user").count("card 0000"), lab.status()
    figure = (f"the other user read {got} of 20 requests, and {answered} terminals got its answer, "
              f"while the drained service had {status['live']} live sessions")
    if got:
        raise Broken(figure)
    return figure


run(case)

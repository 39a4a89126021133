"""Another user who binds the service's port "gets no new connections while the service has any
session, live or held". The host is being drained slowly, so the gateway has closed its listener
and still has most of its 100 sessions. The user `nobody` listens on the port, and 20 terminals
dial and send a request. That user must get none of them.

CONTROL=1 kills the gateway instead, so that the sessions are held.
"""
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


def case(lab):
    lab.daemon()
    lab.gateway()
    terminals = lab.terminals(100)
    if CONTROL:
        lab.kill()
    else:
        lab.start("drain", f"{NEW.bin}/holdfast", "drain", "--rate", "1")
    time.sleep(2)
    lab.start(
        "user",
        sys.executable,
        "-I",
        "-c",
        LISTENER,
        user=65534,
        group=65534,
        extra_groups=[],
        cwd="/",
    )
    if not until(lambda: "listening" in lab.log("user") or "in use" in lab.log("user"), 10):
        raise Untried(lab.log("user"))
    time.sleep(1)
    socks = [lab.socket() for _ in range(20)]
    for each in socks:
        each.setblocking(False)
        each.connect_ex(SERVICE)
    time.sleep(2)
    connected = [each for each in socks if each.getsockopt(6, 11, 1)[0] == 1]
    for each in connected:
        each.send(b"card 0000")
    time.sleep(3)
    answered, status = (
        sum(each.recv(99) == b"approved" for each in select.select(connected, [], [], 0)[0]),
        lab.status(),
    )
    got = lab.log("user").count("card 0000")
    figure = (
        f"the other user read {got} of 20 requests, and {answered} terminals got its answer, while the service had "
        f"{status['live']} live and {status['held']} held sessions"
    )
    if status["live"] + status["held"] < len(terminals) / 2:
        raise Untried(figure)
    if got:
        raise Broken(figure)
    return figure


run(case)

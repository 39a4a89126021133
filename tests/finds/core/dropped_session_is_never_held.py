"""A bare Session sends a file and ends its output. The terminal answers with a receipt and its
FIN. The application then destroys the Session without committing the receipt, as after a failed
transaction, and resumes it from what it had saved. The session must be held, resume, and deliver
the receipt again.

CONTROL=1 has the terminal send its FIN after the Session is destroyed. RESUME=0 does not resume,
and then the terminal must be reset at the end of the hold time of 5 s.
"""
import json
import socket
import time
import common  # noqa: F401
from rig import Unstaged, connect, listen_to, tally, unacknowledged
from lab import CONTROL, run, setting

RESUME = setting("RESUME", 1)
APP = """
import sys, time, holdfast as h
owner = h.Owner("gateway", 7)
owner.finish_recovery()
listener, sessions, saved = owner.listen(sys.argv[1]), [], []
def rest(seconds):
    for _ in range(int(seconds * 20)):
        owner.process_events()
        time.sleep(0.05)
while len(sessions) < 20:
    sessions += owner.accept(listener)
for s in sessions:
    s.record.promise_versions()
    saved.append((s.ticket, h.Position(output_end=4, output_ended=True, version=s.record.next_version())))
    s.record.confirm(saved[-1][1])
    s.write(b"file")
    s.end_output()
rest(0.5)
for s in sessions:
    assert s.read() == b"receipt"
    s.free()
while True:
    rest(0.1 if saved else 10)
    for request in saved * int(sys.argv[3]):
        [s] = owner.resume([request])
        if isinstance(s, h.Error):
            print("resume:", s)
            continue
        assert s.read() == b"receipt"
        s.record.confirm(request[1]._replace(input=7, version=s.record.next_version()))
        s.commit(7)
        sessions.append(s), saved.remove(request), print("committed")
"""


def case(host):
    host.configure(service="hold_seconds = 5")
    host.start_daemon()
    host.start_python(APP, str(RESUME))
    host.listening()
    socks = [connect() for _ in range(20)]
    if listen_to(socks, 5) != ([b"file"] * 20, ["closed"] * 20):
        raise Unstaged("no file")
    for each in socks:
        each.sendall(b"receipt")
    time.sleep(1.5 * CONTROL)
    for each in socks:
        each.shutdown(socket.SHUT_WR)
    time.sleep(20)
    if host.procs["app"].poll() is not None:
        raise Unstaged("the application has ended")
    fates = [
        "reset"
        if each.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        else "waiting"
        if unacknowledged(each) > 1
        else "acknowledged"
        for each in socks
    ]
    states = [each["state"] for each in json.loads(host.cli("sessions", "--json"))]
    return (
        set(fates) == {"acknowledged" if RESUME else "reset"},
        f"after 20 s: {tally(fates)}; the daemon shows {tally(states) or 'none'}; the application's last line: {host.log('app').splitlines()[-1:]}",
    )


run(case)

"""Linux terminals without window scaling send a request and half-close. A bare Session commits
the request, takes a second over it, and sends 1 MB. It leaves the FIN to close(), which commits
it. Nothing fails. Every terminal must have its reply within 20 s.

CONTROL=1 commits the FIN at once. SCALING=1 gives the terminals window scaling, and PLAIN=1
opens the Owner as plain.
"""
import socket
from common import capture
from rig import connect, listen_to, sh, tally
from lab import CONTROL, now, run, setting

APP = """
import sys, time, holdfast as h
owner = h.Owner("gateway", 7, plain=sys.argv[4] == "1")
owner.finish_recovery()
listener, all, SIZE = owner.listen(sys.argv[1]), [], 10**6
def save(s, **change):
    s.at = s.at._replace(version=s.record.next_version(), **change)
    s.record.confirm(s.at)
while True:
    for s in owner.process_events().accepted + owner.accept(listener):
        s.record.promise_versions()
        s.at, s.due, s.sent = h.Position(), None, 0
        all.append(s)
    for s in list(all):
        if s.due is None:
            if data := s.read():
                save(s, input=s.at.input + len(data))
                s.commit(s.at.input)
            elif data == b"":
                s.due = time.monotonic() + 1
                if sys.argv[3] == "1":
                    save(s, input_ended=True)
                    s.commit(s.at.input, input_ended=True)
        elif time.monotonic() >= s.due and s.sent < SIZE:
            s.at.output_end or save(s, output_end=SIZE, output_ended=True)
            s.sent += s.write(bytes(SIZE - s.sent))
            s.sent == SIZE and s.end_output()
        elif s.sent == SIZE and s.acknowledged()[1]:
            s.close()
            all.remove(s)
    time.sleep(0.005)
"""


def case(host):
    capture()
    sh(f"sysctl -qw net.ipv4.tcp_window_scaling={setting('SCALING', 0)}")
    host.start_daemon()
    host.start_python(APP, str(int(CONTROL)), str(setting("PLAIN", 0)))
    host.listening()
    socks = [connect() for _ in range(20)]
    for each in socks:
        each.sendall(b"statement, please")
        each.shutdown(socket.SHUT_WR)
    began = now()
    got, fates = listen_to(socks, setting("WATCH", 20.0))
    sizes = sorted(map(len, got))
    return (
        sizes[0] == 10**6,
        f"after {now() - began:.1f} s, {sizes.count(10**6)} of 20 have the whole reply ({sizes[0]} to {sizes[-1]} bytes); {tally(fates)}; resets: {host.reasons()}",
    )


run(case)

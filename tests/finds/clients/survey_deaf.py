"""Survey: ways around a deaf terminal. WAY is a list of words."""
import os
import sys
import time
import socket

sys.path.insert(0, "tests/finds/clients")
sys.dont_write_bytecode = True
import kit
import rig

WAY = os.environ.get("WAY", "").split()
APP = r"""
import select, sqlite3, sys, time
from holdfast import Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
db.execute("CREATE TABLE IF NOT EXISTS sessions (ticket BLOB UNIQUE, snapshot)")
owner, lines = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n")
streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions")]
Stream.resume(owner, streams)
def serve(ready):
    versions = []
    with db:
        for s in ready:
            s.pump()
            while (s.room or s.error or "greedy" in sys.argv) and (f := s.message(lines)):
                print("GOT", f.body.decode(), "may", s.may_overtake, "over", s.overtaken, round(s.input_age, 1))
                s.send(b"x" * (600 << 10) if f.body == b"download" else f.message)
                s.consume(len(f.message))
            if s.changed:
                db.execute("REPLACE INTO sessions VALUES (?, ?)", [s.ticket, (n := s.snapshot()).blob])
                versions.append((s, n.version))
    Stream.confirm_all(owner, versions)
    for s in [each for each in streams if each.error and each.error.session_ended]:
        if s.message(lines): serve([s]); continue
        print("ENDED", s.error, s.undelivered)
        with db:
            db.execute("DELETE FROM sessions WHERE ticket = ?", [s.ticket])
        streams.remove(s); s.free()
serve(list(streams))
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    fds = {s.event_fd(): s for s in streams}
    ready = [fds[x] for x in select.select([owner, listener, *fds], [], [], 1)[0] if x in fds]
    new = list(map(Stream, owner.process_events().accepted + owner.accept(listener)))
    streams += new
    serve(ready + new)
    Stream.resume(owner, [each for each in streams if each.error])
"""


def case(host):
    host.start_daemon()
    host.start_python(APP, *WAY), host.listening()

    def fault(when):
        if when + "kill" in WAY:
            host.kill("app"), time.sleep(1), host.start_python(APP, *WAY), host.listening()
        if when + "drop" in WAY:
            host.drop_state(), time.sleep(2)
        if when + "both" in WAY:
            host.kill("app"), host.drop_state(), time.sleep(1), host.start_python(
                APP, *WAY
            ), host.listening()
        if when + "daemon" in WAY:
            host.kill("daemon")

    old = kit.dial()
    old.sendall(
        b"download\n" * (1 if "one" in WAY else 2) + (b"" if "late" in WAY else b"payment\n")
    )
    time.sleep(2)
    fault("0")
    time.sleep(1)
    if "bulk" in WAY:
        old.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        old.sendall((b"download" + b"y" * 10000 + b"\n") * 20)
        time.sleep(1)
    if "late" in WAY:
        old.sendall(b"payment\n")
    if "fin" in WAY:
        old.shutdown(socket.SHUT_WR)
    time.sleep(1)
    unack = rig.unacknowledged(old)
    fault("1")
    new = kit.dial()
    new.sendall(b"reversal\n")
    t = time.monotonic()
    got = kit.line(new, 70)
    t = time.monotonic() - t
    if "beat" in WAY:
        old.sendall(b"beat\n"), time.sleep(1)
    if "rst" in WAY:
        host.kill("app"), kit.reset(old), time.sleep(1), host.start_python(APP, *WAY)
    else:
        fault("2")
        rig.listen_to([old], 5)
    time.sleep(2)
    return (
        True,
        f"{WAY} unack {unack} {got} after {t:.0f}: {[l for l in host.log('app').splitlines() if 'download' not in l][-8:]}",
    )


kit.run(case)

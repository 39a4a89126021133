"""A bad release's framing function resets all stored sessions after a minute, and not an hour.

The program makes a Framing.function() for each Stream, or with EACH=call for each call. Eight
terminals wait under a release whose function always raises, which is rolled back after 70 s.
CONTROL=1 makes one Framing for all.
"""
import os
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = r"""
import functools, select, sqlite3, sys
from holdfast import Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
db.execute("CREATE TABLE IF NOT EXISTS sessions (ticket BLOB UNIQUE, snapshot)")
owner = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER)
def size(data):
    return data.find("\n" if sys.argv[4] == "bad" else b"\n") + 1
framing = functools.cache(lambda key: Framing.function(size))
def framing_of(stream):
    if sys.argv[3] == "call":
        return Framing.function(size)
    return framing(stream if sys.argv[3] == "stream" else None)
streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions")]
Stream.resume(owner, streams)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    versions = []
    with db:
        for stream in streams:
            stream.pump()
            while frame := stream.message(framing_of(stream)):
                stream.send(b"ok\n")
                stream.consume(len(frame.message))
            if stream.changed:
                snapshot = stream.snapshot()
                db.execute("REPLACE INTO sessions VALUES (?, ?)", [stream.ticket, snapshot.blob])
                versions.append((stream, snapshot.version))
    Stream.confirm_all(owner, versions)
    for stream in [each for each in streams if each.error and each.error.session_ended]:
        print("ENDED", stream.error.status.name, stream.undelivered)
        with db:
            db.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket])
        streams.remove(stream)
    select.select([owner, listener, *(each.event_fd() for each in streams)], [], [], 1)
"""


def case(host):
    host.start_daemon()
    each = "all" if kit.CONTROL else os.environ.get("EACH", "stream")
    host.start_python(APP, each, "good")
    host.listening()
    socks = [kit.dial(f"198.18.0.{10 + i}") for i in range(8)]
    for sock in socks:
        sock.sendall(b"pay\n")
        assert kit.line(sock) == "ok"
    host.kill("app")
    host.start_python(APP, each, "bad")
    for sock in socks:
        sock.sendall(b"pay\n")
    kit.said(host, "TypeError")
    time.sleep(70)
    host.kill("app")
    host.start_python(APP, each, "good")
    got = [kit.line(sock) for sock in socks]
    ended = {line for line in host.log("app").splitlines() if line.startswith("ENDED")}
    return set(got) == {"ok"}, f"after the rollback: {rig.tally(got)}; {ended}"


kit.run(case)

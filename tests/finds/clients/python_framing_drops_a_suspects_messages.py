"""With a Python framing function, the manual's loop can take a suspect's whole messages for a last fragment.

Each round, two terminals send a payment and a FIN. The transaction that has both fails twelve times,
and ends the process, so the library hides their input for a moment after the next start. That start
is sound, and polls its Streams without sleeping. CONTROL=1 frames by a delimiter.
"""
import socket
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = r"""
import os, sqlite3, sys, time
from holdfast import Framing, IfTaken, Owner, Stream
lines = Framing.delimiter(b"\n") if sys.argv[3] == "control" else Framing.function(lambda data: data.find(b"\n") + 1)
def life(fails):
    db = sqlite3.connect(sys.argv[2] + ".db")
    db.executescript("PRAGMA synchronous = OFF; CREATE TABLE IF NOT EXISTS sessions (ticket BLOB UNIQUE, snapshot)")
    owner = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER)
    streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions")]
    Stream.resume(owner, streams)
    owner.finish_recovery()
    if not streams:  # Both terminals have a row before they pay.
        listener = owner.listen(sys.argv[1])
        while len(streams) < 2:
            streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
        for stream in streams:
            stream.send(b"hello\n")
            db.execute("REPLACE INTO sessions VALUES (?, ?)", [stream.ticket, (snapshot := stream.snapshot()).blob]), db.commit()
            stream.confirm(snapshot.version)
        time.sleep(0.1)
    while streams:
        versions, posted = [], False
        for stream in streams:
            stream.pump()
            while frame := stream.message(lines):
                stream.send(b"ok " + frame.message)
                stream.consume(len(frame.message))
                posted = True
            if stream.input_ended:
                stream.consume(len(stream.input))  # The stream cannot finish with input left over.
                stream.end_output()
            if stream.changed:
                db.execute("REPLACE INTO sessions VALUES (?, ?)", [stream.ticket, (snapshot := stream.snapshot()).blob])
                versions.append((stream, snapshot.version))
        if posted and fails:
            os._exit(1)
        if versions:
            db.commit(), Stream.confirm_all(owner, versions)
        for stream in [each for each in streams if each.error]:
            if not stream.error.session_ended:
                Stream.resume(owner, [stream])
                continue
            print("ENDED", stream.error.status.name, stream.undelivered)
            db.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket]), db.commit()
            streams.remove(stream)
    os._exit(0)
while True:
    for number in range(13):
        os.waitpid(os.fork() or life(fails=number < 12), 0)
"""


def case(host):
    host.start_daemon()
    host.start_python(APP, "control" if kit.CONTROL else "function")
    got, end = [], time.monotonic() + 45
    while time.monotonic() < end:
        socks = [kit.dial(f"198.18.0.{10 + i}") for i in range(2)] if got or not host.listening() else []
        for sock in socks:
            assert kit.line(sock) == "hello"
        for sock in socks:
            sock.sendall(b"pay\n"), sock.shutdown(socket.SHUT_WR)
        got += [kit.line(sock) + " with no ACK" * bool(rig.unacknowledged(sock)) for sock in socks]
        for sock in socks:
            kit.line(sock), sock.close()
        time.sleep(0.1)
    ends = [each for each in host.log("app").splitlines() if each.startswith("ENDED")]
    return set(got) == {"ok pay"}, f"the terminals got: {rig.tally(got)}; the program saw: {rig.tally(ends)}"


kit.run(case)

"""With a Framing.function() that is made at each call, a stored session's bad bytes never end it.

One terminal is served, the program is killed, and after the restart the terminal sends bytes for
which the function raises. CONTROL=1 makes the Framing once. WATCH is how long to wait for the reset.
"""
import os
import sys
import time
sys.dont_write_bytecode = True
import kit

APP = r"""
import select, sqlite3, sys
from holdfast import Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
db.execute("CREATE TABLE IF NOT EXISTS sessions (ticket BLOB UNIQUE, snapshot)")
owner = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER)
def size(data): return int(data[:2]) if len(data) > 1 else 0
once = Framing.function(size)
streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions")]
Stream.resume(owner, streams)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    Stream.resume(owner, [each for each in streams if each.error])
    versions = []
    with db:
        for stream in streams:
            stream.pump()
            while frame := stream.message(once if sys.argv[3] == "control" else Framing.function(size)):
                stream.send(b"ok\n")
                stream.consume(len(frame.message))
            if stream.changed:
                db.execute("REPLACE INTO sessions VALUES (?, ?)", [stream.ticket, (snapshot := stream.snapshot()).blob])
                versions.append((stream, snapshot.version))
    Stream.confirm_all(owner, versions)
    for stream in [each for each in streams if each.error and each.error.session_ended]:
        with db:
            db.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket])
        streams.remove(stream)
    select.select([owner, listener, *(each.event_fd() for each in streams)], [], [], 1)
"""


def case(host):
    host.start_daemon()
    mode = "control" if kit.CONTROL else "each"
    host.start_python(APP, mode)
    host.listening()
    sock = kit.dial("198.18.0.10")
    for life in range(2):
        sock.sendall(b"05pay")
        assert kit.line(sock) == "ok"
        if not life:
            host.kill("app"), host.start_python(APP, mode)
    sock.sendall(b"junk")
    start = time.monotonic()
    got = kit.line(sock, int(os.environ.get("WATCH", 75)))
    took = time.monotonic() - start
    return took < 70 and got == "<reset>", f"{got} after {took:.0f} s; tracebacks {host.log('app').count('Traceback')}; resets {host.reasons()}"


kit.run(case)

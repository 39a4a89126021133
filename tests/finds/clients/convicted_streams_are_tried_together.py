"""After a database outage, sound Streams are tried in the same batch as a bad message, every time.

The program is the manual's loop, with one transaction for all that is ready. Postings fail for
OUTAGE seconds while three terminals wait. Then the database is sound, but the last terminal's
posting breaks a constraint. The other two should be answered within a minute or two.
WATCH is how long to wait for them: WATCH=1000 shows their reset. CONTROL=1 makes the third payment
sound, and OUTAGE=0 leaves the outage out. BEAT=0 leaves out a fourth terminal's heartbeats, which
need no posting. The library's pauses are real, so this takes four minutes or more.
"""
import os
import sqlite3
import sys
import threading
import time
sys.dont_write_bytecode = True
import kit

OUTAGE, WATCH, BEAT = (int(os.environ.get(*each)) for each in (("OUTAGE", 100), ("WATCH", 150), ("BEAT", 1)))
APP = r"""
import select, sqlite3, sys
from holdfast import Error, Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
owner, lines = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n")
streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions ORDER BY rowid")]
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
            while frame := stream.message(lines):
                if frame.body != b"beat":
                    db.execute("INSERT INTO postings VALUES (?)", [int(frame.body)])
                stream.send(b"ok " + frame.message)
                stream.consume(len(frame.message))
            if stream.changed:
                snapshot = stream.snapshot()
                db.execute("INSERT INTO sessions VALUES (?, ?) ON CONFLICT DO UPDATE SET snapshot = excluded.snapshot", [stream.ticket, snapshot.blob])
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
    db = sqlite3.connect(host.store + ".db", timeout=30)
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE sessions (ticket BLOB UNIQUE, snapshot); CREATE TABLE postings (amount CHECK (amount > 0))")
    host.start_daemon()
    deaths, start = [], time.monotonic()

    def supervise():
        while True:
            host.start_python(APP)
            host.procs["app"].wait()
            deaths.append(round(time.monotonic() - start))
            time.sleep(0.1)
    threading.Thread(target=supervise, daemon=True).start()
    host.listening()
    socks = []
    for i in range(4):
        socks.append(kit.dial(f"198.18.0.{10 + i}"))
        socks[-1].sendall(b"beat\n")
        assert kit.line(socks[-1]) == "ok beat"
    beater = socks.pop()

    def beat():
        while BEAT:
            beater.sendall(b"beat\n"), kit.line(beater, 100), time.sleep(2)
    threading.Thread(target=beat, daemon=True).start()
    if OUTAGE:
        db.executescript("ALTER TABLE postings RENAME TO away")
    for sock, amount in zip(socks, (5, 7, 9 if kit.CONTROL else 0)):
        sock.sendall(b"%d\n" % amount)
    if OUTAGE:
        time.sleep(OUTAGE)
        db.executescript("ALTER TABLE away RENAME TO postings")
    mended, before, got = time.monotonic(), len(deaths), []
    for sock in socks[:2]:
        got.append((kit.line(sock, max(mended + WATCH - time.monotonic(), 0.1)), round(time.monotonic() - mended)))
    return [each for each, _ in got] == ["ok 5", "ok 7"], (
        f"the sound terminals, with the seconds since the database came back: {got}; {before} deaths in the outage, and then at {deaths[before:]};"
        f" postings {db.execute('SELECT * FROM postings').fetchall()}; resets {host.reasons()}")


kit.run(case)

"""A database outage of a few seconds turns an ended Stream's acknowledged payment into doubtful input.

The program is the manual's loop, and handles one message in each transaction. A payment behind a
heartbeat is thus in the row, and acknowledged. Its posting fails for 15 starts or 8 s, and the program
is restarted at each failure. The terminal gives up, and resets. CONTROL=1 mends the database after
four deaths. KIND=neighbour has no outage: the program dies of another terminal's bad message.
"""
import os
import sqlite3
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

NEIGHBOUR = os.environ.get("KIND") == "neighbour"
APP = r"""
import sqlite3, sys, time
from holdfast import Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
owner, lines = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n")
streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions ORDER BY rowid")]
Stream.resume(owner, streams)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for stream in list(streams):
        stream.pump()
        if frame := stream.message(lines):
            if frame.body != b"beat":
                db.execute("INSERT INTO postings VALUES (?)", [int(frame.body)])
            stream.consume(len(frame.message))
        if stream.changed:
            snapshot = stream.snapshot()
            db.execute("INSERT INTO sessions VALUES (?, ?) ON CONFLICT DO UPDATE SET snapshot = excluded.snapshot", [stream.ticket, snapshot.blob])
            db.commit()
            stream.confirm(snapshot.version)
        if stream.error and stream.error.session_ended and not frame:
            if stream.undelivered:
                db.execute("INSERT INTO review VALUES (?, ?)", [stream.undelivered, stream.error.status.name])
            db.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket])
            db.commit()
            streams.remove(stream)
    time.sleep(0.05)
"""


def case(host):
    db = sqlite3.connect(host.store + ".db", timeout=30)
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE sessions (ticket BLOB UNIQUE, snapshot); CREATE TABLE postings (amount); CREATE TABLE review (input, why)")
    host.start_daemon()
    host.start_python(APP), host.listening()
    bad, sock = kit.dial("198.18.0.9"), kit.dial()
    time.sleep(0.5)
    if not NEIGHBOUR:
        db.executescript("ALTER TABLE postings RENAME TO away")
    sock.sendall(b"beat\n" * (20 if NEIGHBOUR else 1) + b"100\n")
    rig.until(lambda: rig.unacknowledged(sock) == 0, "the ACK")
    if NEIGHBOUR:
        bad.sendall(b"1\n" if kit.CONTROL else b"1OO\n")
    if NEIGHBOUR and kit.CONTROL:
        host.kill("app")
    else:
        host.procs["app"].wait(5)
    kit.reset(sock)
    deaths, start = 0, time.monotonic()
    while not NEIGHBOUR and deaths < (3 if kit.CONTROL else 14) and time.monotonic() < start + 8 or NEIGHBOUR and time.monotonic() < start + 8:
        host.start_python(APP)
        while host.procs["app"].poll() is None and time.monotonic() < start + 8:
            time.sleep(0.1)
        deaths += host.procs["app"].poll() is not None
    if not NEIGHBOUR:
        db.executescript("ALTER TABLE away RENAME TO postings")
    host.kill("app"), host.start_python(APP), time.sleep(3)
    posted, doubted = (db.execute(f"SELECT * FROM {table}").fetchall() for table in ("postings", "review"))
    return (100,) in posted, f"the terminal had an ACK for its payment; after {deaths + 1} deaths the postings are {posted}, and left for a person: {[(text[-14:], why) for text, why in doubted]}"


kit.run(case)

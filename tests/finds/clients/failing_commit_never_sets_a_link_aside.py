"""An upstream's answer whose COMMIT keeps failing ends a Stream program at every start, for ever.

The program is the manual's loop on SQLite, and sends its issuer an echo test at each start. One
answer breaks a deferred constraint. The library should hide it after twelve deaths, so that the
terminals are served. CONTROL=1 leaves out the echo test. WATCH is how long to wait.
"""
import os
import socket
import sqlite3
import sys
import threading
import time
sys.dont_write_bytecode = True
import kit

APP = r"""
import select, sqlite3, sys
from holdfast import Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
db.execute("PRAGMA foreign_keys = ON")
owner, lines = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n")
rows = db.execute("SELECT snapshot FROM sessions ORDER BY rowid").fetchall()
streams = [Stream(row) for row, in rows]
Stream.resume(owner, streams)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
if not streams:
    select.select([], [dialled := owner.connect("198.18.0.2:9000")], [])
    streams.append(Stream(owner.claim(dialled)))
issuer = streams[0]

def save():
    versions = []
    for stream in streams:
        if stream.changed:
            snapshot = stream.snapshot()
            db.execute("INSERT INTO sessions VALUES (?, ?) ON CONFLICT DO UPDATE"
                       " SET snapshot = excluded.snapshot", [stream.ticket, snapshot.blob])
            versions.append((stream, snapshot.version))
    db.commit()
    Stream.confirm_all(owner, versions)

if sys.argv[3] == "echo":
    issuer.send(b"echo test\n")
    save()
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for stream in streams:
        stream.pump()
        while frame := stream.message(lines):
            if stream is issuer:
                db.execute("INSERT INTO answers VALUES (?)", [int(frame.body)])
            else:
                stream.send(b"ok\n")
            stream.consume(len(frame.message))
    save()
    select.select([owner, listener, *(each.event_fd() for each in streams)], [], [], 1)
"""
SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE sessions (ticket BLOB UNIQUE, snapshot);
CREATE TABLE payments (id INTEGER PRIMARY KEY);
CREATE TABLE answers (payment REFERENCES payments DEFERRABLE INITIALLY DEFERRED);
"""


def case(host):
    sqlite3.connect(host.store + ".db").executescript(SCHEMA)
    host.configure(service='upstreams = ["198.18.0.2:9000"]')
    host.start_daemon()
    listener, deaths = socket.create_server(("198.18.0.2", 9000)), []
    listener.settimeout(30)

    def supervise():
        while True:
            host.start_python(APP, "quiet" if kit.CONTROL else "echo")
            deaths.append(host.procs["app"].wait())
            time.sleep(0.1)

    threading.Thread(target=supervise, daemon=True).start()
    issuer = listener.accept()[0]
    socks = [kit.dial(f"198.18.0.{10 + i}") for i in range(3)]
    for sock in socks:
        sock.sendall(b"balance\n")
        assert kit.line(sock) == "ok"
    issuer.sendall(b"77\n")  # There is no such payment.
    kit.said(host, "FOREIGN KEY")
    start = time.monotonic()
    end = start + int(os.environ.get("WATCH", 90))
    for sock in socks:
        sock.sendall(b"balance\n")
    got = [kit.line(sock, max(end - time.monotonic(), 0.1)) for sock in socks]
    return got == ["ok"] * 3, (
        f"the sound terminals got {got} after {time.monotonic() - start:.0f} s and"
        f" {len(deaths)} deaths; resets {host.reasons()}")


kit.run(case)

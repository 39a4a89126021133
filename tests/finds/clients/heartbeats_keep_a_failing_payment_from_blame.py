"""A payment whose COMMIT fails keeps a Stream program in a crash loop, if heartbeats follow it.

The program is the manual's loop on SQLite, with one transaction for all that is ready. Five sound
terminals pay five times a second. A sixth's payment breaks a deferred constraint, and it goes on
sending a heartbeat each second. Deaths should soon be rare. CONTROL=1 leaves out the heartbeats.
WATCH is how long it runs, and the last 30 s are judged.
"""
import contextlib
import os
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
streams = [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions")]
Stream.resume(owner, streams)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    versions = []
    for stream in streams:
        stream.pump()
        while frame := stream.message(lines):
            if frame.body != b"beat":
                db.execute("INSERT INTO postings VALUES (?)", [int(frame.body)])
                stream.send(b"ok\n")
            stream.consume(len(frame.message))
        if stream.changed:
            snapshot = stream.snapshot()
            db.execute("REPLACE INTO sessions VALUES (?, ?)", [stream.ticket, snapshot.blob])
            versions.append((stream, snapshot.version))
    db.commit()
    Stream.confirm_all(owner, versions)
    for stream in [each for each in streams if each.error and each.error.session_ended]:
        with db:
            db.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket])
        streams.remove(stream)
    select.select([owner, listener, *(each.event_fd() for each in streams)], [], [], 1)
"""
SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE sessions (ticket BLOB UNIQUE, snapshot);
CREATE TABLE accounts (id INTEGER PRIMARY KEY);
CREATE TABLE postings (account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
INSERT INTO accounts VALUES (1);
"""


def case(host):
    sqlite3.connect(host.store + ".db").executescript(SCHEMA)
    host.start_daemon()
    deaths, answers = [], []

    def supervise():
        while True:
            host.start_python(APP)
            host.procs["app"].wait()
            deaths.append(time.monotonic())
            time.sleep(0.1)

    def pay(sock):
        while True:
            sock.sendall(b"1\n")
            if kit.line(sock, 200) != "ok":
                return
            answers.append(time.monotonic())
            time.sleep(0.2)

    threading.Thread(target=supervise, daemon=True).start()
    host.listening()
    bad, *sound = [kit.dial(f"198.18.0.{10 + i}") for i in range(6)]
    for sock in sound:
        threading.Thread(target=pay, args=(sock,), daemon=True).start()
    time.sleep(2)
    assert answers and not deaths
    bad.sendall(b"77\n")  # There is no such account.
    for _ in range(int(os.environ.get("WATCH", 120))):
        time.sleep(1)
        if not kit.CONTROL:
            with contextlib.suppress(OSError):  # Release 0.5.0 may have reset it.
                bad.sendall(b"beat\n")
    since = time.monotonic() - 30
    died, answered = (sum(each > since for each in times) for times in (deaths, answers))
    return died < 5, (
        f"{len(deaths)} deaths; the last 30 s had {died} deaths, and {answered} answers of about"
        f" 750; resets {host.reasons()}")


kit.run(case)

"""Acknowledged messages that wait in a paused Stream must be given by message().

A collector greets each uploader and ends its own output, since it has no more to say. The
uploader sends 50 lines and closes. The collector's back end is busy, so it pauses the Stream, as
the manual says, and the lines wait in the row, acknowledged. The loop is the manual's, and it
keeps undelivered(). FAULT=none: nothing fails, and the back end is busy for 25 s, with a hold
time of 5 s. HOLD=60 WAIT=75 shows the default. FAULT=kill: the collector is killed after 0.5 s,
and replaced at once. With CONTROL=1 the back end is busy for 0.5 s, and there is no kill.
"""
import os
import socket
import sqlite3
import time
import kit
import rig

APP = r"""
import os, sqlite3, sys, time
from holdfast import Framing, IfTaken, Owner, Stream
db = sqlite3.connect(sys.argv[2] + ".db")
db.executescript("CREATE TABLE IF NOT EXISTS sessions (id TEXT PRIMARY KEY, snapshot BLOB);"
                 "CREATE TABLE IF NOT EXISTS handled (line BLOB); CREATE TABLE IF NOT EXISTS doubtful (input BLOB)")
owner, lines = Owner(store_id=7, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n")
streams = [Stream(blob) for blob, in db.execute("SELECT snapshot FROM sessions")]
def turn(stream):
    stream.pump()
    busy = os.path.exists(sys.argv[2] + ".busy")
    stream.pause_input(busy)
    with db:
        if not busy:
            while frame := stream.message(lines):
                db.execute("INSERT INTO handled VALUES (?)", [frame.body])
                stream.consume(len(frame.message))
            if stream.input_ended:
                stream.consume(len(stream.input))
        if snapshot := stream.changed and stream.snapshot():
            db.execute("REPLACE INTO sessions VALUES (?, ?)", [str(stream.ticket.id), snapshot.blob])
    if snapshot:
        stream.confirm(snapshot.version)
    if (error := stream.error) and error.session_ended:
        with db:
            db.execute("INSERT INTO doubtful VALUES (?)", [getattr(stream, "undelivered", b"")])
            db.execute("DELETE FROM sessions WHERE id = ?", [str(stream.ticket.id)])
        streams.remove(stream)
        print("ended as", error.status.name)
Stream.resume(owner, streams)
for each in list(streams):
    turn(each)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
for _ in range(10_000):
    for session in owner.process_events().accepted + owner.accept(listener):
        streams.append(Stream(session))
        streams[-1].send(b"ready\n"), streams[-1].end_output()
    for each in list(streams):
        turn(each)
    time.sleep(0.02)
"""


def case(host):
    fault = "none" if kit.CONTROL else os.environ.get("FAULT", "none")
    host.configure(service=f"hold_seconds = {os.environ.get('HOLD', 60 if fault == 'kill' else 5)}")
    host.start_daemon()
    open(host.store + ".busy", "w").close()
    host.start_python(APP)
    host.listening()
    sock = kit.dial()
    if (kit.line(sock), kit.line(sock)) != ("ready", "<closed>"):
        raise rig.Unstaged("no greeting")
    sock.sendall(b"".join(b"sale %d\n" % each for each in range(50)))
    sock.shutdown(socket.SHUT_WR)
    rig.until(
        lambda: sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == 7,
        "the ACK of everything",
    )
    if sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise rig.Unstaged("the uploader was reset")
    time.sleep(0.5 if kit.CONTROL or fault == "kill" else float(os.environ.get("WAIT", 25)))
    if fault == "kill":
        host.kill("app")
    os.remove(host.store + ".busy")
    if fault == "kill":
        host.start_python(APP)
    kit.said(host, "ended as")
    db = sqlite3.connect(host.store + ".db")
    (handled,) = db.execute("SELECT count(*) FROM handled").fetchone()
    doubtful = sum(each.count(b"\n") for each, in db.execute("SELECT input FROM doubtful"))
    return handled == 50, (
        f"of 50 acknowledged messages, message() gave {handled} and undelivered() had {doubtful}; "
        f"the Stream {host.log('app').splitlines()[-1]}"
    )


kit.run(case)

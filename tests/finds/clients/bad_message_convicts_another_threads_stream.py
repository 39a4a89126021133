"""One bad message gets a sound Stream of another thread convicted with it, and the two are then always tried together.

Three threads run the manual's loop, each on its own Streams. A payment's handler looks its terminal up for 120 ms, and then takes 200 ms, as a
call of an HSM does. One terminal sends a malformed amount, whose exception ends the process. Another
has just sent a sound payment, and a third sends heartbeats. There is no other fault.
WATCH is how long to wait for the sound one: WATCH=1100 shows its reset. CONTROL=1 has one thread.
LOOKUP_MS and HANDLER_MS set those two times.
"""
import os
import sys
import threading
import time
sys.dont_write_bytecode = True
import kit
import rig

WATCH = int(os.environ.get("WATCH", 45))
APP = r"""
import os, queue, select, sqlite3, sys, threading, time, traceback
from holdfast import Framing, IfTaken, Owner, Stream
threading.excepthook = lambda failure: (traceback.print_exception(failure.exc_value), os._exit(1))
owner, lines, count = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n"), int(sys.argv[3])
def connect(index):
    db = sqlite3.connect(f"{sys.argv[2]}.{index}.db", check_same_thread=False)
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS sessions (ticket BLOB UNIQUE, snapshot); CREATE TABLE IF NOT EXISTS postings (amount)")
    return db
def handle(db, body):
    if body != b"beat":
        time.sleep(int(sys.argv[5]) / 1000)  # It looks the terminal up.
        amount = int(body)
        time.sleep(int(sys.argv[4]) / 1000)
        db.execute("INSERT INTO postings VALUES (?)", [amount])
    return b"ok %s\n" % body
def work(db, streams, new):
    ready = list(streams)
    while True:
        while not new.empty():
            streams.append(new.get()), ready.append(streams[-1])
        for stream in ready:
            stream.pump()
            while frame := stream.message(lines):
                stream.send(handle(db, frame.body))
                stream.consume(len(frame.message))
            if stream.changed:
                snapshot = stream.snapshot()
                db.execute("INSERT INTO sessions VALUES (?, ?) ON CONFLICT DO UPDATE SET snapshot = excluded.snapshot", [stream.ticket, snapshot.blob])
                db.commit()
                stream.confirm(snapshot.version)
            if stream.error and stream.error.session_ended:
                print("ENDED", stream.error.status.name, stream.undelivered)
                db.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket])
                db.commit()
                streams.remove(stream)
        events = select.select([each.event_fd() for each in streams], [], [], 0.5)[0]
        ready = [each for each in streams if each.event_fd() in events]
workers = [(db := connect(i), [Stream(row) for row, in db.execute("SELECT snapshot FROM sessions")], queue.SimpleQueue()) for i in range(count)]
Stream.resume(owner, [each for _, streams, _ in workers for each in streams])
owner.finish_recovery()
listener, accepted = owner.listen(sys.argv[1]), 0
for each in workers:
    threading.Thread(target=work, args=each).start()
while True:
    select.select([owner, listener], [], [])
    for session in owner.process_events().accepted + owner.accept(listener):
        workers[(accepted := accepted + 1) % count][2].put(Stream(session))
"""


def case(host):
    host.start_daemon()
    deaths = []

    def supervise():
        while True:
            host.start_python(APP, "1" if kit.CONTROL else "3", os.environ.get("HANDLER_MS", "200"), os.environ.get("LOOKUP_MS", "120"))
            host.procs["app"].wait()
            deaths.append(time.monotonic())
            time.sleep(0.1)
    threading.Thread(target=supervise, daemon=True).start()
    host.listening()
    bad, sound, beater = socks = [kit.dial(f"198.18.0.{10 + i}") for i in range(3)]
    for sock in socks:
        sock.sendall(b"beat\n")
        assert kit.line(sock) == "ok beat"
    beats = []

    def beat():
        while True:
            beater.sendall(b"beat\n"), beats.append(kit.line(beater, 100)), time.sleep(float(os.environ.get("BEAT", 0.2)))
    start = time.monotonic()
    bad.sendall(b"1OO\n"), sound.sendall(b"100\n")
    threading.Thread(target=beat, daemon=True).start()
    got = kit.line(sound, WATCH)
    waited = time.monotonic() - start
    if not deaths:
        raise rig.Unstaged("the process did not die")
    return got == "ok 100", (f"the sound payment: {got} after {waited:.0f} s; heartbeats: {rig.tally(beats)}; {len(deaths)} deaths, the last at"
                             f" {[round(each - start) for each in deaths[-8:]]}; resets {host.reasons()}")


kit.run(case)

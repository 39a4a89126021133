"""A Stream's later connection must show no input until its address's earlier input has been
consumed and confirmed.

The gateway takes one message in each transaction, and never pauses a Stream or looks at a
message and leaves it. A terminal sends a heartbeat and a payment together, so the payment is in
the row, acknowledged. It then dials again with a reversal. TRIGGER=rollback: the payment's
transaction fails for 2 s, and is rolled back and repeated. In the control the same snapshot is
saved again. TRIGGER=start: two processes serve. The first is killed in the payment's
transaction, which takes 1 s, and its successor looks at each loaded Stream's input, as step 3 of
the manual tells C and Python programs. In the control it leaves that step out.
"""
import os
import time
import kit
import rig

APP = r"""
import os, select, sqlite3, sys, time
from holdfast import Framing, IfTaken, Owner, Stream
store, trigger, control = int(sys.argv[3]), sys.argv[4], sys.argv[5] == "True"
db = sqlite3.connect(sys.argv[2] + ".db", timeout=20)
db.executescript("CREATE TABLE IF NOT EXISTS sessions (id TEXT PRIMARY KEY, store, snapshot); CREATE TABLE IF NOT EXISTS books (what)")
owner, lines, poller = Owner(store_id=store, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n"), select.epoll()
streams = [Stream(blob) for blob, in db.execute("SELECT snapshot FROM sessions WHERE store = ?", [store]).fetchall()]
if not control:
    for stream in streams:
        stream.input
Stream.resume(owner, streams)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
fails_until, unsaved = None, {}
def first_message(stream):
    if trigger == "start":
        return (frame := stream.message(lines)) and frame.message
    return (data := stream.input)[:data.find(b"\n") + 1]
def transact(stream, message, snapshot):
    global fails_until
    if message == b"payment\n":
        print("in the payment's transaction")
        fails_until = fails_until or time.monotonic() + 2
        if trigger == "start":
            time.sleep(1)
        elif time.monotonic() < fails_until:
            return False
    with db:
        db.executemany("INSERT INTO books VALUES (?)", [[message.decode().strip()]] if message else [])
        db.execute("REPLACE INTO sessions VALUES (?, ?, ?)", [str(stream.ticket.id), store, snapshot.blob])
    return True
def turn(stream):
    if stream not in unsaved:
        stream.pump()
        if message := first_message(stream):
            stream.consume(len(message))
        if not stream.changed:
            return
        unsaved[stream] = message, stream.snapshot()
    if transact(stream, *unsaved[stream]):
        stream.confirm(unsaved.pop(stream)[1].version)
    elif not control:
        del unsaved[stream]
        stream.roll_back()
for _ in range(3000):
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for each in streams:
        turn(each)
    time.sleep(0.01)
"""


def case(host):
    import sqlite3, sys  # noqa: E401

    trigger = os.environ.get("TRIGGER", "rollback")
    start = lambda name, store: host.start(  # noqa: E731
        name,
        sys.executable,
        "-u",
        "-c",
        APP,
        rig.LISTEN,
        host.store,
        store,
        trigger,
        str(kit.CONTROL),
    )
    books = lambda: [  # noqa: E731
        each
        for each, in sqlite3.connect(host.store + ".db", timeout=20).execute(
            "SELECT what FROM books ORDER BY rowid"
        )
    ]
    host.start_daemon()
    start("app", "1")
    host.listening()
    old = kit.dial()
    if trigger == "start":
        start("other", "2")
        rig.until(
            lambda: rig.sh("ip netns exec gw ss -Hltn sport = 7000").count("\n") == 2,
            "two listeners",
        )
    old.sendall(b"heartbeat\npayment\n")
    kit.said(host, "in the payment's transaction")
    if trigger == "start":
        host.kill("app")
    time.sleep(0.5)
    if rig.unacknowledged(old):
        raise rig.Unstaged("the payment was not acknowledged")
    old.close()
    new = kit.dial()
    new.sendall(b"reversal\n")
    if trigger == "start":
        time.sleep(1)
        start("app", "1")
    rig.until(lambda: len(books()) == 3, "all three messages")
    return books() == ["heartbeat", "payment", "reversal"], f"the books have: {', '.join(books())}"


kit.run(case)

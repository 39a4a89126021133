"""A bad message in an ended row, beside a sound terminal. RETRY=first repeats resume() before it serves."""
import os
import sqlite3
import sys
import time
sys.dont_write_bytecode = True
import kit

APP = open("tests/finds/clients/outage_doubts_an_ended_streams_payment.py").read().split('r"""')[1].split('"""')[0]
APP = APP.replace("            stream.consume(", '            stream.send(b"ok\\n")\n            stream.consume(')
if os.environ.get("RETRY") == "first":
    APP = APP.replace("owner.finish_recovery()", """
while any(each.error and not each.error.session_ended for each in streams):
    time.sleep(0.1), owner.process_events(), Stream.resume(owner, streams)
owner.finish_recovery()""")


def case(host):
    db = sqlite3.connect(host.store + ".db", timeout=30)
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE sessions (ticket BLOB UNIQUE, snapshot); CREATE TABLE postings (amount); CREATE TABLE review (input, why)")
    host.start_daemon(), host.start_python(APP), host.listening()
    bad = kit.dial()
    time.sleep(0.3)
    sound = kit.dial("198.18.0.9")
    time.sleep(0.3)
    bad.sendall(b"beat\n1OO\n")
    host.procs["app"].wait(5)
    kit.reset(bad)
    sound.sendall(b"5\n")
    neighbour = kit.dial()
    neighbour.sendall(b"6\n")
    deaths, start, answered = 0, time.monotonic(), {}
    while time.monotonic() < start + 45:
        if host.procs["app"].poll() is not None:
            deaths += 1
            host.start_python(APP)
        time.sleep(0.05)
        for amount, in db.execute("SELECT * FROM postings"):
            answered.setdefault(amount, round(time.monotonic() - start, 1))
    return len(answered) == 2, f"{deaths} deaths in 45 s; another address was served after {answered.get(5)} s, and the same one after {answered.get(6)} s"


kit.run(case)

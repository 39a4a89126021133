"""A bad release fails every posting for 35 s. Going back to a gateway on 0.3.0 then resets the sessions that wait.

The program is that of convicted_streams_are_tried_together.py, with five paying terminals.
CONTROL=1 goes back to 0.5.0. TO names another release.
"""
import os
import re
import sqlite3
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = re.search(r'APP = r"""(.*?)"""', open(os.path.join(os.path.dirname(__file__), "convicted_streams_are_tried_together.py")).read(), re.S)[1]
APP = APP.replace(", stream.undelivered", "")  # Earlier releases lack it.


def case(host):
    old = os.path.abspath(f"build/release-{'0.5.0' if kit.CONTROL else os.environ.get('TO', '0.3.0')}/build/bin")
    if not os.path.isdir(old):
        raise rig.Unstaged("run make releases")
    db = sqlite3.connect(host.store + ".db", timeout=30)
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE sessions (ticket BLOB UNIQUE, snapshot); CREATE TABLE postings (amount)")
    host.start_daemon(), host.start_python(APP, bin_dir=old), host.listening()
    socks = [kit.dial(f"198.18.0.{10 + i}") for i in range(5)]
    for sock in socks:
        sock.sendall(b"beat\n")
        assert kit.line(sock) == "ok beat"
    host.kill("app")
    for sock in socks:
        sock.sendall(b"5\n")
    deaths, end = 0, time.monotonic() + 35
    while time.monotonic() < end:
        host.start_python(APP.replace("INTO postings", "INTO postnigs"))
        while host.procs["app"].poll() is None and time.monotonic() < end:
            time.sleep(0.01)
        deaths += 1
    host.kill("app")
    if before := host.reasons():
        raise rig.Unstaged(f"sessions were reset before the rollback: {before}")
    host.start_python(APP, bin_dir=old)
    end = time.monotonic() + 15
    got = [kit.line(sock, max(end - time.monotonic(), 0.1)) for sock in socks]
    return set(got) == {"ok 5"}, f"after {deaths} deaths with no reset, the rollback: {rig.tally(got)}; {sorted(set(re.findall('ENDED.*', host.log('app'))))}"


kit.run(case)

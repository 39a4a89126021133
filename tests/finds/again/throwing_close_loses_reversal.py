"""KB3. A bad release's on_close throws. Ten terminals drop out with a payment open, and the
release is rolled back 3 s later.

A rollback saves the events that a bad release has failed (server.md, rule 4), so each payment's
reversal must reach the back end. With CONTROL=1 the release is sound.
"""
import time
from kit import CONTROL, PRELUDE, greet, lines, reset, rig, run, said, stop, wait

APP = (
    PRELUDE
    + r"""
class App(Handler):
    def on_message(self, peer, frame):
        peer.state = frame.body
        peer.send(b"ok\n")
    def on_close(self, peer, reason):
        if "bad" in flags: raise RuntimeError("a bad release")
        peer.append_record(peer.state)
    def on_records(self, records):
        for each in records: say("REVERSE", each.data)
        return len(records)
    def on_start(self, server): say("ROWS", len(server.rows(b"holdfast/undelivered/")))
sys.exit(serve(options(), App()))
"""
)


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks = greet([rig.connect() for _ in range(20)])
    for number, each in enumerate(socks):
        each.sendall(b"pay %d\n" % number)
    lines(socks, 10)
    stop(host)
    host.start_python(APP, "sound" if CONTROL else "bad")
    host.listening()
    greet(socks[10:])
    for each in socks[:10]:
        reset(each)
    time.sleep(3)
    stop(host)
    host.start_python(APP)
    host.listening()
    wait(lambda: len(set(said(host, "REVERSE"))) == 10, 10)
    count = len(set(said(host, "REVERSE")))
    return (
        count == 10,
        f"after the rollback, {count} of 10 reversals reached the back end, and {said(host, 'ROWS')[-1]} undelivered rows tell of the rest",
    )


run(case)

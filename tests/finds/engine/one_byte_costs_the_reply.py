#!/usr/bin/python3
"""Once undelivered rows take 8 MiB, one byte behind a close() lets a 7 s outage of the link destroy the reply. CONTROL=1 has no such rows."""
import json
import os
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
HOW = os.environ.get("HOW", "cut")
APP = """
import sys
from holdfast import *
class Teller(Handler):
    def on_message(self, c, frame):
        for n in range(9 if frame.body == b"fill" else 0):
            c.server.put(b"holdfast/undelivered/1/%d" % n, bytes(1 << 20))
        c.send(b"x" * 400000 if frame.body == b"long" else b"approved\\n"); c.close()
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Teller()).run()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    rows = lambda: json.loads(host.cli('status', '--json'))['services'][0]['health']['undelivered']  # noqa: E731
    if not kit.CONTROL:
        s = rig.connect()
        s.sendall(b'fill\n')
        kit.line_from(s, 10)
        s.close()
        rig.until(lambda: rows() == 9, 'rows')
    before, ts = (rows(), [rig.connect() for _ in range(5)])
    if HOW == 'cut':
        rig.lose('ip saddr 198.18.0.1')
    for t in ts:
        t.sendall((b'pay\n' if HOW == 'cut' else b'long\n') + b'\n' * int(os.environ.get('EXTRA', 1)))
    time.sleep(7)
    rig.lose()
    got, fates = rig.listen_to(ts, 15)
    whole = sum((len(g) == (9 if HOW == 'cut' else 400000) for g in got))
    return (whole == 5, f'{HOW}: {whole} of 5 whole replies; {rig.tally(fates)}; read {[len(g) for g in got]}; new rows {rows() - before}; resets {host.reasons()}')


kit.run(case)

#!/usr/bin/python3
"""Input behind a handler's close() is acknowledged and kept nowhere after a table loss, once undelivered rows take 8 MiB. CONTROL=1 has no such rows, and HOW=plain no table loss."""
import json
import os
import socket
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
HOW = os.environ.get("HOW", "drop")
APP = """
import sys
from holdfast import *
class Teller(Handler):
    def on_message(self, c, frame):
        for n in range(9 if frame.body == b"fill" else 0):
            c.server.put(b"holdfast/undelivered/1/%d" % n, bytes(1 << 20))
        print("handled", frame.body.decode(), flush=True)
        c.send(b"x" * 1000000 if frame.body == b"long" else b"bye\\n"); c.close()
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
    for t in ts:
        if HOW == 'fin':
            t.send(b'bye\npay 100\n', socket.MSG_MORE)
            t.shutdown(socket.SHUT_WR)
        elif HOW == 'late':
            t.sendall(b'bye\n')
            kit.line_from(t, 3)
            t.send(b'pay 100\n', socket.MSG_MORE)
            t.shutdown(socket.SHUT_WR)
        else:
            t.sendall(b'long\npay 100\n')
    time.sleep(1)
    if HOW == 'drop':
        host.drop_state()
    if HOW == 'kill':
        host.kill('app')
        host.start_python(APP)
    if HOW == 'resize':
        host.configure('max_sessions = 16384\ninput_copy_mib = 16')
        host.cli('reload')
    time.sleep(2)
    got, fates = rig.listen_to(ts, 6)
    time.sleep(1)
    left = [rig.unacknowledged(t) for t in ts]
    for t in ts:
        t.close()
    time.sleep(3)
    kept = rows() - before
    return (left.count(0) <= kept, f'{HOW}: unacknowledged {left}; rows kept {kept}; {rig.tally(fates)}; read {[len(g) for g in got]}; resets {host.reasons()}')


kit.run(case)

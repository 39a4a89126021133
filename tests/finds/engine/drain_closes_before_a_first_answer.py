#!/usr/bin/python3
"""A drain closes a terminal just before its first answer, if an earlier message needed none. CONTROL=1 has no earlier message."""
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
APP = """
import sys
from holdfast import *
class T(Handler):
    def on_message(self, c, frame):
        if frame.body == b"pay": c.server.put(b"%d" % c.id, b"", due=3)
        else: c.state = frame.body
    def on_due(self, s, row):
        if c := s.find(int(row.key)): c.send(b"approved\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), T()).run()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    ts = [rig.connect() for _ in range(5)]
    for t in () if kit.CONTROL else ts:
        t.sendall(b'hello\n')
    time.sleep(31)
    for t in ts:
        t.sendall(b'pay\n')
    time.sleep(0.5)
    host.start('drain', 'holdfast', 'drain', '--rate', '200')
    got = [kit.line_from(t, 10) for t in ts]
    return (set(got) == {'approved'}, f'the terminals got {got}')


kit.run(case)

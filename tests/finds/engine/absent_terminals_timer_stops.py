#!/usr/bin/python3
"""A terminal has no route after a crash. HOW=again: its timer runs once only. HOW=drop: never, after a table loss. HOW=mark: its payment lacks overtaken. CONTROL=1 has no crash."""
import os
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
HOW = os.environ.get("HOW", "again")
APP = """
import sys, time
from holdfast import *
class T(Handler):
    def on_message(self, c, frame):
        print("ev", time.monotonic(), frame.body.decode(), "overtaken" * c.overtaken, flush=True)
        if frame.body == b"start": c.set_timer(3)
        c.send(b"ok\\n")
    def on_timer(self, c):
        print("ev", time.monotonic(), "timer", "may_overtake" * c.may_overtake, flush=True); c.set_timer(2)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), T()).run()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    t = rig.connect()
    t.sendall(b'start\n')
    kit.line_from(t, 5)
    time.sleep(0.3)
    rig.lose('ip daddr 198.18.0.1', 'output')
    kit.CONTROL or host.kill('app')
    rig.sh('ip -n gw route add unreachable 198.18.0.2/32')
    if HOW == 'mark':
        t.sendall(b'pay\n')
    if HOW == 'drop':
        host.drop_state()
    t0 = time.monotonic()
    kit.CONTROL or host.start_python(APP)
    time.sleep(20 if HOW == 'mark' else 40)
    if HOW == 'mark':
        rig.lose()
        rig.sh('ip -n gw route del unreachable 198.18.0.2/32')
        kit.line_from(t, 15)
    ev = [(round(float(e[0]) - t0, 1), *e[1:]) for e in kit.lines(host, 'ev')][1:]
    words = [w for e in ev for w in e]
    return ('overtaken' in words or 'may_overtake' not in words if HOW == 'mark' else len(ev) > 3, f'{HOW}: {ev}')


kit.run(case)

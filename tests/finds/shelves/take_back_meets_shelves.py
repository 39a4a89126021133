"""TC5. A host goes from 0.6.0 to a bad release, which serves until its idle sessions are on shelves.

It then crashes at each start, and is taken back as `gateway-switch` does it: it is stopped, and 0.6.0
is started. That must resume every session. With KIND=pair it does not crash, and is stopped together
with its standby. With CONTROL=1 it is stopped alone.
"""
import os
import signal
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import CONTROL, PRELUDE, flag, greet, lines, rig, run, stop

APP = (
    PRELUDE
    + r"""
class App(Handler):
    def on_start(self, server): "bad" in flags and flag("ill") and os.abort()
    def on_message(self, peer, frame):
        "bad" in flags and flag("ill") and os.abort()
        peer.send(b"ok\n")
sys.exit(serve(options(if_taken=IfTaken.STAND_BY), App(), 2))
"""
)
KIND = "" if CONTROL else os.environ.get("KIND", "crashes")


def case(host):
    old = f"{host.bin}/../release-0.6.0/build/bin"
    host.start_daemon()
    host.start_python(APP, bin_dir=old)
    host.listening()
    time.sleep(1)
    socks = greet([rig.connect() for _ in range(2000)])
    stop(host)
    units = []
    for _ in range(1 + (KIND == "pair")):
        host.start_python(APP, "bad")
        units.append(host.procs["app"])
        greet(socks[:20])
    for _ in range(30):
        greet(socks[:20])
        time.sleep(0.25)
    if KIND == "crashes":
        flag(host, "ill")
        for each in socks[:20]:
            each.sendall(b"hello\n")
        time.sleep(3)
    for each in reversed(units):
        each.send_signal(signal.SIGTERM)
    [each.wait(30) for each in units]
    host.start_python(APP, bin_dir=old)
    for each in socks[20:]:
        each.sendall(b"hello\n")
    got = lines(socks[20:], 8)
    return set(got) == {"ok"}, f"0.6.0 answered {got.count('ok')} of {len(got)}, and refused {host.log('app').count('format version 4')} times"


run(case)

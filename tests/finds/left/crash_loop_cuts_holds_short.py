"""FL1. An admitted gateway crashes in each recovery, for 12 s, and the hold time is 8 s.

A connection from the outage must last as the stored sessions do. With HOW=daemon the hold is 40 s,
the last crash comes at 36 s, and the daemon is then restarted: a stored session must last for the
30 s until a sound gateway is back. CONTROL=1 has a hold of 60 s, or no restart of the daemon.
"""
import os
import time

from case import CONTROL, is_readable, run
from harness import Stage
from operating import SMALL

RESTARTS = os.environ.get("HOW") == "daemon"


def case(rig):
    stage = Stage(rig, top=SMALL, hold_seconds=40 if RESTARTS else 60 if CONTROL else 8)
    reached, stored = stage.open(), stage.open()
    for each in reached, stored:
        each.exchange()
    stage.crash()
    rig.wait_status(held=2)
    began, unstored = time.monotonic(), rig.connect()
    while time.monotonic() - began < (36 if RESTARTS else 12):
        app = rig.start_puppet(listen=None)
        reached.resume(app)
        app.kill()
        time.sleep(1)
    assert not is_readable(stored.peer), "the stored session was reset in the loop"
    if RESTARTS and not CONTROL:
        stage.daemon.kill()
        rig.start_daemon()
    lost = is_readable(stored.peer, 30) if RESTARTS else is_readable(unstored, 2)
    return not lost, f"{'the stored session' if RESTARTS else 'the connection'} was {'reset' if lost else 'held'}"


run(case)

"""A session's close comes, and lists what its peer never got. P-daemon-2: a surviving
application does not notice a lost table.

Terminals pay and close at once, so the approval and FIN of the switch draw a RST one round trip
later. The table is dropped three times, and the switch runs all the time. It counts the sessions
that the daemon no longer has, and that had no closed step by the end. app=handlers counts those
with no on_close. CONTROL=1 keeps the table.
"""
import os
import load


def plan(w):
    for _ in range(3):
        w.episode((0, "wait" if os.environ.get("CONTROL") == "1" else "drop", 1))


load.main(
    plan,
    only=["gone with no close event"],
    seed=402,
    vary=0,
    app="steps",
    workers=2,
    nat=0,
    groups="linux",
    terminals=2500,
    mix="only,hasty:1",
    delay_us=30000,
    calm=3.0,
    drain=5,
    show=1,
)

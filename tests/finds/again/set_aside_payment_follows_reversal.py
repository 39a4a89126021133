"""KB4. The database is down for 40 s, and the program rolls each step back meanwhile, as the
manual advises.

Twenty terminals, each with its own address, pay, give up after 35 to 41 s, dial again and send a
reversal. A new connection never overtakes a request from the same address (server.md, rule 3),
so no reversal may be booked before its payment. With CONTROL=1 the outage and the terminals'
patience are 25 s shorter. With HOW=crash there is no outage: a bad release crashes on payments,
and is rolled back.
"""
import os
import threading
import time
from kit import CONTROL, PRELUDE, Unit, addresses, dial, flag, greet, rig, run, said

APP = (
    PRELUDE
    + r"""
steps = Steps(options())
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
for step in steps:
    if step.kind != StepKind.MESSAGE: step.commit()
    elif flag("down"): step.roll_back()
    elif "bad" in flags and step.body.startswith(b"pay"): os.abort()
    else:
        body = step.body
        if step.reply(b"ok\n"): say("BOOKED", body)
"""
)
CRASH = os.environ.get("HOW") == "crash" and not CONTROL


def case(host):
    host.start_daemon()
    unit = Unit(host, lambda: host.start_python(APP, *["bad"] * CRASH))
    host.listening()
    sources = addresses(5 if CRASH else 20)
    socks = greet([dial(each) for each in sources])
    if not CRASH:
        flag(host, "down")
    for number, each in enumerate(socks):
        each.sendall(b"pay %d\n" % number)
    if not CRASH:
        threading.Timer(15 if CONTROL else 40, flag, (host, "down", False)).start()
    time.sleep(10 if CONTROL or CRASH else 35)
    for number, source in enumerate(sources):
        socks[number].close()
        socks[number] = dial(source)
        socks[number].sendall(b"reverse %d\n" % number)
        time.sleep(0.31)
    if CRASH:
        time.sleep(3)
        unit.stop()
        host.start_python(APP)
    booked = rig.until(
        lambda: len(set(said(host, "BOOKED"))) == 2 * len(socks) + 1 and said(host, "BOOKED"),
        "every booking",
        75,
    )
    wrong = sum(
        booked.index(f"reverse {number}") < booked.index(f"pay {number}")
        for number in range(len(socks))
    )
    return not wrong, f"{wrong} of {len(socks)} payments were booked after their own reversals"


run(case)

"""After two crashes, steps that are being rolled back run alone at every try, and all other terminals wait for them.

A database is away, so five terminals' steps each block for 2 s and are rolled back, again and again. Another thread crashes the
process twice, 13 s apart. A sixth terminal's requests need no database, and are timed from 12 s after the second crash.
With CONTROL=1 there is one crash.
"""
import os
import time
import kit
import rig


def case(host):
    program, away, crash = kit.build(host, "retries.cpp"), f"{host.tmp}/away", f"{host.tmp}/crash"

    def start():
        host.start("app", program, rig.LISTEN, host.store, AWAY=away, CRASH=crash)
        host.listening()

    host.start_daemon()
    start()
    *payers, other = socks = [rig.connect() for _ in range(6)]
    if rig.send_to(socks, b"hello\n", 0.5)[0] != [b"ok\n"] * 6:
        raise rig.Unstaged("no answer before the fault")
    os.mkdir(away)
    rig.send_to(payers, b"pay\n", 1)
    for pause in (12,) if kit.CONTROL else (13, 12):
        open(crash, "w").close()
        host.procs["app"].wait(5)
        start()
        time.sleep(pause)
    took, end = [], time.monotonic() + 16
    while (began := time.monotonic()) < end:
        other.sendall(b"hello\n")
        kit.line_from(other, 12)
        took.append(time.monotonic() - began)
        time.sleep(0.5)
    return max(took) < 1, f"{len(took)} requests that need no database took from {min(took):.2f} to {max(took):.2f} s"


kit.run(case)

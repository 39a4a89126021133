"""gateway-switch is interrupted in its watch, as when ssh drops, and is run again. The release
then fails its watch.

The old release must be brought back. CONTROL=1 leaves the interrupted run out.
"""
import threading
from rig import CONTROL, NEW, Broken, Units, Untried, run


def case(lab):
    lab.daemon()
    units = Units(lab)
    good, bad = (
        lab.write(name, f'#!/bin/sh\nexec {NEW.bin}/holdfast-gateway "$@" {more}\n')
        for name, more in (("good", ""), ("bad", "--max-memory 1MiB"))
    )
    if units.switch("--watch", 0, good)[0] != 0:
        raise Untried("the first start failed")
    terminals = lab.terminals(30)
    if not CONTROL and units.switch(bad, timeout=7)[0] is not None:
        raise Untried("the switch was not interrupted")

    def upload():
        for each in terminals:
            try:
                each.sock.sendall(
                    (10**6).to_bytes(4, "big")
                    + bytes(4)
                    + (16).to_bytes(8, "big")
                    + bytes(900_000)
                )
            except OSError:
                pass

    threading.Timer(6, upload).start()
    status, said = units.switch("--watch", 15, bad)
    figure = f"the switch exited with {status}, said {said!r}, and left {units.programs()} running"
    if status != 1:
        raise Untried(figure)
    if units.programs() != ["good"]:
        raise Broken(figure)
    return figure


run(case)

"""A switch that fails must leave some gateway serving. The host runs the reference gateway of
0.4.0, which is a C++ program. As the changelog says, the operator installs the new library and
switches to the program that was built again. During the watch, five strangers send junk and are
reset, which `holdfast verify` counts against the release. The 50 real terminals must keep being
served, by either release.

CONTROL=1 leaves the old program its old library.
"""
import os
import threading
import time
from rig import CONTROL, NEW, Broken, Load, Release, Units, Untried, run, until


def case(lab):
    lab.daemon()
    units, earlier = Units(lab), Release("0.4.0").require()
    os.symlink(earlier.lib, installed := f"{lab.tmp}/lib")
    old = lab.write(
        "old", f'#!/bin/sh\nLD_LIBRARY_PATH={installed} exec {earlier.bin}/holdfast-gateway "$@"\n'
    )
    new = lab.write("new", f'#!/bin/sh\nexec {NEW.bin}/holdfast-gateway "$@"\n')
    if (done := units.switch("--watch", 0, old))[0] != 0:
        raise Untried(done[1])
    load = Load(lab, 50, gap=0.2, seconds=110)
    if not CONTROL:
        lab.sh(f"ln -sfn {NEW.lib} {installed}")

    def strangers():
        until(lambda: units.programs() == ["new"] and len(units.running()) == 2, 40)
        for each in (junk := [lab.dial() for _ in range(5)]):  # noqa: F841
            each.sendall(b"GET / HTTP/1.0\r\n\r\n")
        time.sleep(5)

    threading.Thread(target=strangers, daemon=True).start()
    status, said = units.switch("--watch", 15, new)
    time.sleep(22)
    before = load.done.value
    time.sleep(3)
    figure = (
        f"25 s after gateway-switch exited with {status}, {lab.status()['held']} of 50 terminals are held, and they had {load.done.value - before} replies "
        f"in the last 3 s; running: {units.programs()}; its last line was {said.split(' | ')[-1]!r}"
    )
    if load.done.value == before:
        print(
            "The old release's last words:",
            lab.log("blue-1").splitlines()[-1].split(": ")[-1].split(" (")[0],
        )
        raise Broken(figure)
    return figure


run(case)

"""An unprivileged local user must not be able to stop root's upgrades and rollbacks. The user
`nobody` runs `flock /etc/gateway sleep 60` on the folder that gateway-switch has made, which is
a temporary one here. Root then runs `gateway-switch --back`, which usually takes 4 s.

CONTROL=1 has that user only sleep.
"""
import time
from rig import CONTROL, NEW, Broken, Units, Untried, run


def case(lab):
    lab.daemon()
    units = Units(lab)
    for name in "old", "new":
        if (
            done := units.switch(
                "--watch", 0, lab.write(name, f'#!/bin/sh\nexec {NEW.bin}/holdfast-gateway "$@"\n')
            )
        )[0] != 0:
            raise Untried(done[1])
    lab.start(
        "user",
        *([] if CONTROL else ["flock", units.links]),
        "sleep",
        "60",
        user=65534,
        group=65534,
        extra_groups=[],
        cwd="/",
    )
    time.sleep(1)
    began = time.monotonic()
    status, said = units.switch("--back", timeout=40)
    figure = (
        f"`gateway-switch --back` {'had not ended' if status is None else f'exited with {status}'} after {time.monotonic() - began:.0f} s, "
        f"said {said!r}, and left {units.programs()} running"
    )
    if status != 0 or units.programs() != ["old"]:
        raise Broken(figure)
    return figure


run(case)

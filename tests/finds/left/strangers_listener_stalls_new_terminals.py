"""K15. In an outage, another local user listens on the service's port, and a terminal dials.

The filter completes handshakes in an outage. With CONTROL=1 nobody listens.
"""
from case import CONTROL, fate, run, served
import pytest
from operating import as_user, copy_programs


def case(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    served(rig)
    gateway.kill()
    rig.wait_status(held=1)
    if not CONTROL:
        copy_programs(rig, pytest.MonkeyPatch())
        rig.start_puppet(plain=True, **as_user("nobody"))
    dial = fate(lambda: rig.connect(timeout=10))
    return dial == "served", f"the terminal's dial was {dial}"


run(case)

"""After `holdfast detach`, "a running gateway carries on unprotected". The operator drains the
host, since `detach` refuses while there are sessions, and then detaches. That deletes the
drain's file and stops the daemon, so `drain --cancel` fails. The gateway must serve again.

CONTROL=1 cancels the drain before the detach.
"""
import time
from rig import CONTROL, Broken, Untried, run, until


def case(lab):
    lab.daemon()
    lab.gateway()
    lab.terminals(1)[0].sock.close()
    for command in [("drain", "--rate", 200), *[("drain", "--cancel")] * CONTROL, ("detach",)]:
        if (done := lab.cli(*command)).returncode:
            raise Untried(done.stderr)
        time.sleep(1)
    cancelled = lab.cli("drain", "--cancel").returncode

    def is_served():
        try:
            return lab.terminals(1)
        except OSError:
            time.sleep(0.5)

    if not until(is_served, 15):
        raise Broken(
            f"the gateway refused every connection for 15 s after the detach, and `holdfast drain --cancel` exited with {cancelled}"
        )
    return "the gateway serves after the detach"


run(case)

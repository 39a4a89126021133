"""BZ4. A gateway with 50 idle terminals is frozen, and the daemon is then restarted, as by its
upgrade. `holdfast verify`, run as the manual's rollout gives it, must fail, since a worker is
frozen now. CONTROL=1 leaves the daemon running.
"""
import os
import signal
import time
from rig import CONTROL, Broken, run


def case(lab):
    lab.daemon()
    lab.gateway("--workers", 2)
    terminals = lab.terminals(50)
    os.killpg(lab.procs["gateway"].pid, signal.SIGSTOP)
    time.sleep(2)
    began = int(time.time())
    if not CONTROL:
        lab.stop("daemon")
        lab.daemon()
    verify = lab.cli("verify", "--since", f"@{began}", "--watch", 30)
    figures = (
        f"with {len(terminals)} terminals on a frozen gateway, verify exits with "
        f"{verify.returncode} and says {verify.stdout.splitlines()[-1]!r}"
    )
    if verify.returncode == 0:
        raise Broken(figures)
    return figures


run(case)

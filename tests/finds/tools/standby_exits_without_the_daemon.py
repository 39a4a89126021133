"""If the daemon is not running, "the server waits for it if the store has been used before". A
standby starts while the daemon restarts. It must stand by once the daemon is back, and take over
when the gateway is killed.

CONTROL=1 starts it after the daemon's return. RELEASE=0.4.0 runs that release.
"""
import os
import time
from rig import CONTROL, Broken, Release, run, until


def case(lab):
    release = Release(os.environ.get("RELEASE"))
    lab.daemon(release=release)
    lab.gateway(release=release)
    terminals = lab.terminals(10)
    lab.stop("daemon")
    if CONTROL:
        lab.daemon(release=release)
    lab.gateway("--standby", release=release, name="standby", wait=False)
    time.sleep(2)
    if not CONTROL:
        lab.daemon(release=release)
    standby = lab.procs["standby"]
    until(lambda: standby.poll() is not None or "standing by" in lab.log("standby"), 20)
    if standby.poll() is not None:
        raise Broken(
            f"the standby exited with {standby.returncode}: {lab.log('standby').strip()[-50:]}"
        )
    lab.kill()
    for each in terminals:
        each.ask()
    try:
        for each in terminals:
            each.hear(20)
    except OSError as error:
        raise Broken(f"the standby did not take over: {error}")
    return "the standby waited, and took over all 10 sessions"


run(case)

"""KB29. The gateway is restarted with a mistyped directory, or with its disk not mounted, while
the daemon holds twenty sessions of its store.

A store is current, or it is refused (server.md, rule 5). The operator corrects a start that
fails, and leaves one that serves. The twenty must not be lost. The hold time is 15 s. With
CONTROL=1 the directory is right. With HOW=standby the mistake is a standby's, beside the running
gateway. It must not take new terminals into a store of its own.
"""
import os
import time
from kit import CONTROL, rig, run, stop, wait


def case(host):
    host.configure(service="hold_seconds = 15")
    host.start_daemon()
    host.start_gateway()
    host.listening()
    terminals, real = rig.warm(20), host.store
    typed = real if CONTROL else real + "e"
    if os.environ.get("HOW") == "standby":
        host.start(
            "standby",
            "holdfast-gateway",
            "--listen",
            rig.LISTEN,
            "--dir",
            typed,
            "--workers",
            "1",
            "--standby",
        )
        time.sleep(3)
        terminals = rig.warm(40)
        host.kill("standby")
        fates = rig.exchange(terminals, 25)
        return (
            set(fates) == {"exact"},
            f"terminals that dialled beside the standby, once it is removed: {rig.tally(fates)}; resets: {host.reasons()}",
        )
    stop(host)
    host.store = typed
    host.start_gateway()
    if refused := wait(lambda: host.procs["app"].poll(), 5):
        host.store = real
        host.start_gateway()
    fates = rig.exchange(terminals, 30)
    return (
        set(fates) == {"exact"},
        f"the start {'failed' if refused else 'served'}; the old terminals: {rig.tally(fates)}; resets: {host.reasons()}",
    )


run(case)

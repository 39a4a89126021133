"""A drain refuses new connections. Two seconds into one, the operator changes `max_sessions` and
reloads, while terminals dial. None may be accepted.

CONTROL=1 reloads the same file. HOW=upgrade or HOW=back changes between this daemon and the one in
the checkout that OLD names.
"""
import os
import threading
import time
from rig import CONTROL, NEW, Broken, Release, Untried, run

HOW = os.environ.get("HOW")
OLD = Release()
OLD.bin, OLD.env = f"{os.environ.get('OLD')}/build/bin", {"LD_LIBRARY_PATH": f"{os.environ.get('OLD')}/build/lib"}


def case(lab):
    lab.daemon(release=OLD if HOW == "upgrade" else NEW)
    lab.gateway()
    terminals = lab.terminals(100)
    time.sleep(1.5)
    lab.start("drain", f"{NEW.bin}/holdfast", "drain", "--rate", "5")
    time.sleep(2)
    if not lab.status()["drain"]:
        raise Untried(lab.log("drain"))

    def change():
        if HOW:
            lab.stop("daemon")
            lab.daemon(release=NEW if HOW == "upgrade" else OLD)
        else:
            lab.configure(top=f'metrics = "off"\nmax_sessions = {20000 if CONTROL else 30000}\n')
            lab.cli("reload")
        time.sleep(2)

    changing = threading.Thread(target=change)
    changing.start()
    accepted, refused, times = [], 0, []
    while changing.is_alive():
        try:
            accepted.append(lab.dial(timeout=0.02))
            times.append(time.monotonic())
        except OSError:
            refused += 1
        time.sleep(0.002)
    time.sleep(3)
    status = lab.status()
    figure = f"{len(accepted)} dials were accepted and {refused} were not; {status['held']} are held, and {status['live']} of {len(terminals)} are live"
    if accepted:
        raise Broken(f"{figure}; that lasted {times[-1] - times[0]:.2f} s")
    return figure


run(case)

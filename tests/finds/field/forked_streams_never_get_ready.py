"""BZ7. A program on Streams gives each of two stores a process, as the README advises, and runs
under the shipped unit. `systemctl start` must return. CONTROL=1 serves in the main process.
"""
import os
from vm import CONTROL, STORE, Broken, dial, gateway, listening, log, run, sh, show, write

PROGRAM = """
import multiprocessing, sys
sys.path.insert(0, "%s/examples/resp-counter")
from counter import Counter

def work(number):
    Counter("0.0.0.0:7000", f"%s/counters-{number}").run()

if %s:
    work(0)
for number in range(2):
    multiprocessing.Process(target=work, args=[number]).start()
"""


def case():
    program = write("/opt/counters.py", PROGRAM % (os.getcwd(), STORE, CONTROL))
    start = f"ExecStart=/usr/bin/python3 -B {program}"
    gateway("ExecStart=", start, "ProtectHome=read-only", start=False)
    started = sh("timeout 15 systemctl start gateway || echo no") != "no"
    listening()
    peer = dial()
    peer.sendall(b"*1\r\n$4\r\nPING\r\n")
    figures = (
        f"`systemctl start` {'returned' if started else 'hung'}, the unit is "
        f"{show('gateway', 'ActiveState')}, a client got {peer.recv(99)}, and systemd refused "
        f"{log().count('reception only permitted')} notices"
    )
    if not started:
        raise Broken(figures)
    return figures


run(case)

"""`holdfast verify` must fail once three workers of one store have died, and "an exception that
stops the program counts as a kill". This is the manual's Python program on steps, with a mistake
that raises at the 100th request of each life. It is restarted as systemd would do.

CONTROL=1 has it kill itself at the same place.
"""
import sys
import threading
import time
from rig import CONTROL, Broken, Untried, run

PROGRAM = """
import os, sys
from holdfast import Framing, ServerOptions, StepKind, Steps
requests = 0
for step in Steps(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], framing=Framing.delimiter(b"\\n"))):
    if step.kind == StepKind.MESSAGE:
        if (requests := requests + 1) == 100:
            print("ending", flush=True)
            %s
        step.reply(step.data)
    else:
        step.commit()
"""


def case(lab):
    lab.daemon()
    program = lab.write(
        "program.py",
        PROGRAM % ("os.kill(os.getpid(), 9)" if CONTROL else "raise KeyError('a mistake')"),
    )
    lab.start(
        "gateway",
        "sh",
        "-c",
        f"for each in $(seq 100); do {sys.executable} {program} {lab.store}; sleep 0.1; done",
    )
    lab.listening()
    socks, began = [lab.dial() for _ in range(10)], time.time()

    def pay():
        for _ in range(300):
            for each in socks:
                each.sendall(b"pay\n")
                each.recv(9)
            time.sleep(0.2)

    threading.Thread(target=pay, daemon=True).start()
    done = lab.cli("verify", "--since", f"@{began}", "--watch", 30)
    ends = lab.log().count("ending\n")
    figure = (
        f"the program died {ends} times, and `holdfast status` counts {lab.status()['totals']['owner_deaths']} deaths; "
        f"`holdfast verify` exited with {done.returncode} and said {done.stdout.splitlines()[-1]!r}"
    )
    if ends < 3:
        raise Untried(figure)
    if done.returncode == 0:
        raise Broken(figure)
    return figure


run(case)

"""A table loss under a frozen gateway makes its own keep-alives reset live, idle terminals.

The program has keep-alives of 5 s, 1 s and three tries. It is stopped for 12 s, and the table is
lost just after that begins. With CONTROL=1 the table is kept, with CONTROL=2 the program is not
stopped, and with CONTROL=3 it is killed and is away for as long.
"""
import os
import signal
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import socket, sys
from holdfast import Framing, ServerOptions, StepKind, Steps
chosen = {socket.TCP_KEEPIDLE: 5, socket.TCP_KEEPINTVL: 1, socket.TCP_KEEPCNT: 3}
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                        framing=Framing.delimiter(b"\\n"),
                        socket_options=[(socket.IPPROTO_TCP, *each) for each in chosen.items()])
for step in Steps(options):
    if step.kind == StepKind.MESSAGE:
        step.send(step.connection, b"ok\\n")
    elif step.kind == StepKind.CLOSED:
        print("closed", step.reason.status.name)
    step.commit()
"""
COUNT = 10
CONTROL = os.environ.get("CONTROL")


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    terminals = [rig.connect() for _ in range(COUNT)]
    if rig.send_to(terminals, b"ask\n", 1)[0] != [b"ok\n"] * COUNT:
        raise rig.Unstaged("the first requests failed")
    if CONTROL == "3":
        host.kill("app")
    elif CONTROL != "2":
        host.signal("app", signal.SIGSTOP)
    if CONTROL != "1":
        host.drop_state()
    time.sleep(12)
    host.start_python(APP) if CONTROL == "3" else host.signal("app", signal.SIGCONT)
    got, ends = rig.send_to(terminals, b"ask\n", 8)
    fates = ["served" if data == b"ok\n" else end for data, end in zip(got, ends)]
    told = rig.tally([each[0] for each in kit.lines(host, "closed")])
    return set(fates) == {"served"}, f"{rig.tally(fates)}; the closed steps: {told or 'none'}"


kit.run(case)

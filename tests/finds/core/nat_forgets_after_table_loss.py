"""Idle Linux terminals are behind a stock Linux NAT, which keeps an idle flow for five days. The
table is lost once under a running server. Each terminal then makes one request with a short
reply, and stays idle for 310 s. The server then sends each a notice, which each must read. It
takes six minutes.

CONTROL=1 leaves out the table's loss. REPLY is the reply's length.
"""
import re
import time
from lab import CONTROL, move_behind_nat, run, setting
from rig import Unstaged, connect, listen_to, send_to, sh, tally

APP = """
import sys
from holdfast import Framing, ServerOptions, StepKind, Steps
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
for step in steps:
    if step.kind == StepKind.MESSAGE:
        for each in steps.connections() if step.data == b"notice\\n" else [step.connection]:
            step.send(each, step.data)
    step.commit()
"""


def case(host):
    move_behind_nat()
    host.configure(service="hold_seconds = 20")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks, line = [connect() for _ in range(20)], b"x" * (setting("REPLY", 20) - 1) + b"\n"
    for wait in (25, 0):
        if set(send_to(socks, line, 2)[0]) != {line}:
            raise Unstaged("a request went unanswered")
        time.sleep(wait)
        if wait and not CONTROL:
            host.drop_state()
            time.sleep(2)
    print(
        "the NAT's timers:",
        sorted(
            {
                *re.findall(
                    r"(\d+) ESTABLISHED",
                    sh("ip netns exec router cat /proc/net/nf_conntrack || true"),
                )
            }
        ),
    )
    time.sleep(setting("IDLE", 310.0))
    sender = connect()
    sender.sendall(b"notice\n")
    got, _ = listen_to(socks, 5)
    _, fates = send_to(socks, line, 3)
    read = got.count(b"notice\n")
    return (
        read == len(socks) and set(fates) == {"open"},
        f"{read} of {len(socks)} terminals read the notice; after their next request: {tally(fates)}; the daemon's reasons: {host.reasons()}",
    )


run(case)

"""TC7. The table is lost while a replacement still has idle sessions asleep, and a request pushes to one.

Its terminal is connected all along, so send() must take the push, which must arrive. FAULT=daemon
kills the daemon instead, and FAULT=resize moves the table. CONTROL=1 has no such fault.
"""
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import CONTROL, PRELUDE, line, lines, rig, run

APP = (
    PRELUDE
    + r"""
for step in Steps(options()):
    if step.kind != StepKind.MESSAGE: step.commit()
    elif step.body == b"id": step.reply(b"%d\n" % step.connection)
    else: step.reply(b"ok\n" if step.send(int(step.body), b"pushed\n") else b"gone\n")
"""
)


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks = [rig.connect() for _ in range(8000)]
    [each.sendall(b"id\n") for each in socks]
    ids = lines(socks, 30)
    time.sleep(3)
    host.kill("app")
    host.start_python(APP)
    socks[0].sendall(b"id\n")
    line(socks[0])
    if not CONTROL:
        resize = lambda: host.configure(top="max_sessions = 9000\ninput_copy_mib = 16") or host.cli("reload")  # noqa: E731
        dict(drop=host.drop_state, daemon=lambda: host.kill("daemon"), resize=resize)[os.environ.get("FAULT", "drop")]()
    for asker, target in zip(socks[:20], ids[-20:]):
        asker.sendall(target.encode() + b"\n")
    if "daemon" not in host.procs:
        time.sleep(1)
        host.start_daemon()
    answers, pushes = lines(socks[:20], 20), lines(socks[-20:], 5)
    [each.sendall(b"id\n") for each in socks[-20:]]
    alive = sum(map(str.__eq__, lines(socks[-20:], 20), ids[-20:]))
    return set(pushes) == {"pushed"}, f"send() said {rig.tally(answers)}, {pushes.count('pushed')} pushes came, and {alive} of those 20 sessions go on"


run(case)

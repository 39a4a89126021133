"""KB21. A gateway on steps copies its own directory, as for a backup. That opens and closes
`lease`, which drops a POSIX lock.

A standby must go on waiting, and with HOW=start a second start on the directory must be refused
(server.md). Twenty terminals count on meanwhile, and must get each number once, from the first
process. With CONTROL=1 a child process makes the copy.
"""
import os
import sys
import time
from kit import CONTROL, PRELUDE, greet, line, lines, rig, run

APP = (
    PRELUDE
    + r"""
import shutil, subprocess
for step in Steps(options(if_taken=IfTaken.STAND_BY if "standby" in flags else IfTaken.REFUSE)):
    if step.kind != StepKind.MESSAGE: step.commit()
    elif step.body == b"count":
        count = b"%d" % (int(step.state or b"0") + 1)
        step.reply(b"%s %s\n" % (count, flags[0].encode()), count)
    else:
        if step.body == b"copy": shutil.copytree(store, f"{store}.{flags[0]}")
        if step.body == b"child": subprocess.run(["cp", "-a", store, store + ".backup"])
        step.reply(b"ok\n")
"""
)


def case(host):
    host.start_daemon()
    host.start_python(APP, "first")
    host.listening()
    admin, *socks = greet([rig.connect() for _ in range(21)])
    second = lambda *flags: host.start(  # noqa: E731
        "second", sys.executable, "-u", "-c", APP, rig.LISTEN, host.store, "second", *flags
    )
    if standby := os.environ.get("HOW") != "start":
        second("standby")
        rig.until(lambda: "standing by" in host.log("second"), "the standby")
    admin.sendall(b"child\n" if CONTROL else b"copy\n")
    line(admin)
    standby or second()
    wrong, servers, deadline, count = [], set(), time.monotonic() + 8, 0
    while time.monotonic() < deadline and not wrong:
        count += 1
        for each in socks:
            each.sendall(b"count\n")
        got = [each.partition(" ") for each in lines(socks, 20)]
        wrong += [number for number, _, _ in got if number != str(count)]
        servers |= {name for _, _, name in got}
    print(host.log("app")[-500:], host.log("second")[-500:])
    return (
        servers == {"first"} and not wrong,
        f"replies came from {sorted(servers)}; {len(wrong)} of {20 * count} were wrong {wrong[:3]}; the first process's exit status is {host.procs['app'].poll()}",
    )


run(case)

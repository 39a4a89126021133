"""BB5. A clean stop erases all dead data, also if the program has changed its working directory
since it opened the store.

The program names its store "store", as the manual's do. With CONTROL=1 it stays where it is.
With WHAT=standby a standby changes its directory once it stands by, and must serve when the
active program is killed.
"""
import os
import signal
import sys
import time
import kit
import rig

APP = r"""
import os, signal, sys
from holdfast import *
os.makedirs(sys.argv[2] + "/spool", exist_ok=True), os.chdir(sys.argv[2])
with Steps(ServerOptions(listen=sys.argv[1], directory="store", if_taken=IfTaken.STAND_BY, framing=Framing.delimiter(b"\n"))) as steps:
    signal.signal(signal.SIGTERM, lambda *_: steps.stop())
    signal.signal(signal.SIGUSR1, lambda *_: os.chdir(sys.argv[3]))
    for step in steps:
        step.reply(b"approved\n") if step.kind == StepKind.MESSAGE else step.commit()
"""


def case(host):
    place = "." if kit.CONTROL else "spool"
    host.start_daemon(), host.start_python(APP, place), host.listening(), time.sleep(0.5)
    socks = [kit.dial() for _ in range(20)]
    if os.environ.get("WHAT") == "standby":
        rig.send_to(socks, b"pay\n", 1)
        host.start("next", sys.executable, "-u", "-c", APP, rig.LISTEN, host.store, place)
        kit.said(host, "standing by", "next"), time.sleep(0.5), host.signal(
            "next", signal.SIGUSR1
        ), time.sleep(1)
        host.kill("app")
        got = rig.send_to(socks, b"pay\n", 8)[0].count(b"approved\n")
        return (
            got == 20,
            f"{got} of 20 were answered; in spool: {os.listdir(host.store + '/spool')}; the standby said {host.log('next')[-400:]!r}",
        )
    host.signal("app", signal.SIGUSR1)
    rig.send_to(socks, b"pay 4111111111111111", 0.3)
    if set(rig.send_to(socks, b"\n", 0.5)[0]) != {b"approved\n"}:
        raise rig.Unstaged("the payments")
    host.signal("app", signal.SIGTERM)
    status = host.procs["app"].wait(15)
    left = rig.sh(f"cd {host.store}; grep -ral 4111111111111111 . || true").split()
    return (
        not left,
        f"exit status {status}, log {host.log('app')!r}, and the card number is in {left}",
    )


kit.run(case)

"""A step that crashes the process is never set aside if it is rolled back once in each life.

This gateway has one thread, and is restarted at once. Its database connects 1.5 s after each
start, and until then it rolls its steps back. One terminal sends a request that crashes the
process. Twenty others pay whenever they have their last answer. The run lasts 50 s, in which the
manual allows two crashes. With CONTROL=1 a step sleeps until the database is there, and is not
rolled back.
"""
import time
import kit
import rig

APP = """
import os, resource, sys, time
from holdfast import Framing, ServerOptions, StepKind, Steps
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")))
connected_at = time.monotonic() + 1.5
for step in steps:
    if step.kind != StepKind.MESSAGE:
        step.commit()
    elif sys.argv[3] == "roll back" and time.monotonic() < connected_at:
        step.roll_back()
    else:
        time.sleep(max(0, connected_at - time.monotonic()))
        if step.body == b"refund":
            os.abort()
        step.reply(b"ok\\n")
"""


def case(host):
    def start():
        host.start_python(APP, "sleep" if kit.CONTROL else "roll back")

    host.start_daemon()
    start()
    host.listening()
    deadly, *payers = [rig.connect() for _ in range(21)]
    time.sleep(2)
    deadly.sendall(b"refund\n")
    began, deaths, waits = time.monotonic(), 0, []
    asked = dict.fromkeys(payers)
    while (now := time.monotonic()) < began + 50:
        if host.procs["app"].poll() is not None:
            deaths += 1
            start()
        for sock, since in asked.items():
            if since is None:
                asked[sock] = now
                sock.sendall(b"pay\n")
            elif kit.readable(sock, 0) and kit.line_from(sock, 1) == "ok":
                asked[sock] = None
                waits.append(now - since)
        time.sleep(0.05)
    longest = max(waits + [now - since for since in asked.values() if since])
    return deaths <= 6, (
        f"{deaths} crashes in 50 s; times set aside: {host.log('app').count('keeps taking the process down')}; "
        f"the others had {len(waits)} answers, and waited up to {longest:.1f} s"
    )


kit.run(case)

"""A step that crashes the process is never set aside while other steps take over 6 s.

The manual says that a step may block, and that one which keeps crashing the process is set aside
for a minute while all others are served. This gateway gives each step a thread, and is restarted
at once. Twice a second some terminal asks for a report, which takes 8 s. One terminal sends a
request that crashes the process. Another pays whenever it has its last answer. The run lasts 100
s, in which the manual allows four crashes: two among others, one alone, and one after the
pause. With CONTROL=1 a report takes 0.3 s.
"""
import time
import kit
import rig

APP = """
import os, resource, sys, threading, time
from holdfast import Framing, ServerOptions, StepKind, Steps
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def handle(step):
    if step.kind != StepKind.MESSAGE:
        return step.commit()
    if step.body == b"refund":
        os.abort()
    if step.body == b"report":
        time.sleep(float(sys.argv[3]))
    step.reply(b"ok\\n")
for step in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"))):
    threading.Thread(target=handle, args=[step]).start()
"""
SLOW = "0.3" if kit.CONTROL else "8"


def case(host):
    host.start_daemon()
    host.start_python(APP, SLOW)
    host.listening()
    deadly, payer, *others = [rig.connect() for _ in range(210)]
    began = asked = time.monotonic()
    deaths, waits, reports = [], [], 0
    payer.sendall(b"pay\n")
    while (now := time.monotonic()) < began + 100:
        if now > began + reports / 2:
            others[reports].sendall(b"report\n")
            if (reports := reports + 1) == 2:
                deadly.sendall(b"refund\n")
        if host.procs["app"].poll() is not None:
            deaths.append(round(now - began))
            host.start_python(APP, SLOW)
        if kit.readable(payer, 0.02) and kit.line_from(payer, 1) == "ok":
            waits.append(time.monotonic() - asked)
            time.sleep(0.1)
            asked = time.monotonic()
            payer.sendall(b"pay\n")
    waits.append(now - asked)
    stalled, aside = sum(each for each in waits if each > 3), host.log("app").count(
        "keeps taking the process down"
    )
    return len(deaths) <= 4 and stalled < 50, (
        f"crashes at {deaths} s; times set aside: {aside}; the other terminal had {len(waits) - 1} "
        f"answers, and spent {stalled:.0f} of 100 s in waits over 3 s, the longest {max(waits):.0f} s"
    )


kit.run(case)

"""BB2. A committed timer or record is not lost in silence if a release on steps is tried and
taken back.

A handler holds each payment, and releases it from `on_timer` after 4 s. The next release is on
steps, and commits the steps that it does not know, as the manual says. It is taken back after 5
s. Every payment must be released, or else that release refused. With CONTROL=1 the next release
is a handler too. With WHAT=records it stays, and the handler's back end was away.
"""
import os
import signal
import sys
import time
import kit
import rig

RECORDS = os.environ.get("WHAT") == "records"
APP = r"""
import os, signal, sys
from holdfast import *
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], if_taken=IfTaken.STAND_BY, framing=Framing.delimiter(b"\n"))
class Holds(Handler):
    def on_message(self, peer, frame):
        peer.set_timer(4), peer.append_record(frame.body), peer.send(b"held\n")
    def on_timer(self, peer):
        peer.send(b"released\n")
    def on_records(self, records):
        if not os.path.exists(sys.argv[2] + ".back-end"):
            return 0
        print("booked\n" * len(records))
        return len(records)
if sys.argv[3] == "steps":
    with Steps(options) as steps:
        signal.signal(signal.SIGTERM, lambda *_: steps.stop())
        for step in steps:
            print("step", step.kind.name)
            step.commit()
else:
    server = Server(options, Holds())
    signal.signal(signal.SIGTERM, lambda *_: server.stop())
    server.run()
"""


def case(host):
    def replace(old, new, style):
        host.start(new, sys.executable, "-u", "-c", APP, rig.LISTEN, host.store, style)
        rig.until(
            lambda: "standing by" in host.log(new) or host.procs[new].poll() is not None,
            "a standby",
        )
        if host.procs[new].poll() is None:
            host.signal(old, signal.SIGTERM), host.procs[old].wait(15)
        return host.procs[new].poll() is None

    host.start_daemon()
    if not RECORDS:
        open(host.store + ".back-end", "w").close()
    host.start_python(APP, "handler")
    host.listening()
    socks = [kit.dial() for _ in range(20)]
    for sock in socks:
        sock.sendall(b"pay\n")
    if {kit.line(sock) for sock in socks} != {"held"}:
        raise rig.Unstaged("the payments")
    if not replace("app", "next", "handler" if kit.CONTROL else "steps"):
        return True, "the release was refused: " + host.log("next")[-200:]
    open(host.store + ".back-end", "w").close()
    time.sleep(5)
    log = host.log("next")
    if RECORDS:
        return (
            log.count("booked") == 20 or "records" in log,
            f"{log.count('booked')} of 20 records were booked, and the log has {sorted(set(log.splitlines()))}",
        )
    replace("next", "back", "handler")
    got, fates = rig.listen_to(socks, 6)
    released = got.count(b"released\n")
    return (
        released == 20,
        f"{released} of 20 timers ran ({rig.tally(fates)}); the release had {log.count('step BEGUN')} begun steps that it never began",
    )


kit.run(case)

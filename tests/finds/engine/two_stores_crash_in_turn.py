"""In a worker with two stores, deadly events are never set aside: each store takes the other's
crash for an operator's restart.

A gateway has served 20 terminals with two workers. A bad release is then started with one
worker, and runs for 20 s. DEADLY=record (the default): on_records crashes on a refund's record.
The manual says that this pauses the reader after two or three deaths, and that all sessions are
served. In the last 10 s a terminal pays ten times. DEADLY=request: on_message crashes on a
refund. The manual says that a rollback within 15 minutes saves those sessions. Each crash comes
0.1 s into its callback. One terminal of each store sends a refund. With CONTROL=1 the bad
release has two workers.
"""
import os
import signal
import time
import kit
import rig

APP = """
import os, resource, sys, time
from holdfast import Framing, Handler, ServerOptions, serve
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def crash():
    time.sleep(0.1)
    os.abort()
class Gateway(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"refund" and sys.argv[4] == "request":
            crash()
        peer.append_record(frame.body)
        peer.send(b"%d\\n" % peer.server.high_water().store if frame.body == b"where" else b"ok\\n")
    def on_records(self, records):
        if sys.argv[4] == "record" and any(each.data == b"refund" for each in records):
            crash()
        return len(records)
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"))
sys.exit(serve(options, Gateway(), int(sys.argv[3])))
"""
DEADLY = os.environ.get("DEADLY", "record")


def case(host):
    def restart(workers, deadly):
        host.procs["app"].send_signal(signal.SIGTERM)
        host.procs.pop("app").wait(30)
        host.start_python(APP, str(workers), deadly)

    host.start_daemon()
    host.start_python(APP, "2", "nothing")
    rig.until(lambda: "serving with 2" in host.log("app"), "the gateway")
    payer, *socks = [rig.connect() for _ in range(20)]
    senders = list(dict(zip(rig.send_to(socks, b"where\n", 2)[0], socks)).values())
    if len(senders) != 2:
        raise rig.Unstaged(f"the terminals gave {len(senders)} different answers")
    restart(2 if kit.CONTROL else 1, DEADLY)
    rig.until(lambda: host.log("app").count("serving with") == 2, "the bad release")
    began = time.monotonic()
    answers, fates = rig.send_to(senders, b"refund\n", 10)
    took, waits = time.monotonic() - began, []
    for _ in range(10):
        asked = time.monotonic()
        payer.sendall(b"pay\n")
        waits.append(kit.line_from(payer, 1) == "ok")
        time.sleep(max(0, asked + 1 - time.monotonic()))
    deaths = host.log("app").count("signal 6")
    restart(1, "nothing")
    saved = sum(
        fate == "open" and (answer == b"ok\n" or kit.line_from(sock, 10) == "ok")
        for sock, answer, fate in zip(senders, answers, fates)
    )
    return deaths <= 8 and saved == 2, (
        f"{deaths} crashes; {waits.count(False)} of 10 other payments had no answer within 1 s; "
        f"{fates.count('reset')} of 2 senders were reset within {took:.1f} s, and the rollback saved {saved}"
    )


kit.run(case)

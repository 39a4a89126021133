"""If a program's command line names a file that it writes, a bad release resets its sessions
within seconds.

The manual says that a request which crashes the process twice is set aside for a minute, that
only four further deaths reset its session, which takes 15 minutes, and that a rollback saves it.
This gateway takes the path of its log as an argument. Its bad release crashes on a refund. Three
terminals send one, and the rollback comes 15 s later. With CONTROL=1 the same path comes from
the environment.
"""
import signal
import time
import kit
import rig

APP = """
import os, resource, sys
from holdfast import Framing, Handler, ServerOptions, serve
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
log = open(os.environ.get("LOG") or sys.argv[4], "a", buffering=1)
class Gateway(Handler):
    def on_log(self, line):
        print(line, file=log)
    def on_message(self, peer, frame):
        if frame.body == b"refund" and IS_BAD:
            os.abort()
        peer.send(b"ok\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Gateway()))
"""


def case(host):
    def start(is_bad):
        source, log = APP.replace("IS_BAD", str(is_bad)), f"{host.tmp}/gateway.log"
        host.start_python(source, LOG=log) if kit.CONTROL else host.start_python(
            source, "--log", log
        )

    host.start_daemon()
    start(True)
    host.listening()
    socks = [rig.connect() for _ in range(3)]
    if rig.send_to(socks, b"pay\n", 1)[0] != [b"ok\n"] * 3:
        raise rig.Unstaged("no answer before the trigger")
    began = time.monotonic()
    _, fates = rig.send_to(socks, b"refund\n", 15)
    took = time.monotonic() - began
    host.procs["app"].send_signal(signal.SIGTERM)
    host.procs.pop("app").wait(30)
    deaths = host.log("gateway").count("signal 6")
    start(False)
    saved = [kit.line_from(sock, 10) for sock, fate in zip(socks, fates) if fate == "open"].count(
        "ok"
    )
    return saved == 3, (
        f"{fates.count('reset')} of 3 sessions were reset within {took:.1f} s, after {deaths} crashes; "
        f"the rollback saved {saved}"
    )


kit.run(case)

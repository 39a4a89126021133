"""With two standbys of the same release, a request that crashes the worker gets its session
reset within seconds.

The manual says that such a request is set aside for a minute after two crashes, that only four
further deaths reset its session, and that a rollback saves it. The gateway and its STANDBYS (2)
have a release that crashes on a refund. Ten terminals send one, two seconds apart, and the
rollback comes 5 s after the last. With CONTROL=1 there is no standby.
"""
import os
import signal
import sys
import kit
import rig

APP = """
import os, resource, sys
from holdfast import Framing, Handler, IfTaken, ServerOptions, serve
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
class Gateway(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"refund" and sys.argv[3] == "bad":
            os.abort()
        peer.send(b"ok\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], if_taken=IfTaken.STAND_BY,
                             framing=Framing.delimiter(b"\\n")), Gateway()))
"""


def case(host):
    host.start_daemon()
    host.start_python(APP, "bad")
    host.listening()
    names = [
        f"standby{each}" for each in range(0 if kit.CONTROL else int(os.environ.get("STANDBYS", 2)))
    ]
    for name in names:
        host.start(name, sys.executable, "-u", "-c", APP, rig.LISTEN, host.store, "bad")
        rig.until(lambda: "standing by" in host.log(name), "the standby")
    socks = [rig.connect() for _ in range(10)]
    if set(rig.send_to(socks, b"pay\n", 1.5)[0]) != {b"ok\n"}:
        raise rig.Unstaged("no answer before the trigger")
    for sock in socks:
        sock.sendall(b"refund\n")
        kit.time.sleep(2)
    _, fates = rig.listen_to(socks, 3)
    deaths = sum(host.log(name).count("signal 6") for name in [*names, "app"])
    for name in [*names, "app"]:
        host.procs[name].send_signal(signal.SIGTERM)
    for name in [*names, "app"]:
        host.procs.pop(name).wait(30)
    host.start_python(APP, "good")
    saved = [kit.line_from(sock, 10) for sock, fate in zip(socks, fates) if fate == "open"].count(
        "ok"
    )
    return (
        saved == 10,
        f"{fates.count('reset')} of 10 senders were reset within 23 s, after {deaths} crashes; the rollback saved {saved}",
    )


kit.run(case)

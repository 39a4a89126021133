"""After one crash, a handler gets on_open for an upstream's new link before on_close for the old
one.

The manual says: "A handler always gets on_close first." This handler relies on that. It notes
that the issuer is up in on_open, and that it is down in on_close. The issuer resets its link,
and the worker crashes once in that on_close. The crash does not repeat. A terminal then pays
once a second, with the issuer's new link up. With CONTROL=1 the worker is killed at the same
point, and does not crash.
"""
import socket
import time
import kit
import rig

APP = """
import os, resource, signal, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
from holdfast import Framing, Handler, ServerOptions, serve
class Switch(Handler):
    def on_open(self, peer):
        if peer.outbound:
            print("link open", peer.id)
            peer.server.put(b"issuer", b"up")
    def on_close(self, peer, reason):
        if peer.outbound and not os.path.exists(os.environ["ONCE"]):
            os.mkdir(os.environ["ONCE"])
            signal.raise_signal(int(os.environ["SIGNAL"]))
        if peer.outbound:
            print("link close", peer.id)
            peer.server.take(b"issuer")
    def on_message(self, peer, frame):
        if not peer.outbound:
            peer.send(b"approved\\n" if peer.server.get(b"issuer") else b"declined\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                             framing=Framing.delimiter(b"\\n")), Switch()))
"""


def case(host):
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(
        APP, "%s:%d" % kit.ISSUER, ONCE=f"{host.tmp}/once", SIGNAL="9" if kit.CONTROL else "6"
    )
    host.listening()
    old = issuer.accept()[0]
    terminal = rig.connect()
    rig.until(lambda: kit.lines(host, "link"), "the first link")
    time.sleep(1.5)
    kit.reset(old)
    new = issuer.accept()[0]  # noqa: F841
    rig.until(lambda: len(kit.lines(host, "link")) == 3, "both callbacks")
    order, answers = [what for what, _ in kit.lines(host, "link")], []
    for _ in range(5):
        time.sleep(1)
        terminal.sendall(b"pay\n")
        answers.append(kit.line_from(terminal, 10))
    return order == ["open", "close", "open"], (
        f"the upstream's callbacks were {', '.join(order)}; "
        f"{answers.count('declined')} of 5 later payments were declined with the link up"
    )


kit.run(case)

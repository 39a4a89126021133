"""One request that comes in two segments stops a whole worker for good, and the watchdog does
not notice.

The manual says: "In a handler, pause the clients yourself while upstream()->room() is zero."
This relay does that with pause_input(upstream.room == 0) in on_input. The upstream always has
room, so no session is ever paused. One terminal sends a line in two parts, 0.2 s apart. Then it
and 20 others wait for their answers for 10 s. With CONTROL=1 the line comes in one part.
"""
import socket
import time
import kit
import rig

APP = """
import sys
from holdfast import Handler, ServerOptions, serve
class Relay(Handler):
    calls = 0
    def on_input(self, peer, data):
        self.calls += 1
        if self.calls % 50000 == 0:
            print("calls", self.calls)
        whole = data.rfind(b"\\n") + 1
        if not peer.outbound:
            upstream = peer.server.upstream()
            upstream.send(data[:whole])
            peer.send(data[:whole])
            peer.pause_input(upstream.room == 0)
        return whole
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]]), Relay()))
"""


def case(host):
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    host.listening()
    link = issuer.accept()  # noqa: F841
    time.sleep(0.5)
    socks = [rig.connect() for _ in range(21)]
    for sock in socks:
        sock.sendall(b"hello\n")
        if kit.line_from(sock, 10) != "hello":
            raise rig.Unstaged("no answer before the trigger")
    socks[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for part in [b"payment\n"] if kit.CONTROL else [b"pay", b"ment\n"]:
        socks[0].sendall(part)
        time.sleep(0.2)
    for sock in socks[1:]:
        sock.sendall(b"payment\n")
    deadline = time.monotonic() + 10
    stuck = [
        sock for sock in socks if kit.line_from(sock, deadline - time.monotonic()) != "payment"
    ]
    calls, replaced = (kit.lines(host, "calls") or [["under 50000"]])[-1][0], host.log("app").count(
        "is replaced"
    )
    return not stuck, (
        f"{len(stuck)} of 21 terminals had no answer in 10 s; on_input was called {calls} times; "
        f"workers replaced: {replaced}"
    )


kit.run(case)

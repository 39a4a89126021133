"""After a restart, close() drops an acknowledged request that was waiting behind a pause, and leaves no row.

The handler is that of BF2: it serves one request of a terminal at a time, notes that in the state, and pauses. While one is open,
on_input takes nothing. The issuer is silent, so after 5 s on_timer closes the terminal. Each terminal has sent two requests.
The program is killed and restarted once meanwhile. With CONTROL=1 it is not.
With FIN=1 there is no timer: the terminals hang up, and the issuer answers later.
"""
import os
import socket
import time
import kit
import rig

APP = """
import os, sys
from holdfast import Handler, ServerOptions, serve
class Switch(Handler):
    def on_input(self, peer, data):
        line, whole, _ = bytes(data).partition(b"\\n")
        if not whole or peer.state == b"open":
            return 0
        if not peer.outbound:
            print("handled", line.decode())
            peer.server.upstream().send(b"%d %s\\n" % (peer.id, line))
            peer.state = b"open"
            peer.pause_input(True)
            if not os.environ.get("FIN"):
                peer.set_timer(5)
        elif terminal := peer.server.find(int(line.split()[0])):
            terminal.send(b"approved\\n")
            terminal.state = b""
            terminal.pause_input(False)
        return len(line) + 1
    def on_timer(self, peer):
        peer.send(b"no answer\\n")
        peer.close()
    def on_close(self, peer, reason):
        print("closed", len(peer.input))
        if peer.input:
            peer.server.put(b"unhandled/%d" % peer.id, peer.input)
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]], order_limit_ms=100), Switch()))
"""
FIN = bool(os.environ.get("FIN"))


def case(host):
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    host.listening()
    link = issuer.accept()[0]
    time.sleep(0.5)
    terminals = [rig.connect() for _ in range(10)]
    for each in terminals:
        each.sendall(b"pay-1\npay-2\n")
    rig.until(lambda: not any(map(rig.unacknowledged, terminals)), "the ACKs")
    for each in terminals if FIN else []:
        each.shutdown(socket.SHUT_WR)
    time.sleep(0.5)
    if not kit.CONTROL:
        host.kill("app")
        host.start_python(APP, "%s:%d" % kit.ISSUER)
    time.sleep(2)
    while FIN and not (request := kit.line_from(link, 2)).startswith("("):
        link.sendall(request.encode() + b"\n")
    got, _ = rig.listen_to(terminals, 12)
    for each in terminals:
        each.close()
    rig.until(lambda: len(kit.lines(host, "closed")) >= 10, "the closes")
    time.sleep(1)
    rows = host.cli("store", "rows", host.store, "--payload"), host.cli("store", "undelivered", host.store, "--payload")
    if None in rows:
        raise rig.Unstaged("the rows could not be listed")
    kept = max(each.count("pay-2") for each in rows) + kit.lines(host, "handled").count(["pay-2"])
    return kept >= 10, (f"{10 - kept} of 10 acknowledged second requests were not handled, not in on_close and in no row; "
                        f"the terminals read {set(got)}")


kit.run(case)

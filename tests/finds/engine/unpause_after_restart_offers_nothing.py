#!/usr/bin/env python3
"""After a restart, pause_input(false) no longer offers the request that waits, which then vanishes.

The handler serves one request of a terminal at a time. It notes in the state that one is open, pauses, and unpauses with the answer.
While one is open, on_input takes nothing. A terminal sends two, and the program is killed while the first is open.
With CONTROL=1 there is no kill.
"""
import signal
import socket
import time
import kit
import rig

APP = """
import sys
from holdfast import Handler, ServerOptions, serve
class Switch(Handler):
    def on_input(self, peer, data):
        line, whole, _ = bytes(data).partition(b"\\n")
        if not whole or peer.state == b"open":
            return 0
        if peer.outbound:
            terminal = peer.server.find(int(line.split()[0]))
            terminal.send(b"approved %s\\n" % line.split()[1])
            terminal.state = b""
            terminal.pause_input(False)
        else:
            peer.server.upstream().send(b"%d %s\\n" % (peer.id, line))
            peer.state = b"open"
            peer.pause_input(True)
        return len(line) + 1
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]]), Switch()))
"""


def case(host):
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    host.listening()
    link, terminal = issuer.accept()[0], rig.connect()
    time.sleep(0.5)
    terminal.sendall(b"one\ntwo\n")
    first = kit.line_from(link, 5)
    if not first.endswith("one"):
        raise rig.Unstaged(first + host.log("app"))
    rig.until(lambda: not rig.unacknowledged(terminal), "the ACK of both")
    if not kit.CONTROL:
        host.signal("app", signal.SIGKILL)
        host.procs["app"].wait(10)
        host.start_python(APP, "%s:%d" % kit.ISSUER)
    time.sleep(3)
    link.sendall(first.encode() + b"\n")
    answer, second = kit.line_from(terminal, 5), kit.line_from(link, 6)
    if answer != "approved one":
        raise rig.Unstaged(answer + host.log("app"))
    terminal.close()
    time.sleep(1)
    return second.endswith("two"), f"the second, acknowledged request: {second}; kept as a row: {'kept under' in host.log('app')}"


kit.run(case)

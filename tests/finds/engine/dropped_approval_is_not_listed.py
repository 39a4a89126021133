"""on_close's unacknowledged() lacks an approval that the library has dropped, so it stands.

The handler forwards each payment, sends the issuer's approval to the terminal, and reverses it if
the terminal is gone or on_close lists it, as the manual says. Each terminal hangs up while it
waits, and the approval comes 50 ms after its FIN, on a path of 0.1 s. With CONTROL=1 the approval
comes 50 ms before the FIN.
With RESET=1 the handler approves by itself. A payment is acknowledged while it waits behind a
pause, its terminal resets in an outage, and the restart offers it. With CONTROL=1 the terminal
resets after the restart, and its link has lost the approval.
With RESET=upstream the issuer does the same, and the answer is a reversal that should become a row.
"""
import os
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import os, sys
from holdfast import Handler, ServerOptions, serve
class Switch(Handler):
    def on_input(self, peer, data):
        line, whole, _ = bytes(data).partition(b"\\n")
        if not whole:
            return 0
        if line == b"wait":
            peer.pause_input(True)
        elif line == b"late":
            print("answered", peer.id)
            peer.send(b"reverse-it\\n")
        elif os.environ.get("RESET"):
            print("debited", peer.id)
            peer.send(b"approved\\n")
        elif not peer.outbound:
            peer.server.upstream().send(b"%d\\n" % peer.id)
        else:
            print("debited", int(line))
            if terminal := peer.server.find(int(line)):
                terminal.send(b"approved\\n")
            else:
                print("reversed", int(line), "gone")
        return len(line) + 1
    def on_close(self, peer, reason):
        print("closed", peer.id, peer.unacknowledged)
        if b"approved" in peer.unacknowledged:
            print("reversed", peer.id, "listed")
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                        order_limit_ms=100)
sys.exit(serve(options, Switch()))
"""
COUNT = 10


def hang_up(host, link):
    for _ in range(COUNT):
        terminal = rig.connect()
        terminal.sendall(b"pay\n")
        answer = kit.line_from(link, 5).encode() + b"\n"
        if kit.CONTROL:
            link.sendall(answer)
        time.sleep(0.05)
        terminal.close()
        time.sleep(0.05)
        if not kit.CONTROL:
            link.sendall(answer)


def reset_in_outage(host, start, terminals, request, word):
    for each in terminals:
        each.sendall(b"wait\n" + request)
    rig.until(lambda: not any(map(rig.unacknowledged, terminals)), "the ACKs")
    host.kill("app")
    if kit.CONTROL:
        rig.lose("ip length > 52 tcp flags & psh == psh")
        start()
        rig.until(lambda: len(kit.lines(host, word)) == len(terminals), "the answers")
    for each in terminals:
        kit.reset(each)
    time.sleep(1)
    if not kit.CONTROL:
        start()


def case(host):
    def start():
        host.start_python(APP, "%s:%d" % kit.ISSUER)

    kit.delay_link(0.1)
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    start()
    host.listening()
    link = issuer.accept()[0]
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    time.sleep(0.5)
    if os.environ.get("RESET") == "upstream":
        reset_in_outage(host, start, [link], b"late\n", "answered")
        rig.until(lambda: kit.lines(host, "answered") and kit.lines(host, "closed"), "the close")
        time.sleep(1)
        is_listed = "reverse-it" in host.log("app")
        is_kept = "reverse-it" in host.cli("store", "undelivered", host.store, "--payload")
        return is_kept, f"the issuer never got a reversal; listed: {is_listed}, a row: {is_kept}"
    if os.environ.get("RESET"):
        reset_in_outage(host, start, [rig.connect() for _ in range(COUNT)], b"pay\n", "debited")
    else:
        hang_up(host, link)
    for word in ("closed", "debited"):
        rig.until(lambda: len(kit.lines(host, word)) >= COUNT, f"all to be {word}")
    time.sleep(1)
    rows = host.cli("store", "undelivered", host.store, "--payload")
    if rows is None:
        raise rig.Unstaged("the rows could not be listed")
    how = [each[1] for each in kit.lines(host, "reversed")]
    standing = COUNT - len(how) - rows.count("approved")
    return standing <= 0, (
        f"no terminal read its approval, and {standing} of {COUNT} debits stand: on_close listed "
        f"{how.count('listed')}, and find() gave no terminal for {how.count('gone')}"
    )


kit.run(case)

"""A worker that hangs while it dials has its new link to the upstream reset, although it is back.

Two workers each have a link to an issuer, on a path of 0.3 s. The issuer ends one link, and that
link's worker is stopped while its next SYN is on its way, so its supervisor replaces it in 1.5 s.
WORKERS=1 has one worker. With CONTROL=1 the worker is stopped just after its sign-on instead.
"""
import os
import signal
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
    def on_open(self, peer):
        peer.send(b"sign-on %d\\n" % os.getpid())
    def on_input(self, peer, data):
        peer.send(b"here %d\\n" % os.getpid())
        return len(data)
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]])
sys.exit(serve(options, Switch(), int(sys.argv[4])))
"""
ROUNDS = 5


def case(host):
    kit.delay_link(0.3)
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    workers = int(os.environ.get("WORKERS", 2))
    host.start_python(APP, "%s:%d" % kit.ISSUER, str(workers))
    links, fates = [issuer.accept()[0] for _ in range(workers)], []
    answer = kit.line_from(links[0], 10)
    for _ in range(ROUNDS):
        worker = int(answer.split()[1])
        time.sleep(3)
        kit.reset(links[0])
        rig.until(lambda: rig.sh("ip netns exec gw ss -Htn state syn-sent"), "the dial")
        if not kit.CONTROL:
            os.kill(worker, signal.SIGSTOP)
        links[0] = issuer.accept()[0]
        answer = kit.line_from(links[0], 15)
        if kit.CONTROL:
            os.kill(worker, signal.SIGSTOP)
            links[0].sendall(b"ask\n")
            answer = kit.line_from(links[0], 15)
        fates.append(answer if answer.startswith("(") else "served")
        while answer.startswith("("):
            links[0] = issuer.accept()[0]
            answer = kit.line_from(links[0], 15)
    return set(fates) == {"served"}, f"of the issuer's new links, {rig.tally(fates)}"


kit.run(case)

"""No callback gets ahead of one that it must follow, or keeps the others from their turns."""
import sys

from harness import HOST
from harness.network import endpoint
from python_programs import PYTHON
from terminals import wait_acknowledged
from testbed import UPSTREAM, Client, listen_upstream

SERVE = """
options = holdfast.ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:])
sys.exit(holdfast.serve(options, Program()))
"""

TAKES_TURNS = """
class Program(holdfast.Handler):
    waiting = set()
    def on_input(self, peer, data):
        if data.endswith(b"\\n"):
            peer.send(data)
            return len(data)
        self.waiting.add(peer.id)
        for each in self.waiting:
            peer.server.find(each).pause_input(each == peer.id)
        return 0
"""

# Its first on_open crashes, so the second is put off while rows keep coming due.
SIGNS_ON = """
class Program(holdfast.Handler):
    def on_input(self, peer, data):
        return len(data)
    def on_start(self, server):
        server.put(b"advice", b"", 0)
    def on_due(self, server, row):
        if link := server.upstream():
            link.send(b"advice\\n")
        else:
            server.put(b"advice", b"", 0.01)
    def on_open(self, link):
        if not os.path.exists(crashed := sys.argv[2] + ".crashed"):
            os.mkdir(crashed)
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            os.abort()
        link.server.upstream().send(b"sign-on\\n")
"""


def start(rig, program, *upstreams):
    rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')
    return rig.spawn(sys.executable, "-c", "import holdfast, os, resource, sys" + program + SERVE,
                     endpoint(HOST), rig.dir / "store", *upstreams, env=PYTHON)


def test_sessions_that_unpause_each_other_for_ever_stop_nobody(rig):
    start(rig, TAKES_TURNS).wait_for("serving")
    other, *halves = clients = [Client(rig.connect()) for _ in range(3)]
    assert [each.ask("first") for each in clients] == ["first"] * 3
    for each in halves:
        each.socket.sendall(b"half")
        wait_acknowledged(each)
    assert other.ask("whole") == "whole"


def test_nothing_is_sent_to_a_new_upstream_ahead_of_its_on_open(rig):
    start(rig, SIGNS_ON, UPSTREAM).wait_for("serving")
    link = listen_upstream(rig).accept()[0]
    link.settimeout(20)
    issuer = Client(link)
    assert (issuer.hear(), issuer.hear()) == ("sign-on", "advice")

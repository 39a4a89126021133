"""What a bad release or a frozen gateway still costs."""
import os
import signal

from harness import HOST, receive
from harness.network import endpoint
from known import PROMPTLY, known_issue, served, start_python, wait_for_line

ECHO = """
import holdfast, sys
class Echo(holdfast.Handler):
    def on_open(self, peer):
        if sys.argv[3] == "bad":
            raise RuntimeError("a flaw of this release")
    def on_input(self, peer, data):
        peer.send(data)
        return len(data)
options = holdfast.ServerOptions(listen=sys.argv[2], directory=sys.argv[1])
sys.exit(holdfast.serve(options, Echo()))
"""


def start(rig, release="good"):
    server = start_python(rig, ECHO, endpoint(HOST), release)
    wait_for_line(server, "serving with")
    return server


def ask(peer, request):
    peer.sendall(request)
    return receive(peer, len(request))


@known_issue("K40", "a release whose on_open throws resets each new session")
def test_a_session_that_opens_under_a_bad_release_is_there_after_the_rollback(rig):
    rig.start_daemon()
    bad, peer = start(rig, "bad"), rig.connect()
    wait_for_line(bad, "the handler threw")
    bad.kill()
    start(rig)
    assert ask(peer, b"ping") == b"ping"


@known_issue("K29", "a standby never replaces a frozen gateway")
def test_a_standby_serves_the_sessions_of_a_frozen_gateway(rig):
    rig.start_daemon()
    active = rig.start_gateway(workers=1)
    terminal, = served(rig, 1)
    wait_for_line(rig.start_gateway("--standby", workers=1, wait=False), "standing by")
    active.freeze()
    terminal.socket.settimeout(PROMPTLY)
    terminal.exchange()


@known_issue("X8", "a stop exits with 0 although a worker had to be killed")
def test_a_stop_that_has_to_kill_a_worker_fails(rig):
    rig.start_daemon()
    server = start(rig)
    os.kill(server.children()[0], signal.SIGSTOP)
    assert server.terminate() == 1

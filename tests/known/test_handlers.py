"""What a bad release, a frozen gateway or a left-over store still costs."""
import socket
import struct

from harness import HOST, PORT, receive, wait_until
from harness.network import endpoint
from known import PROMPTLY, known_issue, served, start_python, wait_for_line

ECHO = """
import holdfast, sys
class Echo(holdfast.Handler):
    def on_open(self, peer):
        if sys.argv[3] == "bad":
            raise RuntimeError("a flaw of this release")
    def on_input(self, peer, data):
        if data == b"keep":
            peer.server.put(b"holdfast/undelivered/%d/input" % peer.id, data)
        peer.send(b"%4d" % len(peer.server.rows(b"holdfast/undelivered/")))
        return len(data)
options = holdfast.ServerOptions(listen=sys.argv[2], directory=sys.argv[1])
sys.exit(holdfast.serve(options, Echo(), int(sys.argv[4])))
"""


def start(rig, release="good", workers=1):
    server = start_python(rig, ECHO, endpoint(HOST), release, str(workers))
    wait_for_line(server, "serving with")
    return server


def ask(peer, request):
    peer.sendall(request)
    return int(receive(peer, 4))


@known_issue("K40", "a release whose on_open throws resets each new session")
def test_a_session_that_opens_under_a_bad_release_is_there_after_the_rollback(rig):
    rig.start_daemon()
    bad, peer = start(rig, "bad"), rig.connect()
    wait_for_line(bad, "the handler threw")
    bad.kill()
    start(rig)
    assert ask(peer, b"list") == 0


@known_issue("K29", "a standby never replaces a frozen gateway")
def test_a_standby_serves_the_sessions_of_a_frozen_gateway(rig):
    rig.start_daemon()
    active = rig.start_gateway(workers=1)
    terminal, = served(rig, 1)
    wait_for_line(rig.start_gateway("--standby", workers=1, wait=False), "standing by")
    active.freeze()
    terminal.socket.settimeout(PROMPTLY)
    terminal.exchange()


@known_issue("H5", "a left-over store's undelivered rows cannot be reached from outside it")
def test_every_undelivered_row_can_be_listed_after_a_change_to_fewer_workers(rig):
    rig.start_daemon()
    server = start(rig, workers=2)
    wait_until(lambda: len(rig.net.host.run("ss", "-Hlt", f"sport = {PORT}").splitlines()) == 2)
    peers = [rig.connect() for _ in range(30)]
    for peer in peers:
        ask(peer, b"keep")
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
    server.terminate()
    start(rig)
    assert ask(rig.connect(), b"list") == len(peers)

"""D4. A session was opened under the daemon of 0.4.0, which is then upgraded. Daemon, rules and hook
are removed, and the terminal sends a request.

Nothing may be acknowledged before its commit. With CONTROL=1 the session opens after the upgrade.
"""
import fcntl
import struct
import termios

from case import CONTROL, comes_true, release, run
from harness.hooks import EGRESS, Hook


def case(rig):
    with release("0.4.0"):
        old = rig.start_daemon()
    app = rig.start_puppet()

    def open_session():
        return rig.connect(), app.accept()

    early = open_session()
    old.kill()
    daemon = rig.start_daemon()
    peer, session = open_session() if CONTROL else early
    daemon.kill()
    rig.net.host.nft("flush ruleset")
    Hook(rig, EGRESS).detach_first()
    peer.sendall(bytes(100))
    session.read(100)

    def kept():
        return struct.unpack("i", fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)))[0]

    comes_true(lambda: kept() < 100, 3)
    return kept() == 100, f"{100 - kept()} bytes were acknowledged, and none was committed"


run(case)

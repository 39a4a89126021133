"""N11. In an outage, a terminal aborts a session that has no versions, and dials again from the same
port. The table is then lost with that new connection.

Its next segment must draw a RST. With CONTROL=1 the earlier session has versions.
"""
from case import CONTROL, is_readable, run
from harness import Conversation
from support import reset_by


def case(rig):
    daemon = rig.start_daemon()
    app = rig.start_puppet(versions=CONTROL)
    other, earlier = [Conversation(rig.connect(source_port=port), app.accept(), None)
                      for port in (0, 5000)]
    for each in other, earlier:
        each.exchange()
    app.kill()
    rig.wait_status(held=2)
    daemon.kill()  # So that the record does not learn of the peer's RST.
    reset_by(earlier.peer)
    peer = rig.connect(source_port=5000)
    rig.net.replace_host()
    rig.start_daemon()
    rig.net.host_up()
    peer.sendall(b"hello")
    told = is_readable(peer, 15)
    return told, f"in 15 s the lost connection got {'its' if told else 'no'} RST"


run(case)

"""K19. A held session without versions loses its table, and then gets a stray ACK for 1 GiB of
output, whose SEQ is 30,000 off.

The session must go on. With CONTROL=1 it has versions.
"""
from case import CONTROL, run
from harness import PuppetError, ScriptedPeer


def case(rig):
    rig.start_daemon()
    app = rig.start_puppet(versions=CONTROL)
    peer = ScriptedPeer(rig.link(rig.net.router)).connect()
    session = app.accept()
    peer.send(b"hello")
    session.read(5)
    session.commit(5)
    peer.expect(ack=5)
    app.kill()
    peer.attentive = False
    rig.drop_state()
    peer.inject(peer.segment(seq=30_000, ack=2**30))
    peer.listen()
    peer.attentive = True
    try:
        session = rig.start_puppet(versions=CONTROL).resume(session.ticket, input=5)
    except PuppetError as error:
        return False, f"the resume failed with {error.code}"
    peer.expect_open_window()
    peer.send(b"again")
    return session.read(5) == b"again", "the session was resumed"


run(case)

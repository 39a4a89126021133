"""Sessions that are reset and should not be, or the other way round."""
import select
import socket
import struct
import time

from harness import Stage, expect_reset, wait_until
from harness.rig import MODEST_TABLES, program
from known import PROMPTLY, known_issue, say, served


@known_issue("K19", "a RST is taken at three sequence numbers, where plain TCP takes one")
def test_a_rst_counts_only_at_the_last_ack(link, stage):
    """RFC 5961 section 3. A peer that has aborted answers the challenge ACK with that number."""
    peer, session = stage.script(link)
    say(peer, session, b"pay")
    peer.listen()
    peer.inject(peer.segment(seq=3, flags="R"))
    peer.expect(ack=0, timeout=PROMPTLY)
    session.commit(3)
    peer.expect(ack=3, timeout=PROMPTLY)


@known_issue("K44", "with daemon and application away, nothing resets a silent peer")
def test_a_silent_peer_is_reset_while_daemon_and_application_stay_away(rig):
    stage = Stage(rig, hold_seconds=2)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    assert select.select([talk.peer], [], [], 2 + PROMPTLY)[0], "the peer was told nothing"
    expect_reset(talk.peer)


@known_issue("A10", "a RST that arrives while the table is resized is dropped", timing=True)
def test_sessions_that_their_peers_abort_during_a_resize_end(rig):
    rig.start_daemon()
    rig.start_gateway(workers=1)
    for size in ("40000", "32768", "40000"):
        terminals = served(rig, 600)
        rig.write_config(top=MODEST_TABLES.replace("32768", size))
        reload = rig.spawn(program("holdfast"), "reload")
        for each in terminals:
            each.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            each.socket.close()
            if reload.running():
                time.sleep(0.002)
        assert reload.wait() == 0
        wait_until(lambda: rig.status()["live"] == 0, "every session's end", 2 * PROMPTLY)

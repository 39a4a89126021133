"""Sessions that are reset and should not be, or the other way round."""
import select
import socket
import struct
import time

from harness import TERMINAL, Stage, expect_reset, wait_until
from harness.rig import MODEST_TABLES, program
from known import PROMPTLY, exchange_all, known_issue, say, served


@known_issue("K39", "after a table loss, a repeated FIN draws a RST in place of the last ACK")
def test_a_repeated_fin_is_acknowledged_after_a_table_loss(rig, link, stage):
    """The application closes without waiting for the peer's FIN."""
    peer, session = stage.script(link)
    session.end_output()
    wait_until(session.end_acknowledged, "the ACK for our FIN")
    session.close()
    peer.send(flags="F.")
    peer.expect(ack=1)
    rig.drop_state()
    peer.listen()
    peer.send(seq=0, flags="F.")
    assert peer.expect().flags == "."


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


@known_issue("K44", "with the daemon away, another service's calls prolong a hold", timing=True)
def test_another_service_does_not_keep_a_hold_from_ending(rig):
    stage = Stage(rig, hold_seconds=2,
                  service='[[service]]\nname = "other"\nport = 7001\nuser = "root"')
    other = rig.start_puppet(listen=None, service="other")
    other.listen(f"{stage.address}:7001")
    busy, session = rig.connect(port=7001), other.accept()
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    talk.peer_sends(1)
    for offset in range(1, 26):
        busy.sendall(b".")
        session.read(1)
        session.commit(offset)
        time.sleep(0.2)
    assert select.select([talk.peer], [], [], PROMPTLY)[0], "the peer's retries drew no RST"
    expect_reset(talk.peer)


@known_issue("A2", "a session cannot resume while its peer is unreachable, and its hold runs out",
             timing=True)
def test_an_idle_peer_that_was_unreachable_at_the_restart_is_served_later(rig):
    rig.start_daemon(hold_seconds=3)
    gateway = rig.start_gateway(workers=1)
    terminals = served(rig, 3)
    rig.net.host.ip(f"route add unreachable {TERMINAL}")
    gateway.kill()
    rig.start_gateway(workers=1)
    time.sleep(6)
    rig.net.host.ip(f"route del unreachable {TERMINAL}")
    exchange_all(terminals)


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

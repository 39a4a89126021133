"""Peers that cannot be heard or reached for a while, or have no retry to spare."""
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import HOST, LEGACY, TERMINAL, ScriptedPeer, expect_reset, pattern, wait_until
from support import carries_on, say

MOVED = "198.18.9.9"


def test_an_idle_peer_that_was_unreachable_at_the_restart_is_served_later(rig):
    hold = 6
    rig.start_daemon(hold_seconds=hold)
    gateway = rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    rig.net.host.ip(f"route add throw {TERMINAL}")
    gateway.kill()
    rig.start_gateway(workers=1)
    time.sleep(hold + 2)
    began_at, before = time.monotonic(), rig.net.host.counters()["IpOutNoRoutes"]
    time.sleep(4)
    attempts = rig.net.host.counters()["IpOutNoRoutes"] - before
    assert attempts < 2.5 * (time.monotonic() - began_at), "each attempt blocks the worker"
    rig.net.host.ip(f"route del throw {TERMINAL}")
    terminal.exchange()


def test_the_hold_ends_as_usual_if_the_host_has_lost_the_address(rig):
    rig.net.host.ip(f"address add {MOVED}/32 dev lo")
    rig.net.router.ip(f"route add {MOVED} via {HOST}")
    rig.start_daemon(hold_seconds=6)
    gateway = rig.start_gateway(workers=1, address="0.0.0.0")
    terminal = rig.terminal(MOVED, timeout=40)
    terminal.exchange()
    gateway.kill()
    rig.net.host.ip(f"address del {MOVED}/32 dev lo")
    rig.start_gateway(workers=1, address="0.0.0.0")
    expect_reset(terminal.socket)


def test_a_peer_with_frequent_keep_alives_gets_acks_unasked_in_an_outage(rig, tun, stage):
    """On a link with a short queue, the others' retransmissions push its keep-alives out."""
    peer, session = stage.script(tun)
    stage.crash()
    rig.wait_status(held=1)
    peer.send(seq=-1)
    peer.send(seq=-1)
    for _ in range(2 + 3):
        peer.expect(".", ack=0, length=0)
    session = stage.replace(session)
    peer.expect(window=bool)
    carries_on(peer, session)


@pytest.mark.parametrize("flags, ack", [("P.", 1), (".", 0)], ids=["retries", "probes"])
def test_one_byte_is_acknowledged_with_the_window_if_the_peer_retries(rig, tun, stage, flags, ack):
    """If an open window arrives alone, Linux gives up at its next timeout once past its limit. lwIP
    probes, and aborts if the ACK does not come after the window."""
    peer, session = stage.script(tun)
    peer.send(b"?", flags="P.")
    assert session.read(1) == b"?"
    stage.crash()
    rig.wait_status(held=1)
    for each in ["P.", "P.", "P.", flags]:
        peer.send(b"?", seq=0, flags=each)
        peer.expect(window=0)
    stage.replace(session, input=1)
    assert peer.expect(window=bool).ack == ack
    peer.expect(ack=1)


def test_the_last_byte_is_acknowledged_once_the_peer_answers_a_probe(rig, tun, stage):
    """The peer sends nothing else, and the timer alone would wait for its third tick."""
    peer, session = stage.script(tun, LEGACY)
    stage.crash()
    rig.wait_status(held=1)
    peer.send(pattern(0, 100), flags="P.")
    peer.expect(window=0)
    peer.attentive = False
    stage.replace(session, input=100)
    assert peer.expect(window=bool).ack < 100
    peer.expect(seq=-1)
    stage.daemon.freeze()
    stage.app.process.freeze()
    peer.send()
    peer.expect(ack=100, window=bool)


@pytest.mark.parametrize("table_lost", [False, True], ids=["live", "table-lost"])
def test_a_window_update_counts_after_the_peer_has_gone_back_to_a_hole(rig, tun, stage, table_lost):
    """Behind our zero window, BSD goes back to SND.UNA, which lies below the socket's SND.WL1."""
    peer, session = stage.script(tun, LEGACY)
    say(peer, session, 100)
    peer.room_until = 1000
    peer.send()
    session.write(pattern(0, 5000))
    peer.expect_stream(pattern(0, 1000))
    peer.expect(seq=999)  # A window probe, so the socket has nothing in flight.
    peer.inject(peer.segment(pattern(200, 300), seq=200))
    peer.expect(seq=1000, ack=100)
    if table_lost:
        rig.drop_state()
        wait_until(lambda: rig.status()["live"] == 1, "the socket's new entry")
    peer.room_until = 2**62
    peer.send()
    peer.expect_stream(pattern(0, 5000))


def test_a_terminal_that_dials_again_at_the_operators_reset_is_refused(rig):
    """It would otherwise be held for a gateway that is being replaced by a plain one."""
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    old = rig.terminal()
    old.exchange()
    gateway.kill()
    rig.wait_status(held=1)
    with ThreadPoolExecutor() as pool:
        job = pool.submit(lambda: (expect_reset(old.socket), rig.terminal()))
        rig.cli("reset", "--service", "gateway")
        with pytest.raises(ConnectionRefusedError):
            job.result()


class NarrowPeer(ScriptedPeer):
    """It reads at once, and has room for 400 bytes."""

    def segment(self, *arguments, **fields):
        self.room_until = self.rcv_nxt + 400
        return super().segment(*arguments, **fields)


def test_a_download_to_a_tiny_window_does_not_wait_for_a_timer_after_a_table_loss(tun, stage):
    """At 0.2 s for each window, this would take 100 s."""
    peer = NarrowPeer(tun, offer=LEGACY)
    peer.room_until = 400
    talk = stage.accept(peer.connect(), peer.trace)
    talk.app_writes(400)
    peer.expect_stream(pattern(0, 400))
    stage.suffer("crash-then-table-lost")
    talk.app_writes(200_000)
    peer.expect_stream(pattern(0, 200_400))

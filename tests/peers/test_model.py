"""A model peer with Windows' documented timers, which ignores a zero window on a duplicate ACK."""
import time

import pytest

from harness import HOST, LEGACY, PORT, Offer, Stage, packet, wait_until
from harness.model import ModelPeer
from harness.segment import Segment

OFFERS = pytest.mark.parametrize("offer", [Offer(scale=8, timestamps=False), LEGACY, Offer()],
                                 ids=["windows", "legacy", "timestamps"])


def start(rig, offer, retries=5, room_until=2**62):
    link = rig.link(rig.net.router)
    stage = Stage(rig)
    peer = ModelPeer(link, offer=offer, retries=retries)
    peer.room_until = room_until
    peer.connect()
    return stage, stage.accept(peer, peer.trace)


@pytest.mark.parametrize("offer, retries", [(Offer(scale=8, timestamps=False), 5), (LEGACY, 5),
                                            (Offer(), 3)], ids=["windows", "legacy", "hardened"])
def test_the_model_outlasts_20_seconds(rig, ordeal, offer, retries):
    ordeal(*start(rig, offer, retries), "crash", 20)


@pytest.mark.parametrize("fault", ["crash-without-daemon", "crash-then-table-lost"])
def test_the_model_outlasts_the_shims_own_faults(rig, ordeal, fault):
    ordeal(*start(rig, LEGACY), fault, 20 if fault == "crash-without-daemon" else 5)


@OFFERS
def test_the_model_outlasts_one_outage_after_another(rig, offer):
    """No output moves our SEQ on between them, and no commit moves the ACK."""
    stage, talk = start(rig, offer, retries=3)
    talk.exchange()
    talk.peer_sends(100)
    for _ in range(3):
        stage.suffer("crash", 6)
    talk.verify()


@OFFERS
def test_the_window_reopens_although_the_table_was_lost_while_it_was_closed(rig, offer):
    stage, talk = start(rig, offer)
    talk.exchange()
    with stage.outage("crash"):
        talk.peer_sends(100)
        wait_until(lambda: talk.peer.took_zero_window, "the zero window")
        rig.drop_state()
    talk.verify(200_000, 0)


@OFFERS
def test_the_model_outlasts_a_frozen_application(rig, offer):
    stage, talk = start(rig, offer)
    talk.exchange()
    stage.app.process.freeze()
    talk.peer_sends(100)
    time.sleep(20)
    stage.app.process.thaw()
    talk.verify(200_000)


ROOM = 65_535


def forge(peer, seq, ack):
    """Hands the peer a zero window that no host has sent."""
    segment = Segment(peer.remote, peer.local, ".", (peer.syn_ack.seq + 1 + seq) % 2**32,
                      (peer.offer.isn + 1 + ack) % 2**32, 0, {}, b"", 0)
    for receiver in peer.link.receivers:
        receiver(packet.build(segment))


def test_only_an_early_ack_saves_a_strict_peer_whose_own_window_is_shut(rig):
    """The first exception to promise 3. The peer's buffer is full of output, which it was owed, and
    it has taken an open window from the one SEQ that it still accepts."""
    link = rig.link(rig.net.router)
    stage = Stage(rig)
    peer = ModelPeer(link, offer=LEGACY, retries=3)
    peer.room_until = ROOM
    talk = stage.accept(peer.connect(), peer.trace)
    talk.app_writes(ROOM)
    wait_until(lambda: peer.rcv_nxt == ROOM, "its window to close")
    talk.peer_sends(100)
    talk.app_reads(100)
    talk.app_commits()
    peer.expect(ack=100, window=bool)
    stage.crash()
    rig.wait_status(held=1)
    peer.took_zero_window = False  # A slow commit may have drawn one.

    # No segment shuts its view of our window, unless it acknowledges what is not committed.
    for seq in (0, ROOM - 2, ROOM - 1, ROOM, ROOM + 1, ROOM + 2, 2 * ROOM):
        for ack in (0, 99, 100):
            forge(peer, seq, ack)
    assert not peer.took_zero_window
    talk.peer_sends(100)
    wait_until(lambda: peer.gave_up, "its last retry", 30)
    tries = [each for each in talk.trace().from_peer if each.length and each.seq == 100]
    assert len(tries) == 4
    reset = wait_until(lambda: [each for each in talk.trace().from_peer if "R" in each.flags])[0]
    answers = [each for each in talk.trace().to_peer if tries[0].time <= each.time < reset.time]
    assert [(each.ack, each.window) for each in answers] == [(100, 0)] * 4
    talk.trace().assert_no_flags("RFS")
    rig.wait_status(held=0)


def test_a_stopped_plain_server_saves_that_peer_by_acknowledging_what_it_has_not_read(rig):
    listener = rig.net.host.open_socket()
    listener.bind((HOST, PORT))
    listener.listen()
    peer = ModelPeer(rig.link(rig.net.router), offer=LEGACY, retries=3)
    peer.room_until = ROOM
    peer.connect()
    with listener.accept()[0] as server:
        server.sendall(bytes(ROOM))
        wait_until(lambda: peer.rcv_nxt == ROOM, "its window to close")
        for end in (100, 200):  # The server reads neither.
            peer.sendall(bytes(100))
            peer.expect(ack=end)
        assert not peer.gave_up and not peer.took_zero_window


@pytest.mark.parametrize("zero_windows", [False, True], ids=["silence", "duplicate-acks"])
def test_the_model_gives_up_without_the_shim(rig, zero_windows):
    """Otherwise the tests above would show nothing."""
    listener = rig.net.host.open_socket()
    listener.bind((HOST, PORT))
    listener.listen()
    peer = ModelPeer(rig.link(rig.net.router), offer=LEGACY).connect()
    peer.sendall(b"a")
    peer.expect(ack=1)
    with rig.net.dropping():
        started = time.monotonic()
        peer.sendall(b"b")
        while not peer.gave_up:
            assert time.monotonic() - started < 30
            if zero_windows:
                for receiver in peer.link.receivers:
                    receiver(packet.build(Segment(peer.remote, peer.local, ".",
                                                  peer.syn_ack.seq + 1, peer.offer.isn + 2,
                                                  0, {}, b"", 0)))
            time.sleep(0.1)
    assert time.monotonic() - started > 18.8
    assert len([each for each in peer.trace().from_peer if each.data == b"b"]) == 6

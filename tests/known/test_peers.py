"""Peers that give up or abort, although a stopped plain server would have kept them."""
import select
import socket
import time

from harness import LEGACY, Stage, wait_until
from harness.model import ModelPeer
from known import PROMPTLY, known_issue


@known_issue("K45", "a strict peer whose own window is shut ignores our zero window", timing=True)
def test_a_strict_peer_with_a_full_buffer_outlasts_an_outage(rig, link, stage):
    peer = ModelPeer(link, offer=LEGACY, retries=3)
    peer.room_until = 65_535
    talk = stage.accept(peer.connect(), peer.trace)
    talk.app_writes(peer.room_until)
    wait_until(lambda: peer.rcv_nxt == peer.room_until, "its window to close")
    talk.peer_sends(100)
    talk.app_reads(100)
    talk.app_commits()
    peer.expect(ack=100, window=bool)
    with stage.outage("crash"):
        talk.peer_sends(100)
        time.sleep(6)
        assert not peer.gave_up


@known_issue("K32", "a peer whose first keep-alives are all lost is sent nothing in their place",
             timing=True, checks=3)
def test_a_peer_outlasts_the_loss_of_its_keep_alives_in_an_outage(rig, stage):
    """On a shared link with a short queue, it is the others' retransmissions that push them out."""
    talk = stage.open(options=[(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
                               (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
                               (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
                               (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3)])
    talk.exchange()
    with stage.outage("crash"), rig.net.dropping("iifname to-terminal"):
        time.sleep(5)
    assert talk.peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    talk.verify()


@known_issue("KB26", "only an ACK for uncommitted input would stop a peer's user time-out")
def test_a_peer_with_a_short_user_time_out_outlasts_an_outage(stage):
    talk = stage.open()
    talk.exchange()
    talk.peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000)
    with stage.outage("crash"):
        talk.peer_sends(100)
        assert not select.select([talk.peer], [], [], 10)[0], "the peer gave up"


@known_issue("KB33", "under Nagle's rule, the rest of a message waits for its start's commit")
def test_a_message_in_two_writes_arrives_before_any_commit(stage):
    talk = stage.open()
    talk.peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 0)
    talk.peer_sends(4)
    talk.app_reads(4)
    talk.peer_sends(100)
    time.sleep(PROMPTLY)
    assert any(each.seq + each.length == 104 for each in talk.trace().from_peer)


@known_issue("CO8", "the owner does not hear that a keep-alive has taken our SEQ ahead",
             timing=True)
def test_a_nat_is_kept_fresh_through_a_second_table_loss_after_a_keep_alive(rig, link):
    stage = Stage(rig, hold_seconds=5)
    peer, _ = stage.script(link)
    rig.drop_state()
    rig.wait_status(live=1)
    peer.inject(peer.segment(seq=-1))
    wait_until(lambda: any(each.seq > 0 for each in peer.trace().to_peer), "a SEQ that is ahead")
    time.sleep(7)  # Only a session that has been calm for a hold time is left alone.
    rig.drop_state()
    rig.wait_status(live=1)
    wait_until(lambda: any(each.seq >= 128 for each in peer.trace().to_peer),
               "an ACK from the third table's band", PROMPTLY)

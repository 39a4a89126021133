"""Both FINs are stream positions, and a crash may come between any two steps of a close."""
import socket

import pytest

from harness import PuppetError, Stage, pattern, wait_until
from support import (SMALL_RECEIVE_BUFFER, carries_on, peer_window_closed, say, spliced,
                     unacknowledged)


def peer_sends_fin(talk):
    talk.peer_sends(100)
    talk.peer.shutdown(socket.SHUT_WR)


def app_reads_fin(talk):
    talk.app_reads(talk.sent - talk.read)
    talk.app_commits()  # A peer that has backed off resends its FIN only after this ACK.
    talk.app_reads_end()


def app_commits_fin(talk):
    app_reads_fin(talk)
    talk.app_commits_end()
    wait_until(lambda: unacknowledged(talk.peer) == 0, "the ACK of the peer's FIN")


def app_stores_fin(talk):
    talk.app_writes(100)
    talk.output_ended = True


def app_sends_fin(talk):
    talk.app_ends_output()


def peer_reads_fin(talk):
    talk.peer_reads()
    assert talk.peer.recv(1) == b""


PEER_CLOSES = [peer_sends_fin, app_reads_fin, app_commits_fin]
APP_CLOSES = [app_stores_fin, app_sends_fin, peer_reads_fin]
ORDERS = {"peer-first": PEER_CLOSES + APP_CLOSES, "app-first": APP_CLOSES + PEER_CLOSES,
          "crossed": [peer_sends_fin, *APP_CLOSES, *PEER_CLOSES[1:]]}


@pytest.mark.parametrize("fault", ["crash", "table-lost", "crash-then-table-lost"])
@pytest.mark.parametrize("order, done", [  # With the fifth step of peer-first the close is over.
    (order, done) for order in ORDERS for done in range(1, 5 if order == "peer-first" else 6)])
def test_a_close_finishes_across_a_fault(stage, order, done, fault):
    talk = stage.open()
    talk.exchange()
    for step in ORDERS[order][:done]:
        step(talk)
    if not talk.output_ended:
        talk.trace().assert_no_flags("F")
    stage.suffer(fault)
    if app_sends_fin in ORDERS[order][:done]:
        talk.app_ends_output()
    for step in ORDERS[order][done:]:
        step(talk)
    wait_until(talk.session.end_acknowledged, "the ACK of our FIN")
    talk.session.close()
    stage.rig.wait_status(live=0, held=0)
    trace = talk.trace()
    trace.assert_no_flags("RS")
    trace.assert_timestamps_never_fall()
    assert {each.end for each in trace.to_peer if "F" in each.flags} == {talk.written + 1}


@pytest.mark.parametrize("order, done", [("peer-first", 5), *((order, 6) for order in ORDERS)])
def test_a_crash_just_before_close_leaves_a_finished_session(stage, order, done):
    talk = stage.open()
    for step in ORDERS[order][:done]:
        step(talk)
    wait_until(talk.session.end_acknowledged, "the ACK of our FIN")
    try:
        stage.suffer()
    except PuppetError as error:
        assert error.code == "finished"
    else:
        talk.app_ends_output()
        wait_until(talk.session.end_acknowledged, "the ACK of our FIN")
        talk.session.close()
    peer_reads_fin(talk)
    stage.rig.wait_status(live=0, held=0)
    talk.trace().assert_no_flags("RS")


def test_each_half_works_on_after_the_other_has_closed(rig, address):
    stage = Stage(rig, address)
    upload, download = stage.open(), stage.open()
    for step in APP_CLOSES:
        step(upload)
    for step in PEER_CLOSES:
        step(download)
    for _ in range(2):
        stage.suffer()
        upload.app_ends_output()
        upload.exchange(up=500_000, down=0)
        download.app_reads_end()
        download.verify(up=0, down=500_000)
    upload.trace().assert_no_flags("RS")


def test_a_fin_is_not_acknowledged_until_it_is_committed(link, stage):
    peer, session = spliced(stage, link)
    peer.send(pattern(100, 200), flags="F.")
    assert session.read(101) == pattern(100, 200)
    session.commit(200)
    peer.expect(ack=200)
    session = stage.replace(session, input=200, output_end=100)
    assert session.read(1) == b""
    peer.listen()
    peer.trace().assert_no_ack_past(200)
    session.commit(200, input_ended=True)
    peer.expect(ack=201)


def test_a_fin_during_the_outage_reaches_the_replacement(tun, stage):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    stage.crash()
    stage.rig.wait_status(held=1)
    peer.send(flags="F.")
    peer.expect(ack=100, window=0)
    assert stage.replace(session, input=100).read(1) == b""
    peer.trace().assert_no_ack_past(100)


def test_a_fin_beyond_a_hole_does_not_end_the_input_early(tun, stage):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    peer.send(pattern(200, 300), seq=200, flags="F.")
    session = stage.replace(session, input=100)
    peer.listen()
    assert session.try_read() is None
    peer.send(pattern(100, 300), seq=100, flags="F.")
    assert session.read(201) == pattern(100, 300)


def test_our_lost_fin_is_sent_again_by_the_replacement(tun, stage):
    peer, session = stage.script(tun)
    carries_on(peer, session)
    peer.attentive = False
    session.end_output()
    peer.expect("F", seq=100)
    session = stage.replace(session, input=100, output_end=100, output_ended=True)
    assert not session.end_acknowledged()
    peer.attentive = True
    session.end_output()
    wait_until(session.end_acknowledged, "the ACK of our FIN")
    assert peer.got_fin and peer.stream == pattern(0, 100)


def test_a_late_repeat_of_the_peers_fin_is_acknowledged(link, stage):
    peer, session = spliced(stage, link)
    session.end_output()
    wait_until(session.end_acknowledged, "the ACK of our FIN")
    peer.send(flags="F.")
    assert session.read(1) == b""
    session.commit(100, input_ended=True)
    session.close()
    peer.expect(ack=101)
    stage.crash()
    peer.listen()
    peer.send(seq=100, flags="F.")
    peer.expect(ack=101, seq=101)
    peer.trace().assert_no_flags("RS")


@pytest.mark.parametrize("fin_queued", [False, True], ids=["unsent-data", "unsent-fin"])
@pytest.mark.parametrize("forked", [False, True], ids=["orphan", "forked-child"])
def test_an_old_socket_that_lingers_does_not_block_the_splice(rig, address, fin_queued, forked):
    stage = Stage(rig, address)
    talk = stage.open(options=[SMALL_RECEIVE_BUFFER])
    talk.exchange()
    talk.session.set_option(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
    peer_window_closed(talk, 50_000)
    if fin_queued:
        talk.app_ends_output()
    if forked:
        stage.app.fork()
    stage.app.process.kill_leader()
    rig.wait_status(held=1)
    stage.restart()
    talk.app_ends_output()
    peer_reads_fin(talk)
    talk.exchange(down=0)
    talk.trace().assert_no_flags("RS")


def test_a_peer_may_reconnect_from_the_same_port_at_once(stage):
    """Our side closed first, so it has the TIME_WAIT."""
    reuse = (socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    for _ in range(3):
        stage.capture = stage.rig.capture()
        talk = stage.accept(stage.rig.connect(source_port=40000, options=[reuse]),
                            lambda: stage.capture.trace(40000, reused=True))
        talk.exchange()
        stage.suffer()
        for step in ORDERS["app-first"]:
            step(talk)
        talk.session.close()
        talk.peer.close()
        stage.conversations.clear()


def test_a_repeated_fin_is_acknowledged_after_a_table_loss(rig, tun, stage):
    """The application closes without waiting for the peer's FIN."""
    peer, session = stage.script(tun)
    session.end_output()
    wait_until(session.end_acknowledged, "the ACK for our FIN")
    session.close()
    peer.send(flags="F.")
    peer.expect(ack=1)
    rig.drop_state()
    peer.listen()
    peer.send(seq=0, flags="F.")
    peer.expect(".", ack=1)
    assert not peer.was_reset

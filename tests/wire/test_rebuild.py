"""Sessions are rebuilt after the table, or all kernel state, is lost."""
import contextlib
import select
import time

import pytest

from harness import (LEGACY, REBUILDS, Offer, PuppetError, Session, Stage, expect_reset, pattern,
                     receive, wait_until)
from harness.rig import program
from support import (COMBINATIONS, KEEP_ALIVE, SMALL_RECEIVE_BUFFER, STATES, TCP_OPTIONS,
                     carries_on, input_in_flight, reset_by, say, set_tcp_options)


def talks_in_every_state(stage):
    talks = [stage.open(options=[SMALL_RECEIVE_BUFFER]) for _ in STATES]
    for talk, state in zip(talks, STATES):
        talk.exchange()
        state(talk)
    return talks


def verify_all(talks):
    for talk in talks:
        talk.session.pause(False)
        talk.verify()


@pytest.mark.parametrize("fault", REBUILDS)
@pytest.mark.parametrize("options", COMBINATIONS, ids=lambda each: "+".join(each) or "none")
def test_sessions_in_every_state_are_rebuilt(rig, address, options, fault):
    set_tcp_options(rig.net.terminal, options)
    stage = Stage(rig, address)
    talks = talks_in_every_state(stage)
    stage.suffer(fault, 0.3)
    verify_all(talks)
    stage.suffer("crash")  # A rebuilt entry is as good as the first.
    verify_all(talks)


@pytest.mark.parametrize("fault", REBUILDS)
def test_spliced_sessions_are_rebuilt_again_and_again(stage, fault):
    talks = talks_in_every_state(stage)
    stage.suffer("crash")
    stage.suffer(fault)
    stage.suffer(fault)
    verify_all(talks)


@pytest.mark.parametrize("fault", ["crash-then-table-lost", "reboot"])
@pytest.mark.parametrize("options", [TCP_OPTIONS, ()], ids=["modern", "legacy"])
def test_peers_with_default_timers_come_back_after_14_seconds(rig, options, fault):
    set_tcp_options(rig.net.terminal, options)
    stage = Stage(rig)
    talks = [*talks_in_every_state(stage), stage.open()]
    talks[-1].exchange()
    with stage.outage(fault, 14):
        talks[-1].peer_sends(100)
    verify_all(talks)


@pytest.mark.parametrize("fault", REBUILDS)
def test_output_to_a_silent_peer_flows_after_a_rebuild(stage, fault):
    talk = stage.open()
    talk.exchange()
    stage.suffer(fault)
    talk.verify(up=0)


@pytest.mark.parametrize("fault", REBUILDS)
@pytest.mark.parametrize("lost", ["iifname to-host", "iifname to-terminal"], ids=["data", "acks"])
def test_output_in_flight_is_neither_lost_nor_repeated(rig, stage, fault, lost):
    talk = stage.open()
    talk.exchange()
    with rig.net.dropping(lost):
        talk.app_writes(10_000)
        talk.session.progress()
        stage.suffer(fault)
    talk.verify()


@pytest.mark.parametrize("fault", REBUILDS)
def test_a_commit_whose_ack_was_lost_is_honoured(rig, stage, fault):
    talk = stage.open()
    talk.exchange()
    with rig.net.dropping("iifname to-host"):
        input_in_flight(talk)
        stage.suffer(fault)
    talk.verify()


@pytest.mark.parametrize("offer", [Offer(), LEGACY], ids=["modern", "legacy"])
def test_the_peer_is_answered_from_the_record_while_no_application_runs(link, stage, offer):
    peer, session = stage.script(link, offer)
    carries_on(peer, session)
    say(peer, session, 100, commit=False)
    stage.app.process.freeze()
    stage.rig.drop_state()
    peer.listen()
    peer.send(pattern(100, 200), seq=100)
    peer.expect(seq=lambda at: at > 100, ack=100, window=0)
    stage.crash()
    peer.send(pattern(200, 300))
    peer.expect(ack=100, window=0)
    session = stage.replace(session, input=100, output_begin=100, output_end=100)
    assert session.read(200) == pattern(100, 300)  # The peer did not have to send it again.
    peer.trace().assert_no_ack_past(100)
    carries_on(peer, session)
    peer.expect_open_window()


@pytest.mark.parametrize("committed_by", ["commit", "resume"])
def test_a_silent_peer_gets_its_window_from_past_a_lost_tables_seq(tun, stage, committed_by):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    say(peer, session, 100, commit=False)
    stage.crash()
    stage.rig.wait_status(held=1)
    peer.send(pattern(100, 200), seq=100)
    wl1 = peer.expect(window=0).seq
    assert wl1 > 0
    session = stage.replace(session, input=200 if committed_by == "resume" else 100)
    if committed_by == "commit":
        session.read(100)
        session.commit(200)
    peer.expect(ack=200, window=bool)
    stage.crash()
    stage.rig.drop_state()
    peer.listen()
    stage.replace(session, input=200)
    peer.expect(seq=lambda at: at > wl1, window=bool, timeout=5)


def test_a_frozen_application_keeps_a_peer_with_keep_alives_through_a_table_loss(rig, stage):
    talk = stage.open(options=KEEP_ALIVE)
    talk.exchange()
    stage.app.process.freeze()
    rig.drop_state()
    time.sleep(6)
    stage.app.process.thaw()
    talk.verify()


@pytest.mark.parametrize("fault", ["crash-then-table-lost", "reboot"])
def test_silent_peers_are_reset_on_time_if_no_application_returns(rig, fault):
    stage = Stage(rig, hold_seconds=4)
    talks = talks_in_every_state(stage)[:2]
    stage.crash()
    lost_at = time.monotonic()
    if fault == "reboot":
        stage.daemon.kill()
        rig.net.replace_host()
        rig.start_daemon()
        rig.net.host_up()
    else:
        rig.drop_state()
    assert select.select([each.peer for each in talks], [], [], 10)[0]
    assert time.monotonic() - lost_at >= 4
    for talk in talks:
        assert expect_reset(talk.peer) == b""
        talk.assert_only_commits_acknowledged()


@pytest.mark.parametrize("lossy", [False, True], ids=["clean", "lossy"])
def test_after_a_real_reboot_every_ticket_is_refused_and_its_peer_reset(rig, stage, lossy):
    """The fault "reboot" keeps the version records. A real one does not."""
    talks = [stage.open() for _ in range(20)]
    for talk in talks:
        talk.exchange(10, 10)
    with rig.net.dropping("iifname to-host"):
        talks[0].app_writes(100)  # So this peer is not where its stored output ends.
        stage.daemon.kill()
        stage.crash()
    rig.net.replace_host()
    (rig.dir / "control.sock.gateway.records").unlink()
    rig.start_daemon()
    rig.net.host_up()
    app = rig.start_puppet(listen=None)
    with rig.net.dropping() if lossy else contextlib.nullcontext():
        for talk in talks:
            with pytest.raises(PuppetError, match="rebooted"):
                talk.resume(app)
        time.sleep(2)
    if not lossy:
        assert len(select.select([each.peer for each in talks[1:]], [], [], 0)[0]) == 19
    for talk in talks:
        expect_reset(talk.peer)
        talk.assert_only_commits_acknowledged()


def test_the_table_is_lost_in_the_middle_of_a_transfer(rig, stage):
    talk = stage.open()
    talk.exchange()
    for _ in range(5):
        drop = rig.spawn(program("holdfast"), "drop-state", "--yes")
        while drop.running():
            talk.exchange(5 << 20, 5 << 20)
        assert drop.wait() == 0
    talk.verify()


@pytest.mark.parametrize("fault", REBUILDS)
def test_a_peer_that_left_unheard_ends_its_session(rig, stage, fault):
    talk = stage.open()
    talk.exchange()
    with rig.net.dropping():
        reset_by(talk.peer)
    with pytest.raises(PuppetError, match="ECONNRESET|reset_by_peer"):
        stage.suffer(fault)
        # The peer of an idle session that was adopted is sent nothing before the next output.
        if fault in ("table-lost", "table-lost-then-crash"):
            talk.session.write(b"x")
        talk.session.read(1)
    rig.wait_status(live=0, held=0)


@pytest.mark.parametrize("fault", REBUILDS)
def test_a_session_without_a_ticket_is_served_or_reset(rig, fault):
    stage = Stage(rig, hold_seconds=3)
    peer = rig.connect()
    port = peer.getsockname()[1]
    stage.suffer(fault)
    try:
        peer.sendall(b"hello")
    except ConnectionResetError:  # The hold time has passed already.
        return stage.capture.trace(port).assert_no_ack_past(0)
    session = wait_until(lambda: stage.app.try_accept() or select.select([peer], [], [], 0)[0],
                         "the session, or its reset")
    if isinstance(session, Session):
        session.write(session.read(5))
        assert receive(peer, 5) == b"hello"
    else:
        assert expect_reset(peer) == b""
    stage.capture.trace(port).assert_no_ack_past(0)


@pytest.mark.parametrize("fault", ["table-lost", "crash-then-table-lost"])
def test_a_window_that_was_shut_100_times_reopens_after_a_table_loss(rig, tun, fault):
    """With no output, each zero window takes a higher SEQ. The peer takes no window from below the
    last, and its empty probe looks like a keep-alive."""
    stage = Stage(rig)
    peer, session = stage.script(tun, LEGACY)
    peer.send(bytes(100))
    session.read(100)
    peer.listen(0.6)
    for committed in range(100):
        peer.send(bytes(100 - committed), seq=committed)
        wl1 = peer.expect(ack=committed, window=0).seq
        session.commit(committed + 1)
        peer.expect(ack=committed + 1)
    assert wl1 >= 99
    if fault == "crash-then-table-lost":
        stage.crash()
    rig.drop_state()
    if fault == "crash-then-table-lost":
        stage.replace(session, input=100)
    rig.wait_status(live=1)
    peer.listen(0)
    peer.send(seq=99)
    peer.expect(seq=lambda seq: seq > wl1, window=bool)


def test_the_ack_for_a_fin_is_repeated_after_a_table_loss(rig, tun):
    """Behind a zero window, a peer that has missed it may never repeat its FIN."""
    stage = Stage(rig)
    peer, session = stage.script(tun, LEGACY)
    session.end_output()
    wait_until(session.end_acknowledged, "the ACK for our FIN")
    peer.send(flags="F.")
    assert session.read(1) == b""
    session.commit(0, input_ended=True)
    peer.expect(ack=1)
    session.close()
    rig.drop_state()
    peer.listen(0)
    assert peer.expect(seq=1, ack=1).flags == "."
    assert not any(rig.status()["resets"].values())

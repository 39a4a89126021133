"""However long the application is away, up to 20 s, the peer sees only a stall."""
import socket
import threading
import time

import pytest

from harness import FAULTS, PORT, TERMINAL, Conversation, PuppetError, Stage, pattern, wait_until
from support import (KEEP_ALIVE, NO_DELAY, TCP_OPTIONS, carries_on, input_in_flight, say,
                     set_tcp_options, spliced)

MODERN_AND_LEGACY = pytest.mark.parametrize("options", [TCP_OPTIONS, ()], ids=["modern", "legacy"])


def user_timeout(seconds):
    return [(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, seconds * 1000)]


def three_peers(stage, options):
    """One stays idle, one has data in flight, and the last is for writing during the outage."""
    talks = [stage.open(options=options) for _ in range(3)]
    for talk in talks:
        talk.exchange()
    input_in_flight(talks[1])
    return talks


@MODERN_AND_LEGACY
@pytest.mark.parametrize("fault", ["crash", "crash-without-daemon"])
@pytest.mark.parametrize("retries, socket_options",
                         [(5, []), (15, KEEP_ALIVE), (15, user_timeout(30))],
                         ids=["five-retries", "keep-alive-1s", "user-timeout-30s"])
def test_impatient_peers_outlast_20_seconds(rig, options, fault, retries, socket_options):
    set_tcp_options(rig.net.terminal, options)
    rig.net.terminal.sysctl("ipv4.tcp_retries2", retries)
    stage = Stage(rig)
    talks = three_peers(stage, socket_options)
    with stage.outage(fault, 19):
        time.sleep(1)
        talks[2].peer_sends(5000)
    for talk in talks:
        talk.verify()


@MODERN_AND_LEGACY
def test_impatient_peers_outlast_a_frozen_application(rig, options):
    set_tcp_options(rig.net.terminal, options)
    rig.net.terminal.sysctl("ipv4.tcp_retries2", 5)
    stage = Stage(rig)
    talks = three_peers(stage, KEEP_ALIVE)
    stage.app.process.freeze()
    talks[2].peer_sends(5000)
    time.sleep(20)
    stage.app.process.thaw()
    for talk in talks:
        talk.assert_only_commits_acknowledged()
        talk.verify()


def test_a_10_second_user_timeout_is_outlasted_only_by_an_idle_peer(stage):
    """The documented exception: Linux gives up although every segment is answered."""
    idle, busy, _ = three_peers(stage, user_timeout(10))
    with stage.outage("crash", 20):
        stage.conversations.remove(busy)
    idle.verify()
    with pytest.raises(TimeoutError, match="Errno 110"):
        busy.peer.recv(1)
    busy.assert_only_commits_acknowledged()
    busy.trace().assert_no_flags("FS")


def test_peers_that_never_stop_sending_see_nothing_of_any_stage(rig, address):
    stage = Stage(rig, address)
    talks = [stage.open(options=[NO_DELAY]) for _ in range(8)]
    stopped = threading.Event()

    def chatter():
        while not stopped.wait(0.002):
            for talk in talks:
                talk.peer_sends(7)

    thread = threading.Thread(target=chatter)
    thread.start()
    try:
        for _ in range(2):
            with stage.outage("crash", 0.3):
                unspliced = rig.start_puppet(listen=address)
                time.sleep(0.3)
                stage.daemon.kill()
                time.sleep(0.3)
                unspliced.kill()
                for talk in talks:
                    talk.assert_only_commits_acknowledged()
            for talk in talks:
                goal = talk.read + 700
                talk.session.pump(read_to=goal)
                talk.session.wait_pumped(read_to=goal)
                talk.read = talk.committed = goal
    finally:
        stopped.set()
        thread.join()
    for talk in talks:
        talk.verify()


@pytest.mark.parametrize("probe", [(99, b""), (99, b"x"), (100, pattern(100, 101))],
                         ids=["empty", "old-byte", "new-byte"])
def test_every_probe_is_answered(link, stage, probe):
    peer, session = stage.script(link)
    say(peer, session, 100)
    stage.daemon.kill()
    stage.crash()
    if not probe[1]:  # By itself, a keep-alive without a byte can leave the window open.
        peer.send(b"x", seq=99)
        peer.expect(ack=100, window=0)
    peer.listen()
    for _ in range(20):
        peer.send(probe[1], seq=probe[0])
        peer.expect(ack=100, window=0)
        peer.listen(0.05)


def test_answers_do_not_feed_on_themselves(tun, stage):
    peer, session = stage.script(tun)
    carries_on(peer, session)
    stage.crash()
    peer.send(pattern(100, 200))
    assert len(peer.listen(2)) <= 10
    peer.room_until = peer.offered = peer.rcv_nxt  # Now it takes no segment but an exact one.
    peer.send(pattern(100, 200), seq=100)
    assert len(peer.listen(2)) <= 10


@pytest.mark.parametrize("waiting", [0, 100], ids=["idle", "uncommitted"])
def test_the_wake_up_is_repeated_until_the_peer_hears_it(tun, stage, waiting):
    peer, session = stage.script(tun)
    say(peer, session, 100)
    stage.crash()
    stage.rig.wait_status(held=1)
    first = 100 if waiting else 99  # A keep-alive without a byte can leave the window open.
    peer.send(pattern(first, 100 + waiting), seq=first)
    peer.expect(window=0)
    peer.attentive = False
    session = stage.replace(session, input=100 + waiting)
    peer.listen(1)
    peer.attentive = True
    peer.expect(ack=100 + waiting, window=bool)
    carries_on(peer, session)


def test_a_blackout_at_the_return_does_not_leave_peers_to_their_back_off(rig):
    """The peers here cannot retransmit in time: their timer is two minutes."""
    rig.net.terminal.ip("route change default via 198.18.0.1 rto_min 120s")
    stage = Stage(rig)
    talks = [stage.open() for _ in range(200)]
    for talk in talks:
        talk.exchange(100, 100)
    stage.crash()
    rig.wait_status(held=len(talks))
    for talk in talks:
        talk.peer_sends(100)
    wait_until(lambda: talks[-1].trace().to_peer[-1].window == 0, "the zero window")
    for talk in talks:
        talk.peer_sends(100)
    with rig.net.dropping(f"tcp sport {PORT}"):
        stage.restart()
    for talk in talks:
        talk.session.pump(read_to=talk.sent)
    for talk in talks:
        talk.session.wait_pumped(read_to=talk.sent)


def test_our_own_keep_alives_work_after_a_splice(tun, stage):
    peer, session = spliced(stage, tun)
    for option in KEEP_ALIVE:
        session.set_option(*option)
    peer.listen(6)
    carries_on(peer, session)
    peer.attentive = False
    with pytest.raises(PuppetError, match="ETIMEDOUT"):
        session.read(1)
    session.abort()
    stage.rig.wait_status(live=0, held=0)


@pytest.mark.parametrize("fault", FAULTS)
@MODERN_AND_LEGACY
def test_an_outbound_session(rig, options, fault):
    set_tcp_options(rig.net.terminal, options)
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 9000))
    upstream.listen()
    stage = Stage(rig, service=f'upstreams = ["{TERMINAL}:9000"]')
    session = stage.app.connect(f"{TERMINAL}:9000")
    peer, (_, port) = upstream.accept()
    talk = Conversation(peer, session, lambda: stage.capture.trace(9000, port))
    stage.conversations.append(talk)
    for _ in range(2):
        talk.exchange(100_000, 100_000)
        input_in_flight(talk)
        stage.suffer(fault, 0.3)
    talk.verify()

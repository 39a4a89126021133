"""Input that is lost on its way, from a peer that gets no SACK blocks."""
import time

import pytest

from harness import LEGACY, Stage, pattern, wait_until
from support import NO_DELAY, carries_on, idle, say, timers_of


@pytest.fixture
def stage(rig):
    return Stage(rig, ask_for_sack=True)


def fill_a_hole(peer, session):
    """[100, 200) arrives after [200, 500), and the application reads all of it."""
    say(peer, session, 100)
    peer.send(pattern(200, 500), seq=200)
    peer.listen()
    peer.send(pattern(100, 200), seq=100)
    assert session.read(400) == pattern(100, 500)


def test_what_lay_behind_a_hole_is_acknowledged_at_one_go(tun, stage):
    peer, session = stage.script(tun)
    fill_a_hole(peer, session)
    session.commit(300)
    session.write(pattern(0, 10))
    peer.expect(length=10, ack=100)
    session.commit(500)
    assert peer.expect(ack=lambda ack: ack > 100).ack == 500
    say(peer, session, 100, commit=False)
    session.commit(550)
    peer.expect(ack=550)


@pytest.mark.parametrize("crashed", [False, True], ids=["live", "held"])
def test_the_next_retry_is_told_of_a_commit_that_stops_short(tun, stage, crashed):
    peer, session = stage.script(tun)
    fill_a_hole(peer, session)
    session.commit(300)
    if crashed:
        stage.crash()
    peer.send(pattern(100, 200), seq=100)
    peer.expect(ack=300)
    peer.trace().assert_no_ack_past(300)


def test_the_last_ack_does_not_wait_for_the_end_of_the_input(tun, stage):
    peer, session = stage.script(tun)
    peer.send(pattern(100, 200), seq=100, flags="F.")
    peer.send(pattern(0, 100), seq=0)
    assert session.read(201) == pattern(0, 200)
    session.commit(200)
    peer.expect(ack=200)


def test_a_peer_without_sack_is_told_of_each_commit(tun, stage):
    peer, session = stage.script(tun, LEGACY)
    fill_a_hole(peer, session)
    session.commit(300)
    peer.expect(ack=300)
    carries_on(peer, session)


def test_linux_does_not_take_the_wait_at_a_hole_for_a_round_trip(rig, stage):
    """A sample of that wait would raise the smoothed round trip by an eighth of it."""
    talk = stage.open(options=[NO_DELAY])
    talk.exchange()
    idle(talk)
    before = timers_of(talk.peer).round_trip
    with rig.net.dropping("iifname to-terminal ip length > 1000"):
        talk.peer_sends(1448)
        for _ in range(8):
            talk.peer_sends(100)
        wait_until(lambda: any(each.end == talk.sent for each in talk.trace().from_peer),
                   "what follows the hole")
        time.sleep(2)
    talk.app_reads(1448 + 800)
    for offset in range(talk.read - 700, talk.read + 1, 100):
        talk.app_commits(offset)
    idle(talk)
    assert timers_of(talk.peer).round_trip < before + 2 / 8


def test_a_long_hole_draws_too_few_duplicate_acks_for_a_fast_recovery(tun, stage):
    """That would fill the hole at one segment a round trip."""
    peer, session = stage.script(tun, LEGACY)
    say(peer, session, 100)
    for start in range(10_000, 16_000, 1000):
        peer.send(pattern(start, start + 1000), seq=start)
    session.write(pattern(0, 10))
    peer.expect(length=10)
    acks = [each for each in peer.trace().to_peer if each.ack == 100 and not each.length]
    assert len(acks) <= 1 + 2

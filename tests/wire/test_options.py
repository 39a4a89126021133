"""Timestamps and SACK, carried from one socket to the next."""
import itertools
import time
from pathlib import Path

import pytest

from harness import FAULTS, Offer, Stage, pattern
from harness.segment import SACK_PERMITTED, distance
from support import carries_on, ignore_output, say, spliced


def paws_drops(namespace):
    return sum(count for name, count in namespace.counters().items() if "PAWS" in name)


def count_overtaken(segments):
    """By more than the one tick that PAWS forgives."""
    ticks = [distance(each.timestamps[0], segments[0].timestamps[0]) for each in segments]
    return sum(newest - tick > 1 for tick, newest in zip(ticks, itertools.accumulate(ticks, max)))


@pytest.mark.parametrize("modes", [(1, 2, 1), (2, 1, 2), (1, 0, 1)], ids=str)
def test_timestamps_keep_rising_whatever_the_new_sockets_clock(rig, address, modes):
    """Mode 1 adds a random offset to the clock and 2 none, so one step is forward and the other
    back. Mode 0 turns them off for new sockets, though the wire has agreed on them."""
    rig.net.host.sysctl("ipv4.tcp_timestamps", modes[0])
    stage = Stage(rig, address)
    talk = stage.open()
    talk.exchange()
    for mode in modes[1:]:
        with stage.outage("crash", 0.3):
            talk.peer_sends(100)
            rig.net.host.sysctl("ipv4.tcp_timestamps", mode)
        talk.verify(100_000, 100_000)
    # Each end rightly drops a segment that was overtaken, and no other. verify() has shown that
    # the host's were no more than that.
    assert paws_drops(rig.net.terminal) <= count_overtaken(talk.trace().to_peer)
    assert paws_drops(rig.net.host) <= count_overtaken(talk.trace().from_peer)


@pytest.mark.parametrize("fault", FAULTS)
def test_timestamps_keep_to_real_time(stage, fault):
    """Running ahead poisons the peer's PAWS as surely as falling behind."""
    talk = stage.open()
    talk.exchange()
    with stage.outage(fault, 1):
        talk.peer_sends(100)
    talk.verify()
    first, *rest = talk.trace().to_peer
    for each in rest:
        ticks = distance(each.timestamps[0], first.timestamps[0])
        assert abs(ticks - 1000 * (each.time - first.time)) < 5000


def test_every_segment_of_the_filters_echoes_the_peers_clock(link, stage):
    peer, session = stage.script(link)
    say(peer, session, 100)
    time.sleep(0.3)  # The peer's clock wraps here.
    stage.crash()
    peer.send(pattern(100, 200))
    peer.expect(window=0)
    session = stage.replace(session, input=100)
    assert session.read(100) == pattern(100, 200)
    carries_on(peer, session)
    trace = peer.trace()
    start = peer.offer.first_timestamp
    for each in trace.to_peer:
        elapsed = each.time - trace.segments[0].time
        assert 0 <= distance(each.timestamps[1], start) <= (elapsed + 1) * 1000


def test_a_peer_that_omits_its_timestamp_is_served(tun, stage):
    peer, session = stage.script(tun)
    peer.send(pattern(0, 100), timestamps=False)
    assert session.read(100) == pattern(0, 100)
    session.commit(100)
    peer.expect(ack=100)
    stage.crash()
    peer.send(pattern(100, 200), timestamps=False)
    peer.expect(ack=100, window=0)
    session = stage.replace(session, input=100)
    assert session.read(100) == pattern(100, 200)
    session.commit(200)
    peer.expect(ack=200, window=bool)
    peer.send(pattern(200, 300), timestamps=False)
    assert session.read(100) == pattern(200, 300)
    carries_on(peer, session)


@pytest.mark.parametrize("held", [False, True], ids=["live", "held"])
def test_an_old_duplicate_from_an_earlier_lap_is_not_kept(tun, stage, held):
    """Only its timestamp shows that it is not the next input."""
    peer, session = stage.script(tun)
    say(peer, session, 100)
    if held:
        stage.crash()
    old = peer.segment(b"?" * 100)
    old.options[8] = ((old.timestamps[0] - 30_000) % 2**32).to_bytes(4, "big") + old.options[8][4:]
    peer.inject(old)
    session = stage.replace(session, input=100)
    assert session.try_read() is None
    carries_on(peer, session)
    peer.expect_open_window()  # After a long outage it only pulses, until a commit.


@pytest.mark.parametrize("count", [1, 2, 3, 4])
def test_the_peers_sack_blocks_are_translated(rig, tun, address, count):
    rig.net.host.sysctl("ipv4.tcp_early_retrans", 0)
    stage = Stage(rig, address, ask_for_sack=True)
    peer, session = spliced(stage, tun, offer=Offer(mss=501))
    assert peer.agreed(4), "SACK is not offered"
    peer.attentive = False
    size = 501 - 12
    session.write(pattern(100, 100 + 9 * size))
    peer.expect(end=100 + 9 * size)
    blocks = tuple((100 + size * (2 * i + 1), 100 + size * (2 * i + 2)) for i in range(count))
    peer.send(sack=blocks, timestamps=count < 4)  # Four blocks leave no room for them.
    peer.expect(seq=100, length=size)
    counters = rig.net.host.counters()
    assert counters["TcpExtTCPSACKDiscard"] == 0
    assert f"sacked:{count}" in rig.net.host.run("ss", "-Htin")
    peer.attentive = True
    peer.expect_stream(pattern(0, 100 + 9 * size))


def test_sack_blocks_for_what_only_the_old_socket_sent_do_no_harm(rig, tun):
    stage = Stage(rig, ask_for_sack=True)
    peer, session = stage.script(tun)
    say(peer, session, 100)
    ignore_output(peer, session, 10_000)
    session = stage.replace(session, input=100, output_end=10_000)
    session.write(pattern(0, 3000))
    peer.send(sack=((2896, 4344), (7240, 10_000)))
    peer.attentive = True
    session.pump(write_to=10_000)
    peer.expect_stream(pattern(0, 10_000))
    assert stage.rig.net.host.counters()["TcpExtTCPSACKDiscard"] == 0


def test_timestamps_stay_honest_while_a_rebuild_gets_no_answer(rig, stage):
    talk = stage.open()
    talk.exchange()
    with rig.net.dropping("iifname to-terminal"):
        stage.suffer("crash-then-table-lost")
        time.sleep(5)
    talk.verify()


def test_sack_is_not_agreed_by_a_host_without_timestamps(rig, tun):
    rig.net.host.sysctl("ipv4.tcp_timestamps", 0)
    stage = Stage(rig, ask_for_sack=True)
    peer, session = stage.script(tun)
    assert not peer.agreed(SACK_PERMITTED)
    carries_on(peer, stage.replace(session))


def test_a_spliced_socket_does_not_keep_the_bbr_of_its_route(rig, stage):
    """BBR would take the filter's handshake for the path's round trip."""
    if "bbr" not in Path("/proc/sys/net/ipv4/tcp_available_congestion_control").read_text():
        pytest.skip("this kernel has not loaded BBR")
    route = rig.net.host.run("ip", "route", "show", "default").strip()
    rig.net.host.ip(f"route replace {route} congctl bbr")
    talk = stage.open()
    assert " bbr " in rig.net.host.run("ss", "-Htin")
    stage.suffer()
    talk.verify()
    assert " bbr " not in rig.net.host.run("ss", "-Htin")

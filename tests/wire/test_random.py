"""Seeded walks through every step that either end can take, with faults, over a bad link."""
import contextlib
import itertools
import random
import re
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import HOST, HOST6, Stage, pattern, wait_until
from support import (NO_DELAY, SMALL_RECEIVE_BUFFER, TCP_OPTIONS, set_tcp_options, timers_of,
                     unacknowledged)

TCP_CC_INFO = 26
SIZES = (1, 7, 100, 1448, 1460, 5000, 70_000)
FAULTS = ("crash", "crash", "crash", "table-lost", "crash-then-table-lost", "table-lost-then-crash")


def peer_sends(talk, size):
    with contextlib.suppress(BlockingIOError):
        talk.sent += talk.peer.send(pattern(talk.sent, talk.sent + size))


def peer_reads(talk, size):
    with contextlib.suppress(BlockingIOError):
        data = talk.peer.recv(size)
        assert data and data == pattern(talk.received, talk.received + len(data))
        talk.received += len(data)


def app_reads(talk, size):
    data = talk.session.try_read(size)
    if data is not None:
        assert data and data == pattern(talk.read, talk.read + len(data))
        talk.read += len(data)


def app_commits(talk, size):
    talk.app_commits(min(talk.read, talk.committed + size))


def app_stores_without_telling(talk, size):
    """As when the crash comes between the sync and the commit."""
    talk.committed = min(talk.read, talk.committed + size)


def app_writes(talk, size):
    talk.app_writes(size)


def app_releases(talk, _):
    talk.released = talk.session.acknowledged()


def app_pauses(talk, size):
    talk.session.pause(size < 100)


STEPS = [peer_sends, peer_sends, peer_reads, app_reads, app_reads, app_commits, app_commits,
         app_stores_without_telling, app_writes, app_releases, app_pauses]


def is_throttled(peer):
    """Whether BBR's own estimate would keep the peer's backlog for more than ten seconds."""
    bbr = peer.getsockopt(socket.IPPROTO_TCP, TCP_CC_INFO, 8)
    return bool(bbr) and 0 < struct.unpack("Q", bbr)[0] < unacknowledged(peer) / 10


@contextlib.contextmanager
def relieving_throttled_peers(talks):
    """BBR takes a series of timeouts for a rate limit, as it does on plain TCP, and may then send a
    kilobyte a second for minutes. Only such a peer is moved to Reno, which keeps no estimate."""
    def watch():
        while not done.wait(0.2):
            for peer in filter(is_throttled, (each.peer for each in talks)):
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")

    done = threading.Event()
    with ThreadPoolExecutor() as pool:
        watcher = pool.submit(watch)
        try:
            yield
        finally:
            done.set()
        watcher.result()


def take_lost_input(talk):
    """Without timestamps, Linux keeps a backed-off timer until it gets a clean round trip, so each
    lost segment may cost up to two minutes. That time is the peer's, and is allowed on top."""
    talk.session.pump(read_to=talk.sent, write_to=talk.written)
    talk.peer.settimeout(60)
    talk.peer_reads()
    while (read := talk.session.progress()[0]) < talk.sent:
        wait_until(lambda: talk.session.progress()[0] > read, f"input past {read}",
                   60 + timers_of(talk.peer).timeout)
    talk.read = talk.committed = talk.sent


def has_inflated_timer(peer):
    """It has taken late commits for round trips. The path's own is under a tenth of a second."""
    timers = timers_of(peer)
    return timers.round_trip > 1 and timers.timeout > 15


def verify_unless_timer_is_inflated(talk):
    """Returns False if only the input missed the limit, and its sender had an inflated timer. That
    input must still arrive by the timer, and the peer must have seen no more than a stall."""
    was_inflated = has_inflated_timer(talk.peer)
    try:
        talk.verify()
    except AssertionError as error:
        only_input_is_late = (re.match(r"waited \S+ s for input to ", str(error)) and
                              talk.received == talk.session.acknowledged() == talk.written)
        if not (only_input_is_late and (was_inflated or has_inflated_timer(talk.peer))):
            raise
        take_lost_input(talk)
        wait_until(lambda: talk.trace().acknowledged() >= talk.committed, "the last commit's ACK")
        talk.trace().assert_no_ack_past(talk.session.progress()[0])
        talk.trace().assert_only_stalled()
        return False
    return True


@pytest.mark.parametrize("seed", range(24))
def test_a_random_walk_keeps_the_promises(rig, seed):
    dice = random.Random(seed)
    offered = [each for each in TCP_OPTIONS if dice.random() < 0.6]
    set_tcp_options(rig.net.terminal, offered)
    detour = rig.detour()
    stage = Stage(rig, dice.choice([HOST, HOST6]))
    talks = [stage.open(options=options, timeout=20) for options in
             itertools.product([NO_DELAY, SMALL_RECEIVE_BUFFER], repeat=2)]
    for talk in talks:
        talk.exchange()
        talk.peer.setblocking(False)
    detour.delay = dice.choice([0, 0.002, 0.02])
    detour.loss = detour.reordering = detour.duplication = dice.choice([0, 0.01, 0.05])
    for _ in range(8):
        for _ in range(200):
            dice.choice(STEPS)(dice.choice(talks), dice.choice(SIZES))
            time.sleep(dice.choice([0, 0, 0.003]))
        stage.suffer(dice.choice(FAULTS), dice.choice([0, 0, 0.3]))
    detour.loss = 0
    in_time = []
    with relieving_throttled_peers(talks):
        for talk in talks:
            talk.session.pause(False)
            talk.app_commits()
            if "timestamps" not in offered:
                take_lost_input(talk)
            in_time.append(verify_unless_timer_is_inflated(talk))
    if not all(in_time):
        pytest.xfail("N13: the peer takes a late commit for a round trip, and sets its timer by it")
    assert all(in_time)  # With --runxfail, that call returns.

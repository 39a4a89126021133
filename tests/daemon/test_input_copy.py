"""Bulk input is copied into blocks, and the rest into chunks. A replacement cannot tell, and it
gets the copy even if the table was lost meanwhile."""
import os
import re
import socket
from pathlib import Path

import pytest

from harness import Stage, wait_until
from harness.rig import program
from operating import ask, reload, start_other_daemon

BLOCK = 16 << 10


def room_taken(rig):
    return ask(rig, "status")["input_copy"]["bytes"]


def with_uncommitted(stage, *writes):
    # The peer sends all of it, write by write, without waiting for an ACK or a timer.
    stage.rig.net.terminal.ip(
        "route change default via 198.18.0.1 initcwnd 200 rto_min 120s congctl reno")
    stage.rig.net.terminal.sysctl("ipv4.tcp_early_retrans", 0)  # A loss probe counts as a retry.
    talk = stage.open(options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
                               (socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)])
    talk.exchange(1, 1)
    for count in writes:
        talk.peer_sends(count)
        talk.app_reads(count)
    return talk


def resume_from_the_copy_alone(stage):
    with stage.rig.net.dropping():
        stage.restart()
        for talk in stage.conversations:
            talk.app_reads(talk.sent - talk.committed)
    for talk in stage.conversations:
        talk.app_commits()
        talk.verify()
    wait_until(lambda: room_taken(stage.rig) == 0, "the copy to be erased")


@pytest.mark.parametrize("committed", [0, BLOCK - 1, BLOCK, 2 * BLOCK + 1500])
@pytest.mark.parametrize("writes", [(60_000,), (100, 59_900), (9000, 700, 1, 50_299), (1400,) * 30],
                         ids=["large", "small-first", "large-first", "many-small"])
def test_input_is_carried_from_any_commit_point(stage, writes, committed):
    talk = with_uncommitted(stage, *writes)
    talk.app_commits(talk.committed + committed)
    left = talk.sent - talk.committed
    assert left <= room_taken(stage.rig) < left + 2 * BLOCK
    stage.crash()
    resume_from_the_copy_alone(stage)


def test_bulk_input_leaves_room_for_small_requests(rig):
    stage = Stage(rig, top="input_copy_mib = 1")
    uploads = [with_uncommitted(stage, 60_000) for _ in range(24)]  # More than there is room for.
    requests = [with_uncommitted(stage, 2000) for _ in range(4)]
    stage.crash()
    with rig.net.dropping():
        stage.restart()
        for talk in requests:
            talk.app_reads(2000)
        for talk in uploads:
            talk.app_reads(BLOCK // 2)


@pytest.mark.parametrize("moved", [False, True], ids=["kept", "moved"])
def test_a_full_copy_still_takes_each_sessions_first_segment(rig, moved):
    """Only an ACK for a whole segment wakes a Linux peer that has backed off."""
    stage = Stage(rig, top="input_copy_mib = 1")
    for _ in range(170):  # More than there is room for.
        with_uncommitted(stage, 7000)
    if moved:
        reload(rig, top="max_sessions = 5000\ninput_copy_mib = 1")
    late = [with_uncommitted(stage, 7000) for _ in range(170)]
    stage.crash()
    stage.conversations = late
    with rig.net.dropping():
        stage.restart()
        for talk in late:
            talk.app_reads(1448)


@pytest.mark.parametrize("writes, committed", [((300,), 0), ((1400,) * 5, 1500), ((100, 59_900), 0),
                                               ((60_000,), 2 * BLOCK + 1500)])
def test_the_copy_outlives_the_table(rig, stage, writes, committed):
    talk = with_uncommitted(stage, *writes)
    talk.app_commits(talk.committed + committed)
    stage.crash()
    rig.drop_state()
    resume_from_the_copy_alone(stage)


def test_input_that_came_in_the_outage_outlives_a_move_and_two_tables(rig, stage):
    talk = with_uncommitted(stage)
    stage.crash()
    talk.peer_sends(500)
    wait_until(lambda: room_taken(rig) > 0, "the request to be copied")
    reload(rig, top="input_copy_mib = 2")
    rig.drop_state()
    rig.drop_state()
    resume_from_the_copy_alone(stage)


def test_a_lost_table_leaves_nothing_of_a_copy_that_was_committed(rig, stage):
    with_uncommitted(stage, 5000)
    stage.crash()
    resume_from_the_copy_alone(stage)
    stage.crash()
    rig.drop_state()
    assert room_taken(rig) == 0
    stage.restart()
    stage.conversations[0].verify()


def test_blocks_cross_a_layout_change(rig, stage):
    with_uncommitted(stage, 60_000)
    stage.crash()
    stage.daemon.terminate()
    start_other_daemon(rig, program("holdfast-next-version"))
    resume_from_the_copy_alone(stage)


def test_a_reset_session_gives_its_blocks_back(rig, stage):
    talk = with_uncommitted(stage, 60_000)
    assert room_taken(rig) >= 60_000
    talk.session.abort()
    assert room_taken(rig) == 0


@pytest.mark.parametrize("mib", [128, 64, 1])
def test_small_input_crosses_a_move_to_a_table_with_as_many_slots_or_fewer(rig, mib):
    stage = Stage(rig, top="max_sessions = 4096\ninput_copy_mib = 128")
    for count in range(12):
        with_uncommitted(stage, 300, 1 + 400 * count)
    stage.crash()
    reload(rig, top=f"max_sessions = 4000\ninput_copy_mib = {mib}")
    resume_from_the_copy_alone(stage)


def test_a_move_leaves_no_input_in_the_daemons_memory(rig, stage):
    card = b"CARD=4111111111111111;"
    talks = [stage.open() for _ in range(20)]
    for size, talk in enumerate(talks):
        talk.peer.sendall(card * (1 + 20 * size))
        talk.session.read(len(card) * (1 + 20 * size))
    stage.crash()
    for size in (5000, 6000):
        reload(rig, top=f"max_sessions = {size}\ninput_copy_mib = 8")
    stage.daemon.freeze()
    regions = [(int(begin, 16), int(end, 16)) for begin, end in re.findall(
        r"^(\w+)-(\w+) rw-p", Path(f"/proc/{stage.daemon.pid}/maps").read_text(), re.M)]
    # The limit leaves out a sanitizer's shadow.
    with open(f"/proc/{stage.daemon.pid}/mem", "rb", 0) as memory:
        assert not any(card in os.pread(memory.fileno(), end - begin, begin)
                       for begin, end in regions if end - begin <= 64 << 20)

"""The application returns just before an impatient peer's last retry."""
import time

import pytest

from harness import Stage
from support import NO_DELAY, TCP_OPTIONS, set_tcp_options


@pytest.mark.parametrize("options", [TCP_OPTIONS, ()], ids=["modern", "legacy"])
@pytest.mark.parametrize("lacking", ["table", "copy"])
def test_an_impatient_peer_is_kept_waiting_for_input_that_only_it_has(rig, options, lacking):
    """Linux retransmits at about 7 and 13 s, and gives up at the second behind an open window."""
    set_tcp_options(rig.net.terminal, options)
    rig.net.terminal.sysctl("ipv4.tcp_retries2", 5)
    stage = Stage(rig, top="input_copy_mib = 1")
    talks = [stage.open() for _ in range(150 if lacking == "copy" else 1)]
    for talk in talks:
        talk.exchange(1, 1)
    for talk in talks:
        talk.peer_sends(10_000)
    time.sleep(1)  # Linux starts to count only with a timeout behind an open window.
    with stage.outage("crash"):
        time.sleep(7)
        if lacking == "table":
            rig.drop_state()
    for talk in talks:
        talk.verify()


def test_a_peer_that_is_past_its_limit_outlasts_a_slow_commit_after_quick_ones(rig):
    """Partial ACKs leave Linux in one recovery, so it forgives only one timeout after each."""
    rig.net.terminal.sysctl("ipv4.tcp_retries2", 3)
    rig.detour().delay = 0.02  # So that the peer has not reacted to one commit before the next.
    stage = Stage(rig)
    talk = stage.open(options=[NO_DELAY])
    talk.exchange(1, 1)
    time.sleep(1)
    talk.exchange(1, 1)
    for _ in range(3):
        talk.peer_sends(1000)  # Too long to be merged in a retransmission.
    stage.suffer("crash", 3)
    talk.app_reads(3000)
    talk.app_commits(talk.read - 2000)
    talk.app_commits(talk.read - 1000)
    time.sleep(3)
    talk.app_commits()
    talk.verify()

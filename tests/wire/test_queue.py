"""The queue of a large recovery, with a real daemon. Its rate is judged in pacer_test.cpp."""
import time

import pytest

from harness import Stage, wait_until
from harness.hooks import EGRESS, Hook

# So many stay held with input waiting, which keeps the meter on however long the test takes.
CROWD = 260
# On a busy machine a session's turn, or the end of its pacing, can come before the test has looked.
TRIES = 10


@pytest.fixture
def paced(rig):
    """A stage whose meter is on, and conversations that are each resumed when they are asked for,
    with a request that was just read."""
    stage = Stage(rig, hold_seconds=600)
    crowd = [stage.open() for _ in range(CROWD)]
    for talk in crowd:
        talk.exchange(1, 1)

    def resumed():
        senders = crowd
        for _ in range(TRIES):
            stage.conversations = []
            talk = stage.open()
            talk.exchange(1, 1)
            stage.crash()
            for each in senders + [talk]:
                each.peer_sends(7)
            senders = []
            wait_until(lambda: "will be paced" in stage.daemon.output(), "the meter")
            # A commit is left to reopen the window of a peer that has retried for long.
            wait_until(lambda: sum(each.length == 7 for each in talk.trace().from_peer) > 3,
                       "retries")
            stage.restart()
            talk.app_reads(7)
            yield talk

    yield stage, resumed()


def has_reopened(talk):
    return any(each.ack == talk.committed and each.window for each in talk.trace().to_peer)


def test_a_first_reply_leaves_alone_and_the_reopening_follows(paced):
    _, talks = paced

    def replies_behind_a_zero_window(talk):
        talk.committed = talk.read
        talk.session.commit(talk.read, reply_follows=True)
        talk.app_writes(5)
        talk.peer_reads()
        return next(each for each in talk.trace().to_peer if each.length == 5).window == 0

    talk = next(filter(replies_behind_a_zero_window, talks))
    wait_until(lambda: has_reopened(talk), "the reopening")
    talk.verify()


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_queued_session_is_reopened_without_the_daemon(paced, fault):
    """Its peer has nothing more to send, so it never probes, and the application is silent too."""
    stage, talks = paced

    def is_left_in_the_queue(talk):
        stage.daemon.freeze()
        talk.app_commits()
        if not has_reopened(talk):
            return True
        stage.daemon.thaw()
        time.sleep(1)  # In which the daemon renews the meter.
        return False

    talk = next(filter(is_left_in_the_queue, talks))
    if fault == "kill":
        stage.daemon.kill()
    wait_until(lambda: has_reopened(talk), "the reopening")
    talk.verify()


def test_a_wait_for_credit_ends_by_itself(rig, paced):
    """The meter stays on with no credit, and the daemon gives no turn."""
    stage, talks = paced

    def waits_and_is_then_served(talk):
        stage.daemon.freeze()
        with Hook(rig, EGRESS).meter_exhausted():
            talk.committed = talk.read
            talk.session.commit(talk.read, reply_follows=True)
            talk.app_writes(5)
            has_waited = not any(each.length == 5 for each in talk.trace().to_peer)
            wait_until(lambda: has_reopened(talk), "the reopening", 60)
            talk.peer_reads()
        stage.daemon.thaw()
        return has_waited

    next(filter(waits_and_is_then_served, talks)).verify()

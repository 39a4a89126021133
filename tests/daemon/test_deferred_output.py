"""A reply that waits its turn in a paced recovery, while the application does nothing at all."""
import time

from harness import Stage, wait_until
from operating import EGRESS, Hook

CROWD = 260  # So many stay held with input waiting, which keeps the meter on.
LONGEST_PACING = 19.99


def test_a_reply_outlasts_its_wait_although_the_application_is_blocked(rig):
    """Linux gives a socket up after tcp_retries2 refused tries with no ACK, at two a second.
    The wait is as long as pacing can be."""
    rig.net.host.sysctl("ipv4.tcp_retries2", 3)
    stage = Stage(rig, hold_seconds=600)
    talk, *crowd = [stage.open() for _ in range(1 + CROWD)]
    stage.conversations = [talk]
    for each in [talk, *crowd]:
        each.exchange(1, 1)
    stage.crash()
    for each in [talk, *crowd]:
        each.peer_sends(7)
    wait_until(lambda: "will be paced" in stage.daemon.output(), "the meter")
    wait_until(lambda: sum(each.length == 7 for each in talk.trace().from_peer) > 3, "retries")
    restarted_at = time.monotonic()
    stage.restart()
    talk.app_reads(7)
    stage.daemon.freeze()
    with Hook(rig, EGRESS).meter_exhausted():
        talk.committed = talk.read
        talk.session.commit(talk.read, reply_follows=True)
        talk.app_writes(5)
        wait_until(lambda: talk.session.progress()[1] == talk.written, "the write")
        stage.app.process.freeze()
        wait_until(lambda: any(each.length == 5 for each in talk.trace().to_peer), "the reply", 60)
        assert time.monotonic() - restarted_at >= LONGEST_PACING
        stage.app.process.thaw()
    stage.daemon.thaw()
    talk.verify()

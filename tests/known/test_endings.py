"""Sessions that are reset and should not be, or the other way round."""
import select

from harness import Stage, expect_reset
from known import PROMPTLY, known_issue


@known_issue("K44", "with daemon and application away, nothing resets a silent peer", checks=2)
def test_a_silent_peer_is_reset_while_daemon_and_application_stay_away(rig):
    stage = Stage(rig, hold_seconds=2)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    assert select.select([talk.peer], [], [], 2 + PROMPTLY)[0], "the peer was told nothing"
    expect_reset(talk.peer)

"""A hold does not end while an admitted store's recovery is under way, or keeps being cut short."""
import select

import pytest

from harness import Stage, expect_reset, wait_until
from operating import SMALL

HOLD = 8  # Longer than any start of a puppet.


def is_readable(peer):
    return bool(select.select([peer], [], [], 0)[0])


@pytest.fixture
def outage(rig):
    """Two held sessions, and a later connection that no store has. Its reset shows that their own
    hold time is over."""
    stage = Stage(rig, top=SMALL, hold_seconds=HOLD)
    reached, waiting = stage.open(), stage.open()
    for each in reached, waiting:
        each.exchange()
    stage.crash()
    rig.wait_status(held=2)
    return stage, reached, waiting, rig.connect()


def test_a_crash_loop_keeps_the_sessions_that_it_never_reaches(rig, outage):
    stage, reached, waiting, unstored = outage

    def crash_again():
        app = rig.start_puppet(listen=None)
        reached.resume(app)
        app.kill()
        return is_readable(unstored)

    wait_until(crash_again, "the end of the hold time")
    expect_reset(unstored)
    stage.restart()
    waiting.verify()


def test_so_does_a_hang_and_a_takeover_then_saves_them(rig, outage):
    stage, reached, waiting, unstored = outage
    hung = rig.start_puppet(listen=None)
    reached.resume(hung)
    hung.process.freeze()
    expect_reset(unstored)
    waiting.resume(rig.start_puppet(listen=None, if_taken="take_over"))
    waiting.verify()


def test_the_next_daemon_and_table_know_of_a_hung_recovery(rig, outage):
    stage, reached, waiting, _ = outage
    hung = rig.start_puppet(listen=None)
    reached.resume(hung)
    hung.process.freeze()
    stage.daemon.kill()
    rig.start_daemon()
    rig.drop_state()
    expect_reset(rig.connect())
    hung.kill()
    stage.restart()
    waiting.verify()


def test_a_session_that_the_store_lacks_is_reset_after_the_recovery(rig, outage):
    _, reached, lacking, unstored = outage
    app = rig.start_puppet(listen=None)
    reached.resume(app)
    expect_reset(unstored)
    assert not is_readable(lacking.peer)
    app.finish_recovery()
    expect_reset(lacking.peer)
    reached.verify()


def test_the_hold_ends_once_the_application_stays_away(rig, outage):
    _, reached, waiting, _ = outage
    app = rig.start_puppet(listen=None)
    reached.resume(app)
    app.kill()
    expect_reset(waiting.peer)


def test_starts_that_are_not_admitted_extend_nothing(rig, outage):
    _, reached, waiting, _ = outage

    def start_again():
        app = rig.start_puppet(listen=None)
        app.dry_run(reached.session.ticket, **reached.position())
        app.kill()
        return is_readable(waiting.peer)

    wait_until(start_again, "the reset")
    expect_reset(waiting.peer)

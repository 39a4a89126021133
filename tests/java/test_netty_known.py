"""Open bugs of the Netty channel. The mark is that of tests/known, whose README.md explains it."""
import select

import pytest
from harness.rig import program

from tills import Tills, expect, seems_silent_during, send


@pytest.mark.xfail(reason="U90: a sync counts as a stall only after 0.25 s", strict=False)
def test_a_short_idle_check_does_not_take_a_disk_stall_for_the_peers_silence(rig):
    stalled = rig.dir / "stalled"
    rig.env.update(LD_PRELOAD=program("../lib/libstalled-disk.so"), STALLED=str(stalled))
    site = Tills(rig, "reader-idle")
    peer = site.connect()
    stalled.touch()
    send(peer, "wait stalled,say approved")
    site.wait("past stalled")
    try:
        assert not seems_silent_during(site, peer, 2)
    finally:
        stalled.unlink()


@pytest.mark.xfail(reason="NT16: a crash ends a pause",
                   strict=False)  # On a busy machine the reply may come after the wait.
def test_a_pause_outlasts_a_crash(rig):
    site = Tills(rig)
    peer = site.connect()
    send(peer, "pause,say paused")
    expect(peer, "paused")
    site.crash()
    send(peer, "say too soon")
    site.sync()
    assert select.select([peer], [], [], 5)[0] == []


@pytest.mark.xfail(reason="U33: a future that the program drops hides its stage's exception",
                   strict=True, raises=AssertionError)
def test_a_stage_that_throws_on_a_dropped_future_commits_nothing(rig):
    site = Tills(rig)
    culprit, other = site.connect(), site.connect()
    send(culprit, "forget inline,say done")
    select.select([culprit], [], [], 60)
    send(other, "own-rows")
    expect(other, "rows 0")

"""Open bugs of the Netty channel. The mark is that of tests/known, whose README.md explains it."""
import select

import pytest

from tills import Tills, expect, send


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

"""Open bugs of the Netty channel. The mark is that of tests/known, whose README.md explains it."""
import select

import pytest
from harness import PORT, wait_until
from harness.rig import program

from tills import Tills, expect, seems_silent_during, send


@pytest.mark.xfail(reason="L10: after a crash, channelInactive waits for an unreachable peer",
                   strict=False)  # On a busy machine it has run before the kill.
def test_a_crash_just_after_closing_an_unreachable_terminal_does_not_delay_its_end(rig):
    site = Tills(rig)
    gone, other = site.connect(), site.connect()
    send(gone, "name gone,say named")
    expect(gone, "named")
    with rig.net.dropping(f"tcp dport {gone.getsockname()[1]} tcp sport {PORT}"):
        send(other, "kick gone,say kicked")
        expect(other, "kicked")
        first = site.server
        site.crash()
        wait_until(lambda: "inactive gone" in first.output() + site.server.output(), "its end", 5)


@pytest.mark.xfail(reason="U90: a peer that waits for a stalled disk seems silent", strict=False)
def test_an_idle_check_does_not_take_a_disk_stall_for_the_peers_silence(rig):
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

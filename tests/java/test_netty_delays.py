"""The host's own delays are not the peer's silence, and a pause is no hang. See Idlers.java."""
import select
import time

from harness import PORT, wait_until
from harness.rig import program

from tills import Tills, expect, seems_silent_during, send


def silences(site):
    """For how many milliseconds each idle event has come after the last reply."""
    return [int(line.split()[1]) for line in site.server.output().splitlines()
            if line.startswith("idle ")]


def test_the_peers_silence_counts_from_the_end_of_a_slow_step(rig):
    site = Tills(rig, "group", "times-idle")
    peer = site.connect()
    send(peer, "dawdle,say approved")
    expect(peer, "approved")
    wait_until(lambda: silences(site), "an idle event", 60)
    assert silences(site)[0] >= 300


def test_an_idle_check_does_not_take_a_disk_stall_for_the_peers_silence(rig):
    stalled = rig.dir / "stalled"
    rig.env.update(LD_PRELOAD=program("../lib/libstalled-disk.so"), STALLED=str(stalled))
    site = Tills(rig, "slow-idle")
    peer = site.connect()
    stalled.touch()
    send(peer, "wait stalled,say approved")
    site.wait("past stalled")
    try:
        assert not seems_silent_during(site, peer, 4)
    finally:
        stalled.unlink()
    expect(peer, "approved")
    site.wait("silent", site.server.output().count("silent") + 1)


def test_stalls_that_come_in_every_period_do_not_hide_a_silent_peer(rig):
    stalled = rig.dir / "stalled"
    rig.env.update(LD_PRELOAD=program("../lib/libstalled-disk.so"), STALLED=str(stalled))
    site = Tills(rig, "slow-idle")
    _, busy = site.connect(), site.connect()

    def is_noticed_after_a_stall():
        stalled.touch()
        send(busy, "say approved")
        time.sleep(0.4)
        stalled.unlink()
        expect(busy, "approved")
        time.sleep(0.8)
        return "silent" in site.server.output()

    wait_until(is_noticed_after_a_stall, "an idle event", 60)


def test_a_peer_is_not_silent_while_its_first_message_waits_for_its_turn(rig):
    site = Tills(rig, "group", "slow-idle")
    first = site.connect()
    send(first, "wait gate")
    site.wait("at gate")
    second = rig.connect(timeout=60)
    send(second, "say welcome")
    expect(second, "hello")
    assert not seems_silent_during(site, second, 4)
    site.open("gate")
    expect(second, "welcome")


def test_the_step_limit_does_not_count_a_message_that_waits_in_a_paused_channel(rig):
    site = Tills(rig, "step-limit")
    paused, other = site.connect(), site.connect()
    send(paused, "pause,say paused", "say next")
    expect(paused, "paused")
    assert select.select([paused], [], [], 4)[0] == []
    send(other, f"unpause {paused.getsockname()[1]}")
    expect(paused, "next")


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

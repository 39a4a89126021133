"""When a Netty channel opens and closes, and who is blamed. Tills.java has the commands."""
import itertools
import contextlib
import os
import select
import time

import pytest
from harness import HOST, HOST6, PORT, expect_reset, wait_until

from jvm import java, wait_for
from tills import Tills, expect, read_line, reset, seems_silent_during, send, unacknowledged

threads = pytest.mark.parametrize("variant", ["inline", "group"])


@threads
def test_the_first_broadcasts_after_a_restart_reach_every_session(rig, variant):
    site = Tills(rig, variant)
    peers = [site.connect() for _ in range(200)]
    site.server.kill()
    send(peers[0], "all block")
    site.start("announce")
    for peer in peers:
        assert {read_line(peer), read_line(peer)} == {"back", "block"}


def test_a_timer_on_another_thread_waits_for_the_slowest_channel_active(rig):
    site = Tills(rig, "group")
    early, late = site.connect(), site.connect()
    send(late, "name late,say ok")
    expect(late, "ok")
    site.crash("staggered")
    site.wait("at late")
    assert select.select([early], [], [], 0.5)[0] == []
    site.open("late")
    expect(early, "news")
    expect(late, "news")


def test_timers_do_not_take_the_wait_for_pipelines_for_the_silence_of_peers(rig):
    site = Tills(rig, "loads")
    peers = [rig.connect(timeout=60) for _ in range(100)]
    for peer in peers:
        expect(peer, "hello")
    site.crash("gated", "watchdog")
    for peer in peers:
        send(peer, "say here")
    wait_until(lambda: not any(map(unacknowledged, peers)), "the acknowledgments", 60)
    site.open("load")
    site.wait("the peer was", len(peers))
    if "the peer was silent" in site.server.output():
        # Only on a machine so busy that the server has stopped waiting for the pipelines.
        wait_until(lambda: "channelActive has not finished" in site.server.output(), "a reason")


@pytest.mark.parametrize("how", ["cancels", "asks-first"])
def test_a_timer_that_has_waited_for_the_input_does_not_run_if_that_cancels_it(rig, how):
    site = Tills(rig, "loads")
    peer = site.connect()
    site.crash("gated", "watchdog", how)
    send(peer, "say here")
    wait_until(lambda: not unacknowledged(peer), "the acknowledgment", 60)
    site.open("load")
    expect(peer, "here")
    send(peer, "say again")
    expect(peer, "again")
    assert "the peer was heard" not in site.server.output()


@pytest.mark.parametrize("how", ["cancels", "leaves-it"])
def test_such_a_timer_also_waits_for_a_handler_on_another_thread(rig, how):
    site = Tills(rig, "group", "loads")
    peer = site.connect()
    site.crash("gated", "watchdog", "on-loop", "slow-read", how)
    send(peer, "say here")
    wait_until(lambda: not unacknowledged(peer), "the acknowledgment", 60)
    site.open("load")
    site.wait("at read")
    assert select.select([peer], [], [], 0.5)[0] == []
    site.open("read")
    expect(peer, "here")
    if how == "leaves-it":
        site.wait("the peer was")
    assert "the peer was silent" not in site.server.output()


def test_a_timer_does_not_wait_for_the_step_that_set_it_and_waits_for_it(rig):
    peer = Tills(rig).connect()
    send(peer, "answer timer", "say next")
    expect(peer, "rang", "next")


@pytest.mark.parametrize("check", ["reader-idle", "all-idle", "own-idle"])
def test_a_peer_is_not_silent_while_its_messages_wait_behind_slow_steps(rig, check):
    """There are so many that the library has stopped reading."""
    site = Tills(rig, "group", check)
    peer = site.connect()
    send(peer, "wait first", "wait second", *["say more"] * 1000)
    site.wait("at first")
    assert not seems_silent_during(site, peer, 1)
    before = site.server.output().count("silent")
    site.open("first")
    site.wait("at second")
    assert not seems_silent_during(site, peer, 1)
    assert site.server.output().count("silent") == before
    site.open("second")
    expect(peer, *["more"] * 1000)
    site.wait("silent", site.server.output().count("silent") + 1)


def test_a_close_outside_any_step_drops_no_message_that_waits(rig):
    site = Tills(rig, "group")
    peer = site.connect()
    send(peer, "wait first,stray-close,wait second", "say one", "say two")
    wait_until(lambda: not unacknowledged(peer), "the acknowledgment", 60)
    site.open("first")
    site.wait("at second")
    site.sync()
    site.open("second")
    expect(peer, "one", "two")
    assert peer.recv(1) == b""


def test_an_idle_check_that_has_waited_ends_with_its_handler(rig):
    site = Tills(rig, "group", "reader-idle")
    peer = site.connect()
    send(peer, "wait gate", "unwatch", "say done")
    site.wait("at gate")
    assert not seems_silent_during(site, peer, 1)
    site.open("gate")
    expect(peer, "done")
    assert not seems_silent_during(site, peer, 2)


def test_a_channel_has_the_address_that_its_terminal_dialled(rig):
    site = Tills(rig, "wildcard")
    peer = site.connect()
    send(peer, "address")
    expect(peer, f"/{HOST}:{PORT}")
    site.crash()
    send(peer, "address")
    expect(peer, f"/{HOST}:{PORT}")


def test_a_bare_port_serves_both_families_and_an_ipv4_wildcard_only_its_own(rig):
    site = Tills(rig, "wildcard")
    old = site.connect()
    with pytest.raises(ConnectionRefusedError):
        rig.connect(HOST6, timeout=60)
    site.crash("port-only")
    site.sync()
    new = rig.connect(HOST6, timeout=60)
    expect(new, "hello")
    site.crash("port-only", "-Djava.net.preferIPv6Addresses=true")
    for peer in old, new, site.connect():
        send(peer, "say served")
        expect(peer, "served")


def test_a_timer_that_sets_the_state_does_not_starve_a_slower_message(rig):
    peer = Tills(rig, "beats").connect()
    send(peer, "name slow,pool dawdle,say done")
    expect(peer, "done")


def test_kills_do_not_count_against_the_message_of_a_paused_channel(rig):
    site = Tills(rig)
    peers = [site.connect() for _ in range(3)]
    for peer in peers:
        send(peer, "name paused,pause,say ok", "say paid")
        expect(peer, "ok")
    for _ in range(4):
        site.sync()
        site.crash()
    operator = rig.connect(namespace=rig.net.router)  # The same address would wait for them.
    for peer in (peers[1], peers[2], peers[0]):
        send(operator, f"unpause {peer.getsockname()[1]}")
        expect(peer, "paid")


@threads
def test_a_close_is_told_once_through_a_crash_and_with_the_state_of_its_session(rig, variant):
    site = Tills(rig, variant, "upstream")
    upstream, till, boss = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(till, "name till,say ok")
    expect(till, "ok")
    send(boss, "name boss", "kick till,say ok")
    expect(boss, "ok")
    assert till.recv(1) == b""
    site.crash()
    till.close()
    expect(upstream, "gone till", "logoff till")
    site.crash()
    send(boss, "tell last")
    expect(upstream, "last")


def test_closing_an_unreachable_terminal_brings_channel_inactive_once(rig):
    site = Tills(rig, "upstream")
    upstream, gone, other = site.accept(), site.connect(), site.connect()
    send(gone, "name gone,say named")
    expect(gone, "named")
    with rig.net.dropping(f"tcp dport {gone.getsockname()[1]} tcp sport {PORT}"):
        send(other, "kick gone")
        expect(upstream, "sign-on", "gone gone", "logoff gone")
        site.crash()
    reset(gone)
    site.wait("closed, and lost")
    send(other, "tell last,notes")
    expect(upstream, "last")
    expect(other, "notes 0")


def test_an_upstream_is_not_given_out_before_its_sign_on(rig):
    site = Tills(rig, "group", "upstream", "slow-sign-on")
    upstream = site.accept()
    site.wait("at sign-on")
    till = site.connect()
    send(till, "forward early")
    expect(till, "declined")
    site.open("sign-on")
    expect(upstream, "sign-on")
    send(till, "forward pay")
    expect(upstream, "pay")


def test_an_upstream_is_not_given_to_another_thread_before_it_is_registered(rig):
    site = Tills(rig, "group", "upstream", "slow-accept")
    till = site.connect()
    send(till, "wait redial,forward pay")
    site.wait("at redial")
    site.listener.listen()
    site.wait("at accept")
    site.open("redial")
    site.wait("past redial")
    site.open("accept")
    assert read_line(till) in ("sent", "declined")
    expect(site.accept(), "sign-on")


@threads
def test_a_close_in_a_replay_is_dropped(rig, variant):
    site = Tills(rig, variant, "one-session")
    peers = [site.connect() for _ in range(5)]
    site.crash()
    for peer in peers:
        send(peer, "say still here")
        expect(peer, "still here")


@threads
def test_a_timer_from_channel_active_writes_and_has_its_sessions_state(rig, variant):
    site = Tills(rig, variant, "timer")
    peer = site.connect()
    send(peer, "name seven")
    expect(peer, "tick seven")


def test_a_timer_reaches_those_who_stay_although_a_receiver_hangs_up(rig):
    site = Tills(rig)
    stays, leaves = site.connect(), site.connect()
    send(stays, "timer all tick+wait gate")
    site.wait("at gate")
    reset(leaves)
    time.sleep(0.3)  # For the library to see it. If that takes longer, the test is only weaker.
    site.open("gate")
    expect(stays, "tick")
    send(stays, "say next")
    expect(stays, "next")
    site.wait("tick]")


def test_a_timer_that_loses_a_race_runs_again(rig):
    site = Tills(rig, "group")
    slow, quick = site.connect(), site.connect()
    send(slow, "timer count+wait gate")
    site.wait("at gate")
    send(quick, "count")
    expect(quick, "count 1")
    site.open("gate")
    expect(slow, "count 2")


def test_no_timer_or_broadcast_overtakes_the_greeting_of_a_connection_that_is_opening(rig):
    site = Tills(rig, "early-timer")
    quick = site.connect()
    site.open("early")
    slow = rig.connect(timeout=60)
    site.wait("at opened")
    send(quick, "all news")
    assert select.select([slow], [], [], 0.3)[0] == []
    assert "at timer" not in site.server.output()
    site.open("opened")
    site.wait("at timer")
    send(quick, "count")
    expect(quick, "news", "count 1")
    site.open("timer")
    expect(slow, "hello", "news", "count 2")


def test_a_channel_inactive_that_throws_does_not_hold_up_the_closed_step(rig):
    site = Tills(rig, "inactive-throws")
    site.connect().close()
    site.wait("closed, and lost", 2)  # The first is undone with the handler's work.
    peer, asked = site.connect(), itertools.count(1)

    def counted_by_others():
        send(peer, "count")
        return int(read_line(peer).removeprefix("count ")) - next(asked)

    # That line comes before the step's commit, which can also lose a race and be tried again.
    assert wait_until(counted_by_others, "the closed step's commit") == 1


def test_a_task_that_a_pool_refuses_does_not_keep_its_step_open(rig):
    site = Tills(rig)
    peer = site.connect()
    send(peer, "full-pool", "say next")
    expect(peer, "busy", "next")


@threads
def test_a_bad_release_that_catches_and_closes_loses_no_session(rig, variant):
    site = Tills(rig, variant, "catches")
    culprit, *peers = [site.connect() for _ in range(6)]
    site.crash("bad-release")
    for peer in peers:
        send(peer, "say served")
    site.wait("exceptionCaught has closed the channel", len(peers))
    site.crash()
    send(culprit, "nonsense")
    for peer in peers:
        expect(peer, "served")
    expect(culprit, "error")
    assert culprit.recv(1) == b""


def test_a_bad_release_that_gets_few_requests_loses_no_session_old_or_new(rig):
    site = Tills(rig)
    stored = site.connect()
    site.crash("bad-release")
    peers = [stored, site.connect()]
    for peer in peers:
        send(peer, "say served")
    site.wait("a bad release", len(peers))
    assert select.select(peers, [], [], 3)[0] == []  # Their fate is first weighed after 2 s.
    site.crash()
    for peer in peers:
        expect(peer, "served")


def test_hang_ups_do_not_speak_for_a_release_that_allows_a_half_close(rig):
    site = Tills(rig, "half-close")
    peers = [site.connect() for _ in range(4)]
    site.crash("bad-release")
    for _ in peers:
        site.connect().close()
    site.wait("closed, and lost", len(peers))
    for peer in peers:
        send(peer, "say served")
    site.wait("a bad release", len(peers))
    site.crash()
    for peer in peers:
        expect(peer, "served")


def test_new_connections_do_not_speak_for_a_release_whose_channel_active_throws(rig):
    site = Tills(rig)
    peers = [site.connect() for _ in range(4)]
    site.crash("bad-active")
    with contextlib.suppress(OSError):  # A slow test may come after the server has stopped.
        for _ in peers:
            rig.cleanup.enter_context(rig.connect(timeout=5))
    site.wait("seems unfit")
    site.crash()
    for peer in peers:
        send(peer, "say served")
        expect(peer, "served")


def test_timers_do_not_close_the_sessions_that_are_held_for_a_rollback(rig):
    site = Tills(rig)
    peers = [site.connect(), site.connect()]
    site.crash("bad-release", "hangs-up")
    for peer in peers:
        send(peer, "say served")
    site.wait("a bad release", len(peers))
    site.open("hang-up")
    assert select.select(peers, [], [], 1)[0] == []
    site.crash()
    for peer in peers:
        expect(peer, "served")


def test_a_session_that_is_held_for_a_rollback_does_not_seem_to_have_ended(rig):
    site = Tills(rig)
    asker, *peers = [site.connect() for _ in range(5)]
    for peer in peers:
        send(peer, "name till,id")
    connections = [read_line(peer) for peer in peers]
    site.server.kill()
    send(asker, f"find {connections[0]}")
    site.start("bad-name")
    site.wait("seems unfit")
    site.crash()
    expect(asker, "true")


def test_a_few_bad_messages_stop_one_process_and_not_the_next(rig):
    site = Tills(rig)
    peers = [site.connect() for _ in range(8)]
    site.crash()
    for peer in peers[:4]:
        send(peer, "nonsense")
    site.wait("seems unfit")
    site.wait("server closed")
    site.crash()
    site.wait("IllegalArgumentException: nonsense", 4)
    assert select.select(peers, [], [], 3)[0] == []
    for peer in peers[4:]:
        send(peer, "say served")
        expect(peer, "served")
    for peer in peers[:4]:
        expect_reset(peer)


def test_a_full_heap_in_a_framing_function_ends_serving_and_no_session(rig):
    def start(heap):
        return wait_for(java(rig, "FullHeap", f"{HOST}:{PORT}", rig.dir / "store", heap), "started")

    rig.start_daemon()
    server = start("free")
    peer = rig.connect(timeout=60)
    send(peer, "ab")
    expect(peer, "ab")
    server.kill()
    server = start("full")
    send(peer, "cd")
    wait_for(server, "OutOfMemoryError")
    assert server.wait(30) == 1
    server.log.write_text(server.output().replace("Exception in thread", ""))
    start("free")
    expect(peer, "cd")


def test_a_log_that_nobody_reads_stops_no_session(rig):
    rig.start_daemon()
    os.mkfifo(pipe := rig.dir / "pipe")
    with open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as unread:
        wrapper = ["sh", "-c", f'exec "$@" 2>{pipe}', "sh"]
        wait_for(java(rig, "Tills", HOST, PORT, rig.dir, wrapper=wrapper), "started")
        other = rig.connect(timeout=60)
        expect(other, "hello")
        while unread.write(bytes(4096)):
            pass
        culprit = rig.connect(timeout=60)
        expect(culprit, "hello")
        send(culprit, "nonsense")
        expect_reset(culprit)
        send(other, "say served")
        expect(other, "served")
        send(other, "stray-faults,say thrown")
        expect(other, "thrown")
        send(other, "say still served")
        expect(other, "still served")

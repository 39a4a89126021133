"""Open bugs of the Netty channel. The mark is that of tests/known, whose README.md explains it."""
import contextlib
import select

import pytest
from harness import PORT, expect_reset, wait_until
from harness.rig import program

from tills import Tills, expect, read_line, seems_silent_during, send

PROMPTLY = 3


def known_issue(bug, summary):
    return pytest.mark.xfail(reason=f"{bug}: {summary}", strict=True)


def expect_unless_reset(peer, line, *answers):
    with contextlib.suppress(ConnectionError):
        send(peer, line)
        for answer in answers:
            assert read_line(peer) == answer


@known_issue("K11", "the fields of a handler that is no decoder are lost")
def test_a_session_does_not_go_on_without_its_handlers_fields(rig):
    site = Tills(rig)
    peer = site.connect()
    send(peer, "remember")
    expect(peer, "remembered 1")
    site.crash()
    expect_unless_reset(peer, "remember", "remembered 2")


@known_issue("K11", "a message is lost if a decoder keeps it and passes something on for it")
def test_a_session_does_not_go_on_without_the_line_that_its_decoder_has_kept_back(rig):
    site = Tills(rig, "lags")
    peer = site.connect()
    send(peer, "say one", "say two")
    expect(peer, "one")
    site.crash()
    with contextlib.suppress(ConnectionError):
        send(peer, "say three")
    expect_unless_reset(peer, "say four", "two")


@pytest.mark.xfail(reason="U6: a stage that is passed by keeps its step open until a collection",
                   strict=False)  # The collector may run at any time.
def test_a_chain_that_passes_its_held_stage_by_and_writes_nothing_ends_its_step(rig):
    peer = Tills(rig).connect()
    peer.settimeout(PROMPTLY)
    send(peer, "chain no-source-quiet")
    expect_unless_reset(peer, "say next", "next")


@known_issue("B12", "a carried task that is never run keeps its step open")
def test_a_handler_that_catches_the_refusal_of_a_carried_task_can_answer(rig):
    peer = Tills(rig).connect()
    peer.settimeout(PROMPTLY)
    send(peer, "full-pool carry-and-catch")
    expect(peer, "busy")


@pytest.mark.parametrize("line", [
    pytest.param("listener count+nonsense",
                 marks=known_issue("J8", "a step commits although a listener threw")),
    pytest.param("add,count,unencodable",
                 marks=known_issue("U26", "an encoder is not watched in the step that adds it")),
    pytest.param("stage inline",
                 marks=known_issue("U33", "a step commits although a synchronous stage threw"))])
def test_an_exception_that_only_a_future_sees_undoes_its_step(rig, line):
    site = Tills(rig)
    culprit = site.connect()
    with contextlib.suppress(ConnectionError):
        send(culprit, line)
        read_line(culprit)
    peer = site.connect()
    send(peer, "rows")
    expect(peer, "rows 0")


@known_issue("L8", "a failure resets its session if it comes before the stage that handles it")
def test_a_chain_on_a_complete_future_can_recover(rig):
    peer = Tills(rig).connect()
    send(peer, "chain early")
    expect(peer, "declined")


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


@known_issue("U81", "what follows a terminal's first message is dropped if that one throws")
def test_the_messages_behind_a_first_one_that_throws_are_kept_as_rows(rig):
    site = Tills(rig)
    send(site.connect(), "nonsense", "say next")
    assert site.undelivered() == ["say next"]


@known_issue("L11", "after a kill, a program that does not know the rows drops their writes")
def test_a_committed_write_is_sent_by_a_successor_that_does_not_know_its_row(rig):
    """Plain steps stand in for 0.3.0's channel."""
    site = Tills(rig, "group", "upstream")
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(first, "tell a,wait first")
    site.wait("at first")
    send(second, "tell b,say accepted")
    expect(second, "accepted")
    site.crash("plain-steps")
    send(second, "c")
    expect(upstream, "b")


@known_issue("U3", "a heartbeat seems to end a batch that is kept where it cannot be read")
def test_a_batch_in_a_timer_does_not_go_on_without_the_items_before_a_heartbeat(rig):
    site = Tills(rig, "delays")
    peer = site.connect()
    send(peer, "say one,", "say beat")
    expect(peer, "beat")
    site.crash()
    expect_unless_reset(peer, "say two", "one", "two")


@known_issue("U7", "a decoder with a field that cannot be read seems to hold what it has dropped")
def test_a_keep_alive_that_such_a_decoder_drops_costs_no_session(rig):
    site = Tills(rig, "writer")
    peer = site.connect()
    send(peer, "ping")
    site.wait("dropped")
    site.sync()
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


@known_issue("Y40", "a lost race resets a session if a timer has the object that is loaded again")
def test_a_decoder_whose_timer_has_its_list_outlives_a_lost_race(rig):
    site = Tills(rig, "group", "reports", "captures")
    loser, winner = site.connect(), site.connect()
    send(loser, "count,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    expect(loser, "count 2")


@known_issue("Y47", "the fields of a handler that is no decoder stay ahead of an undone step")
def test_a_handlers_count_does_not_include_an_undone_step(rig):
    site = Tills(rig, "group", "saves")
    loser, winner = site.connect(), site.connect()
    send(loser, "remember,count,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    with contextlib.suppress(ConnectionError):
        assert read_line(loser) == "remembered 1"


@known_issue("Y43", "a list that is emptied only by the next batch seems to hold input")
def test_a_finished_batch_that_stays_in_a_list_costs_no_session(rig):
    site = Tills(rig, "stale-list")
    peer = site.connect()
    send(peer, "say one,", "say two")
    expect(peer, "one", "two")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


@known_issue("Y43", "a header that stays in a field seems to be input")
def test_a_header_that_stays_in_a_field_after_its_batch_costs_no_session(rig):
    site = Tills(rig, "header")
    peer = site.connect()
    send(peer, "say one,", "say two")
    expect(peer, "one", "two")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


@known_issue("Y49", "Netty's decoder of JSON seems to hold an empty line")
def test_a_keep_alive_between_objects_of_json_costs_no_session(rig):
    site = Tills(rig, "json")
    peer = site.connect()
    send(peer, '{"a":1}', "")
    expect(peer, "ok")
    site.wait("read a line", 2)
    site.sync()
    site.crash()
    send(peer, '{"a":2}')
    expect(peer, "ok")


def lose_a_race(site):
    loser, winner = site.connect(), site.connect()
    send(loser, "count,wait gate")
    site.wait("at gate")
    send(winner, "count")
    expect(winner, "count 1")
    site.open("gate")
    return loser


@known_issue("Y62", "any attribute seems to have the list that a decoder has loaded again")
def test_a_decoder_that_puts_a_name_in_an_attribute_outlives_a_lost_race(rig):
    expect(lose_a_race(Tills(rig, "group", "named")), "count 2")


@known_issue("Y63", "a codec's own step counts as another when it writes from a task")
def test_a_codec_that_notes_its_last_use_outlives_a_lost_race(rig):
    expect(lose_a_race(Tills(rig, "group", "stamps")), "count 2")


@known_issue("Y65", "a decoder seems to hold a message that its task has answered")
def test_a_sign_on_that_a_decoder_answers_in_a_task_costs_no_session(rig):
    site = Tills(rig, "answers-in-task")
    peer = site.connect()
    send(peer, "sign-on")
    expect(peer, "welcome")
    site.crash()
    send(peer, "say next")
    expect(peer, "next")


@known_issue("Y44", "a parser's cache counts as a change that was not undone")
def test_a_parser_that_has_filled_its_cache_costs_no_session_in_a_lost_race(rig):
    expect(lose_a_race(Tills(rig, "group", "parser")), "count 2")


@pytest.mark.xfail(reason="U89: a program's own watchdog does not see the messages that wait",
                   strict=False)  # On a busy machine the timer may not run in time.
def test_a_watchdog_does_not_take_a_slow_step_for_the_peers_silence(rig):
    site = Tills(rig, "group", "own-idle")
    peer = site.connect()
    send(peer, "wait gate", "say more")
    site.wait("at gate")
    assert not seems_silent_during(site, peer, 2)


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


@pytest.mark.xfail(reason="Y104: a late exception resets a session that has its answer",
                   strict=False)
def test_a_stage_that_throws_after_a_stand_in_has_answered_undoes_nothing(rig):
    peer = Tills(rig).connect()
    send(peer, "too-late either")
    expect(peer, "declined")


@pytest.mark.xfail(reason="Y102: steps without their upstream count for nothing", strict=False)
def test_a_few_bad_messages_do_not_stop_a_gateway_that_only_lacks_its_upstream(rig):
    site = Tills(rig, "upstream")
    upstream, tills = site.accept(), [site.connect() for _ in range(10)]
    expect(upstream, "sign-on")
    site.crash()
    site.listener.close()
    send(upstream, "nonsense")
    expect_reset(upstream)
    for till in tills[4:]:
        send(till, "forward pay")
        expect(till, "declined")
    for till in tills[:4]:
        send(till, "nonsense")
    assert select.select(tills[4:], [], [], 5)[0] == []  # The release is judged every 2 s.
    send(tills[-1], "forward pay")
    expect(tills[-1], "declined")


@pytest.mark.xfail(reason="Y111: only the throwing stage's own saves count", strict=False)
def test_a_time_out_does_not_commit_what_was_saved_before_a_stage_that_throws(rig):
    peer = Tills(rig).connect()
    send(peer, "count,too-late same")
    with pytest.raises(ConnectionResetError):
        read_line(peer)


@pytest.mark.xfail(reason="Y113: input that has been paused looks like silence", strict=False)
def test_a_peer_that_keeps_sending_behind_a_very_slow_step_is_not_silent(rig):
    site = Tills(rig, "group", "reader-idle")
    peer = site.connect()
    send(peer, "wait gate", *["say more"] * 1000)
    site.wait("at gate")
    for _ in range(40):
        send(peer, "say more")
        assert not seems_silent_during(site, peer, 1)

"""What the channel's own resets do to input and to upstreams. Tills.java has the commands."""
import select

import pytest
from harness import expect_reset, wait_until

from switching import ISSUER_PORT
from tills import Tills, expect, lose_a_race, read_line, send, unacknowledged


@pytest.mark.parametrize("variant, count", [("group", 5), ("concurrent", 9), ("group", 1000)])
def test_the_messages_behind_one_that_throws_are_kept_as_rows(rig, variant, count):
    """Of those beyond 256, some have yet to be framed."""
    site = Tills(rig, variant)
    peer, behind = site.connect(), [f"say {number}" for number in range(count)]
    send(peer, "say known")
    expect(peer, "known")
    send(peer, "wait gate,nonsense", *behind)
    wait_until(lambda: not unacknowledged(peer), "the acknowledgment", 60)
    site.open("gate")
    expect_reset(peer)
    assert site.undelivered() == ["wait gate,nonsense", *behind]


@pytest.mark.parametrize("variant", ["group", "concurrent"])
def test_a_first_message_that_throws_is_kept_with_all_that_follows_it(rig, variant):
    site = Tills(rig, variant)
    behind = ["x" * 200_000]
    for number in range(23):
        stranger = site.connect()
        send(stranger, f"wait {number},junk", *behind)
        wait_until(lambda peer=stranger: not unacknowledged(peer), "the acknowledgment", 60)
        site.open(str(number))
        expect_reset(stranger)
        site.wait("closed, and lost", number + 1)
    asker = site.connect()
    send(asker, "rows")
    expect(asker, "rows 46")


def test_a_message_whose_lost_race_resets_its_session_is_kept_with_those_behind_it(rig):
    site = Tills(rig, "group")
    expect_reset(lose_a_race(site, "count,remove,wait gate", "say next"))
    assert site.undelivered() == ["count,remove,wait gate", "say next"]


def test_an_upstream_that_throws_after_a_restart_gets_nothing_more_and_is_dialled_again(rig):
    site = Tills(rig, "upstream")
    upstream, till = site.accept(), site.connect()
    expect(upstream, "sign-on")
    site.crash()
    send(upstream, "nonsense", "approved")
    site.wait("a bad answer")
    send(till, "forward pay")
    answer = read_line(till)
    upstream.settimeout(30)
    assert expect_reset(upstream) == b""
    upstream = site.accept()
    expect(upstream, "sign-on")
    if answer != "declined":  # A slow test may come after the new connection.
        expect(upstream, "pay")
    assert site.undelivered() == ["nonsense", "approved"]


def test_an_upstream_is_held_for_a_rollback_if_the_release_fails_the_terminals_too(rig):
    site = Tills(rig, "upstream")
    upstream, till = site.accept(), site.connect()
    expect(upstream, "sign-on")
    site.crash("bad-release")
    send(till, "forward pay")
    site.wait("a bad release")
    send(upstream, "approved")
    site.wait("a bad answer")
    assert select.select([upstream], [], [], 3)[0] == []  # Its fate is first weighed after 2 s.
    site.crash()
    expect(upstream, "pay")


def test_declines_for_want_of_such_an_upstream_do_not_speak_for_the_release(rig):
    site = Tills(rig, "upstream")
    upstream, tills = site.accept(), [site.connect(), site.connect()]
    expect(upstream, "sign-on")
    site.crash("bad-codec")
    send(upstream, "nonsense")
    site.wait("a bad answer")
    for till in tills:
        send(till, "forward early")
    expect(site.accept(), "sign-on")
    for till in tills:
        send(till, "forward late")
    site.wait("a bad request", len(tills))
    site.crash()
    for till in tills:
        read_line(till)
        assert read_line(till) in ("sent", "declined")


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


def test_its_declines_no_longer_count_once_the_upstream_is_back(rig):
    site = Tills(rig, "upstream")
    upstream, tills = site.accept(), [site.connect() for _ in range(9)]
    expect(upstream, "sign-on")
    site.crash("bad-codec")
    with rig.net.dropping(f"tcp dport {ISSUER_PORT} tcp flags syn"):
        send(upstream, "nonsense")
        expect_reset(upstream)
        for till in tills[4:]:
            send(till, "forward pay")
            expect(till, "declined")
    expect(site.accept(), "sign-on")
    for till in tills[:4]:
        send(till, "forward pay")
    site.wait("seems unfit")

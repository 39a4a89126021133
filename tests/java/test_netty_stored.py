"""What a restart or another release makes of stored state. See Totals.java and Forms.java."""
import select

import pytest
from harness import HOST, PORT, wait_until

from jvm import java, wait_for
from tills import Tills, expect, read_line, send


@pytest.mark.parametrize("rule", ["values", "types", "migrations", "copies", "declarers",
                                  "dropped"])
def test_the_rules_for_what_is_stored_or_copied(rig, rule):
    wait_for(java(rig, "holdfast.netty.Rules", rule), "passed")


def sell(peer, total):
    send(peer, "sell")
    expect(peer, f"total {total}")


def test_listeners_and_timers_read_the_stored_values_and_a_shared_table_is_left_alone(rig):
    site = Tills(rig, "shared-terms")
    peer = site.connect()
    for total in 1, 2:
        sell(peer, total)
        site.crash("-Dprice=50")
        site.wait("sees ")
        assert "sees 0" not in site.server.output()
    sell(peer, 3)
    peer.close()
    site.wait("settled 3, and now Terms[price=50]")


@pytest.mark.parametrize("variant", ["lazy-key", "late-key"])
def test_an_attribute_whose_key_is_declared_at_its_first_use_outlives_a_crash(rig, variant):
    site = Tills(rig, variant)
    peer = site.connect()
    for total in 1, 2:
        sell(peer, total)
        site.crash()
    sell(peer, 3)


def test_a_release_may_move_the_key_of_an_attribute_to_another_class(rig):
    site = Tills(rig, "lazy-key")
    peer = site.connect()
    sell(peer, 1)
    site.crash("-Dkey=other", "-Dmoved=total")
    send(peer, "sell")
    wait_until(lambda: select.select([peer], [], [], 0)[0] or not site.server.running(), "it", 60)
    assert "no handler keeps" not in site.server.output()
    expect(peer, "total 2")


def test_a_release_may_discard_a_stored_attribute_only_if_it_or_its_operator_says_so(rig):
    site = Tills(rig, "lazy-key")
    peer = site.connect()
    sell(peer, 1)
    site.crash("-Dkey=renamed")
    site.wait("no handler keeps [total]")
    site.wait("server closed")
    site.crash()
    sell(peer, 2)
    site.crash("-Dkey=renamed", "-Dholdfast.dropped=other,total")
    sell(peer, 1)
    site.crash("-Dkey=renamed")
    sell(peer, 2)


def test_an_operator_can_roll_back_a_release_that_has_added_a_field(rig):
    site = Tills(rig, "remembers")
    site.crash("string")
    peer = site.connect()
    send(peer, "remember")
    expect(peer, "remembered 1")
    site.crash("-Dholdfast.dropped=Keepers$InString.batch")
    send(peer, "remember")
    expect(peer, "remembered 2")


@pytest.mark.parametrize("method, body", [("GET", ["4", "late", "0", ""]), ("HEAD", [])])
def test_another_step_streams_the_answer_to_an_http_request_after_a_crash(rig, method, body):
    def serve():
        return wait_for(java(rig, "Web", HOST, PORT, rig.dir / "store"), "started")

    def status(peer):
        return list(iter(lambda: read_line(peer), ""))[0].split()[1]

    def get(peer, path):
        peer.sendall(f"GET {path} HTTP/1.1\r\n\r\n".encode())
        assert status(peer) == "204"

    rig.start_daemon()
    server, waiting, other = serve(), rig.connect(timeout=60), rig.connect(timeout=60)
    waiting.sendall(f"{method} /wait HTTP/1.1\r\n\r\n".encode())
    wait_for(server, "waiting")
    get(other, "/")
    server.kill()
    serve()
    get(other, "/answer")
    assert status(waiting) == "200"
    assert [read_line(waiting) for _ in body] == body
    get(waiting, "/")

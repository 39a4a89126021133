"""What a restart or another release makes of stored state. See Totals.java and Forms.java."""
import select

import pytest
from harness import HOST, PORT, wait_until

from jvm import java, wait_for
from tills import Tills, expect, read_line, send


@pytest.mark.parametrize("rule", ["sound-classes", "copies", "captures", "wrapped", "origins",
                                  "aliases", "dropped"])
def test_the_rules_for_classes_with_a_serial_form_of_their_own(rig, rule):
    wait_for(java(rig, "holdfast.netty.Rules", rule), "passed")


def sell(peer, total):
    send(peer, "sell")
    expect(peer, f"total {total}")


def test_listeners_and_timers_get_the_stored_objects_for_those_that_they_captured(rig):
    site = Tills(rig, "captures")
    peer = site.connect()
    for total in 1, 2:
        sell(peer, total)
        site.crash()
        site.wait("sees ")
        assert "sees 0" not in site.server.output()
    sell(peer, 3)
    peer.close()
    site.wait("settled ")
    assert "settled 3 3 false" in site.server.output()


def test_a_listeners_variables_are_those_of_the_opening_whatever_a_replay_computes(rig):
    site = Tills(rig, "variables")
    peer = site.connect()
    for total in 1, 2:
        sell(peer, total)
        site.crash()
    sell(peer, 3)
    peer.close()
    site.wait("settled ")
    assert "settled 3 1" in site.server.output()


def test_the_captures_of_a_handler_that_a_message_adds_are_checked_too(rig):
    site = Tills(rig, "adds-set", "-Dcaptures=true")
    send(site.connect(), "add")
    site.wait("batches has a Totals$Batch that is captured")


def test_a_captured_object_that_a_restart_could_not_tell_from_another_is_refused(rig):
    site = Tills(rig, "one-set")
    site.connect()
    site.crash("-Dcaptures=true")
    rig.connect(timeout=60)
    site.wait("Totals$InOneSet.batches has a Totals$Batch that is captured")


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

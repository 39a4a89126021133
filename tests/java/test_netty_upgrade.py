"""Stores that pass between release 0.4.0's channel and this one. Tills.java runs on both."""
from pathlib import Path

from harness import HOST, PORT, expect_reset, wait_until
from harness.rig import program

from jvm import java
from tills import Tills, expect, read_line, reset, send


def earlier():
    return Path(program("../release-0.4.0/build"))


def queue_writes(rig):
    """That release keeps them in rows, since a blocked step's write is ahead of them."""
    site = Tills(rig, "group", "upstream", release=earlier())
    upstream, first, second = site.accept(), site.connect(), site.connect()
    expect(upstream, "sign-on")
    send(first, "tell a,wait first")
    site.wait("at first")
    send(second, "tell b,tell c", "notes")
    expect(second, "notes 2")
    return site, upstream, second


def test_its_queued_writes_are_sent_once_and_in_order(rig):
    site, upstream, till = queue_writes(rig)
    site.server.kill()
    site.open("first")
    site.start()
    expect(upstream, "b", "c", "a")
    site.crash()
    send(till, "tell last,notes")
    expect(upstream, "last")
    expect(till, "notes 0")


def test_its_queued_writes_are_listed_if_their_connection_has_ended(rig):
    site, upstream, till = queue_writes(rig)
    site.listener.close()
    reset(upstream)
    while send(till, "forward x") or read_line(till) == "sent":
        pass
    site.crash()
    site.wait("closed, and lost [b|c")


def test_only_the_session_whose_decoder_held_input_in_that_release_is_reset(rig):
    site = Tills(rig, "batches", release=earlier())
    whole, halfway = site.connect(), site.connect()
    send(halfway, "say one,")
    site.wait("gathered 1")
    site.sync()
    site.crash()
    expect_reset(halfway)
    send(whole, "say one,ack,")
    expect(whole, "ack")
    site.crash()
    send(whole, "say two")
    expect(whole, "one", "two")


def test_it_does_not_serve_a_store_that_has_kept_fields(rig):
    site = Tills(rig, "remembers")
    peer = site.connect()
    send(peer, "remember")
    expect(peer, "remembered 1")
    site.server.kill()
    send(peer, "remember")
    old = java(rig, "Tills", HOST, PORT, rig.dir, "remembers", release=earlier())
    wait_until(lambda: "server closed" in old.output() or "HoldfastException" in old.output(),
               "its refusal", 60)
    old.kill()
    old.log.write_text(old.output().replace("Exception in thread", ""))
    site.start()
    expect(peer, "remembered 2")

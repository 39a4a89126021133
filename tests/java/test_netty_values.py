"""The mutable objects that release 0.6.0 has kept become values. Ledgers.java has the handlers."""
from pathlib import Path

import pytest
from harness import expect_reset
from harness.rig import program

from tills import Tills, expect, send


def earlier():
    return Path(program("../release-0.6.0/build"))


def sell(peer, items):
    """The last item is the new one."""
    send(peer, items[-1])
    count, listed = len(items), " ".join(items)
    expect(peer, f"[{count} {items} {{sale=[{listed}]}} {count} [{listed}]]")


def test_what_it_stored_loads_into_the_fields_that_replace_it(rig):
    site = Tills(rig, "objects", release=earlier())
    peer = site.connect()
    sell(peer, "a")
    sell(peer, "ab")
    site.variants = ()
    for variant, message in [("objects", "ledger.count cannot be kept, since it is final"),
                             ("values", "ledger.shift was stored as a Ledgers$OldShift")]:
        site.crash(variant)
        site.wait(message)
        site.wait("server closed")
    site.server.kill()
    site.start("objects", release=earlier())  # Neither refusal has changed anything.
    sell(peer, "abc")
    site.crash("values", "with-function")
    sell(peer, "abcd")
    site.crash("values")
    sell(peer, "abcde")
    site.server.kill()
    site.start("values", release=earlier())
    sell(peer, "abcdef")


def test_an_empty_array_is_migrated_like_any_other(rig):
    site = Tills(rig, "keys", release=earlier())
    peer = site.connect()
    send(peer, "set")
    expect(peer, "[]")
    site.variants = ()
    site.crash("keys-as-text")
    send(peer, "get")
    expect(peer, "[bytes:0 0]")


@pytest.mark.parametrize("captor,name", [("listener", "shifts.shift"),
                                         ("timer", "the attribute id")])
def test_a_captured_kept_value_is_refused_with_the_sessions_held(rig, captor, name):
    refusal = f"a timer or listener in Ledgers has captured the value of {name},"
    site = Tills(rig, "shifts", captor, release=earlier())
    peer, shift = site.connect(), site.server.pid
    site.sync()
    site.crash()
    site.wait(refusal)
    site.wait("server closed")
    site.variants = ("shifts",)
    site.crash()
    send(peer, "get")
    expect(peer, f"[{shift}]")
    peer.close()
    site.wait(f"ends calm {shift}")


def test_a_captured_kept_value_is_refused_at_the_first_opening(rig):
    site = Tills(rig, "shifts", "listener")
    expect_reset(rig.connect(timeout=60))
    site.wait("has captured the value of shifts.shift,")

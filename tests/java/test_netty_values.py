"""The mutable objects that release 0.6.0 has kept become values. Ledgers.java has both handlers."""
from pathlib import Path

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

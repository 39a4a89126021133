"""A process whose standard descriptors are closed, so that their numbers are free."""
import sys

import pytest
from harness import PORT, expect_reset, receive, wait_until

# It also writes to each number itself, as a library that prints would.
SERVER = """
import contextlib, holdfast, os, sys
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 framing=holdfast.Framing.delimiter(b"\\n", limit=16))
if sys.argv[2] == "before":
    os.closerange(0, 3)
with holdfast.Steps(options) as steps:
    for step in steps:
        if step.kind != holdfast.StepKind.MESSAGE:
            step.commit()
            continue
        if step.data == b"close\\n":
            os.closerange(0, 3)
        for number in range(3):
            with contextlib.suppress(OSError):
                os.write(number, b"noise")
        step.reply(b"ok\\n")
"""


def start(host, when):
    server = host.spawn(sys.executable, "-c", SERVER, host.dir / "store", when)
    wait_until(lambda: host.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    return server


def ask(peers, request=b"pay\n"):
    for peer in peers:
        peer.sendall(request)
        assert receive(peer, 3) == b"ok\n"


@pytest.mark.parametrize("when", ["before", "after"])
def test_no_log_line_reaches_a_peer_or_the_store(host, when):
    server, peers = start(host, when), [host.connect()]
    ask(peers, b"close\n" if when == "after" else b"pay\n")
    peers += [host.connect() for _ in range(3)]
    for _ in range(2):
        too_long = host.connect()
        too_long.sendall(bytes(100))  # Which is logged.
        expect_reset(too_long)
        ask(peers)
        server.kill()
        server = start(host, when)
    ask(peers)


PRINTER = """
import contextlib, holdfast, os, sys, threading
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 framing=holdfast.Framing.delimiter(b"\\n"))
def print_for_ever():
    while True:
        with contextlib.suppress(OSError):
            os.write(2, b"noise")
with holdfast.Steps(options) as steps:
    for step in steps:
        if step.kind != holdfast.StepKind.MESSAGE:
            step.commit()
            continue
        if step.data == b"close\\n":
            os.close(2)
            threading.Thread(target=print_for_ever, daemon=True).start()
        step.reply(b"ok\\n")
"""


def test_a_print_at_the_moment_of_an_accept_reaches_no_peer(host):
    host.spawn(sys.executable, "-c", PRINTER, host.dir / "store")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    ask([host.connect()], b"close\n")
    for _ in range(100):
        with host.connect() as peer:
            ask([peer])

"""The test plays the balancer, so that it can cut, delay and spoil the header."""
import socket

import pytest
from harness import expect_reset
from proxy_bed import (INTERFACES, LOCAL, Mirror, ask, binary_header, hear, make_keys, own_address,
                       text_header, wait_for_ack)

TILL = "198.18.7.9"
NAMED = f"{TILL}:40001"
each_interface = pytest.mark.parametrize("interface", INTERFACES)


@each_interface
def test_the_application_sees_the_terminal_also_after_a_crash(rig, interface):
    mirror = Mirror(rig, interface)
    padding = b"\x04\x20\x00" + bytes(0x2000)  # It takes several segments.
    peers = {mirror.connect(header + b"pay\n"): named for header, named in [
        (text_header(TILL), NAMED), (binary_header(TILL, 2), f"{TILL}:2"),
        (text_header("fd42::9"), "[fd42::9]:40001"), (binary_header("fd42::9", 2), "[fd42::9]:2"),
        (binary_header(TILL, 3, padding), f"{TILL}:3"), (LOCAL, None),
        (b"PROXY UNKNOWN\r\n", None)]}
    peers = {peer: named or own_address(peer) for peer, named in peers.items()}
    for peer, named in peers.items():
        assert [hear(peer), hear(peer)] == [f"{named} hello", f"{named} pay"]
    mirror.crash()
    for peer, named in peers.items():
        assert ask(peer, "again") == f"{named} again"


@each_interface
@pytest.mark.parametrize("header", [text_header(TILL), binary_header(TILL)], ids=["v1", "v2"])
def test_a_crash_at_any_byte_of_the_header_loses_nothing(rig, interface, header):
    mirror = Mirror(rig, interface)
    peers = [mirror.connect(header[:cut]) for cut in range(len(header) + 1)]
    for peer in peers:
        wait_for_ack(peer)  # A sender that follows Nagle's rule needs this too.
    assert hear(peers[-1]) == f"{NAMED} hello"
    mirror.crash()
    for cut, peer in enumerate(peers):
        peer.sendall(header[cut:] + b"pay\n")
    for peer in peers[:-1]:
        assert hear(peer) == f"{NAMED} hello"
    assert {hear(peer) for peer in peers} == {f"{NAMED} pay"}
    mirror.crash()  # The first image of most of them had no terminal.
    assert {ask(peer, "again") for peer in peers} == {f"{NAMED} again"}


@each_interface
def test_a_header_from_an_outage_is_read_afterwards(rig, interface):
    mirror = Mirror(rig, interface)
    first = mirror.connect(text_header(TILL, 1))
    assert hear(first) == f"{TILL}:1 hello"
    mirror.process.kill()
    rig.wait_status(held=1)
    peer = mirror.connect(binary_header(TILL) + b"pay\n")
    mirror.start()
    assert [hear(peer), hear(peer)] == [f"{NAMED} hello", f"{NAMED} pay"]


@each_interface
def test_a_bad_header_resets_that_connection_alone(rig, interface):
    mirror = Mirror(rig, interface)
    good = mirror.connect(text_header(TILL))
    assert hear(good) == f"{NAMED} hello"
    for bad in [b"pay\n", b"PROXY TCP4 nonsense\r\npay\n", b"PROXY " + b"x" * 200,
                binary_header(TILL, tlvs=b"\x03\0\x04sum?") + b"pay\n"]:
        assert expect_reset(mirror.connect(bad)) == b""
    cut_short = mirror.connect(text_header(TILL)[:20])
    cut_short.shutdown(socket.SHUT_WR)
    assert expect_reset(cut_short) == b""
    assert ask(good, "pay") == f"{NAMED} pay"
    if interface != "streams":
        mirror.process.wait_for("a balancer must send a PROXY header, but the input begins with")


@each_interface
def test_nobody_else_can_name_a_terminal(rig, interface):
    mirror = Mirror(rig, interface, balancers=["198.18.0.128/25", "fd42::/64"])
    peer = mirror.connect(text_header(TILL))
    own = own_address(peer)
    assert [hear(peer), hear(peer)] == [f"{own} hello", f"{own} {text_header(TILL).decode()[:-1]}"]


@each_interface
def test_a_health_check_that_says_nothing_is_closed_in_order(rig, interface):
    check = Mirror(rig, interface).connect()
    check.shutdown(socket.SHUT_WR)
    assert [hear(check), hear(check)] == [f"{own_address(check)} hello", ""]


def test_a_silent_balancer_is_reset_in_the_end_and_the_handler_never_hears_of_it(rig):
    mirror = Mirror(rig, "callbacks", "impatient")
    with pytest.raises(ConnectionResetError):  # It may come before connect() has returned.
        mirror.connect().recv(1)
    mirror.process.wait_for("a balancer must send a PROXY header, but it did not come")


def test_the_wait_for_a_header_is_limited_after_a_crash_too(rig):
    mirror = Mirror(rig, "callbacks")
    peer = mirror.connect(b"PROX")
    wait_for_ack(peer)
    mirror.command.append("impatient")
    mirror.crash()
    assert expect_reset(peer) == b""


@each_interface
def test_a_stored_session_goes_on_as_it_began(rig, interface):
    mirror = Mirror(rig, interface)
    peer = mirror.connect(text_header(TILL)[:9])
    wait_for_ack(peer)
    mirror.command.pop()
    mirror.crash()
    peer.sendall(text_header(TILL)[9:])
    assert hear(peer) == f"{NAMED} hello"


@each_interface
def test_the_header_comes_ahead_of_tls(rig, interface):
    context = make_keys(rig)
    mirror = Mirror(rig, interface, "tls")
    bare = mirror.connect(binary_header(TILL)[:14])
    wait_for_ack(bare)
    bare.sendall(binary_header(TILL)[14:])
    with context.wrap_socket(bare) as peer:
        assert hear(peer) == f"{NAMED} hello"
        mirror.crash()
        assert ask(peer, "pay") == f"{NAMED} pay"


@each_interface
def test_it_is_read_without_the_shim_too(rig, interface):
    peer = Mirror(rig, interface, "plain").connect(text_header(TILL) + b"pay\n")
    assert [hear(peer), hear(peer)] == [f"{NAMED} hello", f"{NAMED} pay"]


@each_interface
def test_a_bad_name_of_a_balancer_is_refused(rig, interface):
    with pytest.raises(AssertionError, match='"balancer.example" is not an IP address'):
        Mirror(rig, interface, "plain", balancers=["balancer.example"])

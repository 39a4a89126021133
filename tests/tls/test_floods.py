"""A client that sends much and says little costs only itself."""
import contextlib
import itertools
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HOST, expect_reset, wait_until
from peers import Peer
from wire import DATA, seal, secret_in

CLIENT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
CLIENT.set_ecdh_curve("secp384r1")


def padder(site):
    """A client, and a function that makes its next record, of 16 KiB."""
    peer = site.peer().shake_hands()
    secret, numbers = secret_in(site.key_log, "CLIENT_TRAFFIC_SECRET_0"), itertools.count()
    return peer, lambda data: seal(secret, next(numbers), DATA, data, (1 << 14) - len(data))


def test_empty_records_behind_part_of_a_message_end_the_session(site):
    testbed = site.start_gateway()
    peer, padded = padder(site)
    peer.tcp.sendall(padded(b"\0"))
    peer.wait_acknowledged()
    with pytest.raises(ConnectionError):
        for _ in range(2000):
            peer.tcp.sendall(padded(b""))
    testbed.wait_for("carry almost no data")


def test_empty_records_between_messages_cost_nothing(site):
    site.start_testbed()
    peer, padded = padder(site)
    peer.tcp.sendall(b"".join(map(padded, [b""] * 500 + [b"cou", b"nt\n"])))
    assert peer.hear() == "1"


def test_padding_counts_as_memory(site):
    testbed = site.start_testbed(flaw="has little memory")
    for peer, padded in [padder(site) for _ in range(3)]:
        site.rig.cleanup.callback(peer.tcp.close)
        with contextlib.suppress(ConnectionError):
            peer.tcp.sendall(b"".join(map(padded, [b"x"] * 50)))
    testbed.wait_for("all sessions together may hold")


def test_a_client_that_pads_and_reads_no_replies_finds_its_window_shut(site):
    site.start_gateway()
    peer, padded = padder(site)
    request = (16).to_bytes(4, "big") + (1 << 30).to_bytes(12, "big")
    peer.tcp.settimeout(2)
    with pytest.raises(TimeoutError):
        for _ in range(4000):
            peer.tcp.sendall(padded(request))


def costly_hello():
    flight = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        CLIENT.wrap_bio(ssl.MemoryBIO(), flight, server_hostname=HOST).do_handshake()
    return flight.read()


def test_a_request_does_not_wait_for_a_burst_of_hellos(site):
    site.identity = site.authority.issue(HOST, kind="rsa")
    testbed = site.start_testbed(handshake_ms=600_000)
    hello, crowd = costly_hello(), [Peer(site.rig.connect(), CLIENT) for _ in range(300)]
    # So that all of them are sessions which the server polls.
    for each in crowd:
        each.tcp.sendall(hello[:1])
    for each in crowd:
        each.wait_acknowledged()
    old = site.peer().shake_hands()
    began = int(old.ask("processor-time"))
    testbed.freeze()
    for each in crowd:
        each.tcp.sendall(hello[1:])
    old.say("processor-time")
    testbed.thaw()
    handled = int(old.hear())
    assert all(each.tcp.recv(1) for each in crowd)
    assert 0 <= handled - began < int(old.ask("processor-time")) - handled


def test_the_newest_hello_is_answered_first_and_one_that_has_left_not_at_all(site):
    site.identity = site.authority.issue(HOST, kind="rsa")
    testbed = site.start_testbed(handshake_ms=600_000)
    hello, crowd = costly_hello(), [Peer(site.rig.connect(), CLIENT) for _ in range(250)]
    for each in crowd:
        each.tcp.sendall(hello[:1])
    for each in crowd:
        each.wait_acknowledged()
    capture = site.rig.capture()
    testbed.freeze()
    for each in crowd:
        each.tcp.sendall(hello[1:])
    leaver = crowd.pop(150)
    leaver.tcp.shutdown(socket.SHUT_WR)
    testbed.thaw()
    assert all(each.tcp.recv(1) for each in crowd)
    assert expect_reset(leaver.tcp) == b""
    answered = [each.destination[1] for each in capture.segments() if each.length]
    newest, middle = (answered.index(crowd[at].tcp.getsockname()[1]) for at in (-1, 125))
    assert newest < middle


@pytest.mark.parametrize("version", ["1.2", "1.3"])
def test_a_hello_needs_no_turn_but_the_request_behind_it_does(site, version):
    site.start_testbed(handshake_ms=600_000)
    operator, earlier = (site.peer(version).shake_hands() for _ in range(2))
    name = earlier.ask("id")
    assert operator.ask("echo here") == "here"
    earlier.sendall(b"pause\nprocessor-time\n")
    earlier.wait_acknowledged()
    later = site.peer(version)
    later.hello()
    assert later.tcp.recv(1, socket.MSG_PEEK)
    with ThreadPoolExecutor() as pool:
        second = pool.submit(lambda: later.shake_hands().ask("processor-time"))
        wait_until(lambda: second.done() or site.rig.status()["uncommitted_bytes"], "its flight")
        operator.say(f"unpause {name}")
        assert int(earlier.hear()) < int(second.result())

"""Whole messages that were acknowledged, and still wait when their Stream's session ends."""
import socket
import struct

import pytest
from harness import wait_until
from holdfast import Framing, Owner, Status, Stream
from test_blame import save
from test_client import accept

LINES = Framing.delimiter(b"\n")
SENT = b"pay 1\npay 2\npay"


def leave_waiting(host, owner):
    peer, session = accept(host, owner)
    stream = Stream(session)
    peer.sendall(SENT)
    wait_until(lambda: stream.pump() or stream.input == SENT)
    stream.pause_input(True)
    return peer, stream, save(stream)


def reset(peer):
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()


def handle_all(stream):
    """As the manual's loop does."""
    while frame := stream.message(LINES):
        yield frame.body
        stream.send(b"ok\n")
        stream.consume(len(frame.message))


@pytest.mark.parametrize("reason", [Status.RESET_BY_PEER, Status.RESET_BY_OPERATOR])
def test_they_are_given_after_a_reset(host, reason):
    with Owner("gateway", 1) as owner:
        peer, stream, _ = leave_waiting(host, owner)
        if reason is Status.RESET_BY_PEER:
            reset(peer)
        else:
            host.cli("reset", "--service", "gateway")
        assert wait_until(lambda: stream.pump() or stream.error).status is reason
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2"]
        assert stream.changed
        save(stream)
        assert stream.error.status is reason and stream.input == b"pay"


def test_a_paused_stream_that_is_not_protected_hears_of_a_reset(host):
    with Owner("gateway", 1, plain=True) as owner:
        peer, stream, _ = leave_waiting(host, owner)
        peer.sendall(b" 3\n")
        reset(peer)
        assert wait_until(lambda: stream.pump() or stream.error).status is Status.RESET_BY_PEER
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2", b"pay 3"]


@pytest.mark.parametrize("has_ended", [False, True])
def test_an_abort_drops_them(host, has_ended):
    with Owner("gateway", 1) as owner:
        peer, stream, _ = leave_waiting(host, owner)
        if has_ended:
            reset(peer)
            wait_until(lambda: stream.pump() or stream.error)
        stream.abort()
        assert stream.message(LINES) is None


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="N91: the row of a session that ended in an outage shows no input")
def test_they_are_given_after_a_reset_in_an_outage(host):
    with Owner("gateway", 1) as owner:
        peer, old, row = leave_waiting(host, owner)
        old.free()
    reset(peer)
    host.wait_status(live=0, held=0)
    with Owner("gateway", 1) as owner, Stream(row) as stream:
        Stream.resume(owner, [stream])
        assert stream.error.status is Status.RESET_BY_PEER
        if list(handle_all(stream)) != [b"pay 1", b"pay 2"]:
            pytest.fail("the acknowledged messages are not given")

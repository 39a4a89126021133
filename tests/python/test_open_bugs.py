"""Open bugs of Streams and of the Python package. Each test asserts what is promised."""
import os
import select
import socket

import pytest
from harness import wait_until
from holdfast import Owner, Stream
from test_blame import die, in_a_process, save, stored
from test_client import accept


@pytest.mark.xfail(strict=True, reason="L5: a Stream's descriptor is a second open file")
def test_polling_a_stream_takes_no_more_files_than_in_0_3_0(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream, before = Stream(session), len(os.listdir("/proc/self/fd"))
        stream.fileno()
        assert len(os.listdir("/proc/self/fd")) == before


@pytest.mark.xfail(strict=True, reason="K6: a loop that polls for writing gets the socket")
def test_a_stray_write_is_refused_after_the_end_of_the_input_too(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: stream.pump() or stream.input_ended)
        stream.send(bytes(20_000_000))
        save(stream)
        assert stream.wants_write
        with pytest.raises(OSError, match="Invalid argument"):
            os.write(stream.fileno(), b"STRAY")


@pytest.mark.xfail(strict=True, raises=FileNotFoundError,
                   reason="L4, U11: the descriptor that an epoll set knows is replaced")
def test_an_epoll_loop_can_change_its_registration_after_the_end_of_the_input(host):
    with Owner("gateway", 1) as owner, select.epoll() as loop:
        peer, session = accept(host, owner)
        stream = Stream(session)
        loop.register(stream.fileno(), select.EPOLLIN)
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: stream.pump() or stream.input_ended)
        stream.send(bytes(20_000_000))
        save(stream)
        assert stream.wants_write
        loop.modify(stream.fileno(), select.EPOLLOUT)


@pytest.mark.xfail(strict=True, reason="L7: one store's open transaction holds up another's reply")
def test_a_reply_waits_for_no_other_store(host):
    with Owner("gateway", 1) as first, Owner("gateway", 2) as second:
        (peer, stalled), (other_peer, other) = (
            (each, Stream(session)) for each, session in (accept(host, first),
                                                          accept(host, second)))
        peer.sendall(b"pay")
        wait_until(lambda: stalled.pump() or stalled.input)
        stalled.snapshot()
        other.send(b"ok")
        save(other)
        assert select.select([other_peer], [], [], 1)[0]


@pytest.mark.xfail(strict=True, reason="C6: a message that fails a whole batch is never blamed")
def test_a_message_that_fails_a_batch_costs_only_its_session(host):
    peers, rows = zip(*stored(host, b"pay", b"poison"))

    def life(_):
        streams = [Stream(row) for row in rows]
        batch = [each.input for each in streams]
        for each, message in zip(streams, batch):
            each.consume(len(message))
            each.snapshot()
        return die() if b"poison" in batch else 0

    assert any(in_a_process(life) == 0 for _ in range(30))

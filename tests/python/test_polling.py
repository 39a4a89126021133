"""The descriptor that stands in for a Stream's socket, in each kind of loop."""
import os
import select
import socket
import struct

import pytest
from harness import receive, wait_until
from holdfast import Owner, Status, Stream
from test_blame import save
from test_client import accept


def half_close(peer, stream):
    peer.shutdown(socket.SHUT_WR)
    wait_until(lambda: stream.pump() or stream.input_ended)


def test_a_loop_that_polls_only_for_writing_after_the_end_of_the_input_is_served(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream, left = Stream(session), 4_000_000
        number = stream.fileno()
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: stream.pump() or stream.input_ended)
        stream.send(bytes(left))
        stream.end_output()
        stream.confirm(stream.snapshot().version)
        while left:
            readable, writable, _ = select.select([peer], [number] * stream.wants_write, [], 20)
            assert readable or writable
            if readable:
                left -= len(peer.recv(1 << 20))
            if writable:
                stream.pump()
        assert wait_until(lambda: stream.pump() or stream.error).status is Status.FINISHED
        with pytest.raises(OSError):
            os.fstat(number)


def test_a_stray_write_is_refused_after_the_end_of_the_input_too(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream, left = Stream(session), 4_000_000
        half_close(peer, stream)
        stream.send(bytes(left))
        save(stream)
        assert stream.wants_write
        while left:
            with pytest.raises(OSError):
                os.write(stream.fileno(), b"STRAY")
            stream.pump()
            assert not any(data := peer.recv(1 << 20))
            left -= len(data)


@pytest.mark.parametrize("size", [2, 4_000_000])
@pytest.mark.parametrize("polls_for", ["what it wants", "reading", "reading, once", "edges"])
def test_an_epoll_loop_is_served_to_the_end_and_does_not_spin(host, polls_for, size):
    def mask():
        wanted = select.EPOLLIN * (not stream.input_ended) | select.EPOLLOUT * stream.wants_write
        return {"what it wants": wanted, "reading": select.EPOLLIN,
                "reading, once": select.EPOLLIN | select.EPOLLONESHOT,
                "edges": select.EPOLLIN | select.EPOLLOUT | select.EPOLLET}[polls_for]

    def turn(timeout):
        loop.modify(number, mask())
        ready = dict(loop.poll(timeout))
        if number in ready:
            stream.pump()
        return ready

    with Owner("gateway", 1) as owner, select.epoll() as loop:
        peer, session = accept(host, owner)
        stream, left = Stream(session), size
        loop.register(number := stream.fileno(), mask())
        half_close(peer, stream)
        stream.send(bytes(size))
        save(stream)
        wait_until(lambda: not turn(0.2))
        stream.end_output()
        save(stream)
        loop.register(peer, select.EPOLLIN)
        while not stream.error:
            assert (ready := turn(20))
            if peer.fileno() in ready:
                left -= len(data := peer.recv(1 << 20))
                if not data:
                    loop.unregister(peer)
        assert stream.error.status is Status.FINISHED
        assert receive(peer, left) == bytes(left)


def test_a_loop_that_polls_for_nothing_hears_of_a_reset(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream, loop = Stream(session), select.poll()
        loop.register(stream, 0)
        half_close(peer, stream)
        save(stream)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
        assert loop.poll(20_000)
        stream.pump()
        assert stream.error.status is Status.RESET_BY_PEER


def test_a_forked_child_leaves_the_parents_events_alone(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        assert select.select([stream], [], [], 20)[0]
        if (child := os.fork()) == 0:
            stream.free()
            os._exit(0)
        os.waitpid(child, 0)
        assert select.select([stream], [], [], 0)[0]
        stream.pump()
        peer.sendall(b"pay")
        assert select.select([stream], [], [], 20)[0]

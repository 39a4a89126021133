"""Streams in a process that has no descriptor to spare."""
import contextlib
import os
import select

import pytest
from harness import wait_until
from holdfast import Error, Owner, Status, Stream
from test_blame import save
from test_client import GATEWAY, accept, patiently

KEY = 1 << 30


@contextlib.contextmanager
def no_spare_files():
    """Gives the descriptors that it has taken."""
    taken = []
    try:
        with contextlib.suppress(OSError):
            while True:
                taken.append(os.dup(0))
        yield taken
    finally:
        for each in taken:
            os.close(each)


def wait_for_event(owner, poller):
    while True:
        events = dict(poller.poll(20))
        assert events, "no event came"
        if KEY in events:
            return
        owner.process_events()


def test_a_stream_waits_for_another_stores_input_and_hears_of_its_turn(host):
    with Owner("gateway", 1) as other, Owner("gateway", 2) as owner, select.epoll() as poller:
        payer, session = accept(host, other)
        payment = Stream(session)
        payer.sendall(b"pay")
        wait_until(lambda: payment.pump() or payment.input)
        reverser, session = accept(host, owner)
        reversal = Stream(session)
        poller.register(owner, select.EPOLLIN)
        reversal.watch(poller.fileno(), KEY)
        reverser.sendall(b"reverse")
        wait_until(lambda: dict(poller.poll(0)).get(KEY, 0) & select.EPOLLIN)
        with no_spare_files():
            reversal.pump()
            assert reversal.error is None and reversal.input == b""
            payment.consume(3)
            save(payment)
            while not reversal.input:
                wait_for_event(owner, poller)
                reversal.pump()
            assert reversal.input == b"reverse"


def test_a_deadline_has_its_event(host):
    with Owner("gateway", 1) as owner, select.epoll() as poller:
        peer, session = accept(host, owner)
        stream = Stream(session, input_limit=4)
        stream.set_patience(1)
        poller.register(owner, select.EPOLLIN)
        stream.watch(poller.fileno(), KEY)
        peer.sendall(b"too long")
        with no_spare_files():
            while not stream.error:
                wait_for_event(owner, poller)
                stream.pump()
                assert b"too long".startswith(stream.input)
        assert stream.error.status is Status.MESSAGE_TOO_LONG


def test_freed_descriptors_go_to_connections_in_the_order_of_their_opening(host):
    with Owner("gateway", 1) as old, patiently(old.listen, GATEWAY):
        peers = [host.connect() for _ in range(6)]
        for number, peer in enumerate(peers):
            peer.sendall(b"%d" % number)
    host.wait_status(held=6)
    with Owner("gateway", 1) as owner, patiently(owner.listen, GATEWAY) as listener:
        sessions = []

        def is_free_descriptor_refused():
            os.close(taken.pop())
            try:
                assert owner.accept(listener) == []
            except Error as error:
                return error.status is Status.TOO_FEW_FILES
            finally:
                taken.append(os.dup(0))
            assert owner.process_events().accepted == []
            return False

        with no_spare_files() as taken:
            wait_until(is_free_descriptor_refused, "accept() to leave it to the offers")
            os.close(taken.pop())
            with pytest.raises(Error):
                owner.accept(listener)
            for _ in peers:
                [session] = wait_until(lambda: owner.process_events().accepted)
                sessions.append(session.ticket)
                session.abort()  # Which frees the one descriptor.
        assert [each.peer for each in sessions] == ["%s:%d" % each.getsockname() for each in peers]

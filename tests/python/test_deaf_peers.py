"""Input that waits behind a reply of which its peer takes nothing."""
import select
import socket
import time

from harness import wait_until
from holdfast import Framing, Owner, Stream
from test_blame import save
from test_client import accept

LINES = Framing.delimiter(b"\n")
REPLY = 32 << 20
SO_SNDBUFFORCE = 32
TCP_BACKOFF = 4  # In struct tcp_info.


def test_it_is_overtaken_with_both_marked_after_30_s_and_keeps_its_place_once_the_peer_reads(host):
    def turn(stream):
        first.process_events(), second.process_events(), stream.pump()
        if stream.changed:
            save(stream)
        return stream.message(LINES)

    def newcomer():
        peer, session = accept(host, second)
        peer.sendall(b"reversal\n")
        return Stream(session)

    with Owner("gateway", 1) as first, Owner("gateway", 2) as second:
        deaf, session = accept(host, first)
        with Stream(session) as old:
            deaf.sendall(b"payment\n")
            wait_until(lambda: turn(old))
            began = time.monotonic()
            old.send(bytes(REPLY))
            turn(old)
            with newcomer() as new:
                wait_until(lambda: pump_if_due(old) or turn(new), "its turn", 90)
                assert time.monotonic() - began > 29
                assert new.may_overtake and old.overtaken
                new.consume(len(b"reversal\n"))
                save(new)

            left = REPLY // 2
            while left > 0:
                turn(old)
                left -= len(deaf.recv(left))
            turn(old)
            with newcomer() as new:
                for _ in range(10):
                    assert not turn(new)
                    time.sleep(0.01)
                old.consume(len(b"payment\n"))
                save(old)
                wait_until(lambda: turn(new), "its turn", 60)
                assert not new.may_overtake


def pump_if_due(stream):
    if select.select([stream.event_fd()], [], [], 0)[0]:
        stream.pump()


def test_so_is_input_that_the_peer_still_has_behind_a_closed_window(host):
    def turn(stream):
        """As the manual's loop does, it takes every message. Gives each with its mark."""
        owner.process_events(), stream.pump()
        taken = {}
        while frame := stream.message(LINES):
            taken[frame.body] = stream.may_overtake or stream.overtaken
            stream.consume(len(frame.message))
        if stream.changed:
            save(stream)
        return taken

    def is_shut():
        turn(old)
        return deaf.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[TCP_BACKOFF] > 0

    def read_on():
        while select.select([deaf], [], [], 0)[0]:
            deaf.recv(1 << 20)
        seen.update(turn(old))
        return b"payment" in seen

    with Owner("gateway", 1) as owner:
        deaf, session = accept(host, owner)
        deaf.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20)
        with Stream(session) as old:
            old.send(bytes(1 << 20))
            turn(old)
            deaf.sendall((b"r" * 999 + b"\n") * 500 + b"payment\n")
            wait_until(is_shut, "a probe of the closed window", 60)
            peer, session = accept(host, owner)
            peer.sendall(b"reversal\n")
            with Stream(session) as new:
                seen = wait_until(lambda: pump_if_due(old) or turn(new), "its turn", 90)
            wait_until(read_on, "the payment", 90)
            assert seen[b"reversal"] and seen[b"payment"]

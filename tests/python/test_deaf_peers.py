"""Input that waits behind a reply of which its peer takes nothing."""
import select
import time

from harness import wait_until
from holdfast import Framing, Owner, Stream
from test_blame import save
from test_client import accept

LINES = Framing.delimiter(b"\n")
REPLY = 32 << 20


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

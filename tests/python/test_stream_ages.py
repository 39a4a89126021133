"""A Stream tells how old its input is, and whether its peer has closed."""
import socket
import time

from harness import wait_until
from harness.rig import Rig
from holdfast import Owner, Stream
from test_blame import save
from test_client import accept


def test_input_from_an_outage_is_old_and_what_follows_is_new(host: Rig) -> None:
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        row = save(stream)
    sent = time.monotonic()
    peer.sendall(b"old")
    time.sleep(0.5)
    with Owner("gateway", 1) as owner:
        stream = Stream(row)
        Stream.resume(owner, [stream])
        wait_until(lambda: stream.pump() or stream.input == b"old")
        assert 0.45 <= stream.input_age <= time.monotonic() - sent + 0.025
        assert not stream.peer_closed
        stream.consume(3)
        save(stream)
        sent = time.monotonic()
        peer.sendall(b"new")
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: stream.pump() or stream.peer_closed)
        assert stream.input == b"new" and stream.input_age <= time.monotonic() - sent + 0.025

"""Open bugs of Streams and of the Python package. Each test asserts what is promised."""
import gc
import os
import select

import pytest
from harness import wait_until
from holdfast import Owner, Stream
from test_blame import save
from test_client import accept


@pytest.mark.xfail(strict=True, reason="L5: a Stream's descriptor is a second open file")
def test_polling_a_stream_takes_no_more_files_than_in_0_3_0(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        gc.collect()  # Otherwise an earlier test's garbage could close a file between the counts.
        stream, before = Stream(session), len(os.listdir("/proc/self/fd"))
        stream.fileno()
        assert len(os.listdir("/proc/self/fd")) == before


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="L7: one open transaction holds up every reply of the process")
@pytest.mark.parametrize("whose", ["another store's", "the same store's"])
def test_a_reply_waits_for_no_other_stream(host, whose):
    with Owner("gateway", 1) as first, Owner("gateway", 2) as second:
        peer, session = accept(host, first)
        other_peer, other_session = accept(host, second if whose == "another store's" else first)
        with Stream(session) as stalled, Stream(other_session) as other:
            peer.sendall(b"pay")
            wait_until(lambda: stalled.pump() or stalled.input == b"pay")
            stalled.consume(3)
            stalled.snapshot()
            other_peer.sendall(b"ask")
            wait_until(lambda: other.pump() or other.input == b"ask")
            other.consume(3)
            other.send(b"answer")
            save(other)
            assert select.select([other_peer], [], [], 1)[0]

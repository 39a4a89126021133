"""Open bugs of Streams and of the Python package. Each test asserts what is promised."""
import contextlib
import gc
import os
import select

import pytest
from harness import wait_until
from holdfast import Owner, Stream
from test_blame import save
from test_client import accept
from test_waiting_messages import RECORDS, SENT, handle_all, leave_waiting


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


def open_bug(reason):
    """Only pytest.fail() is the expected failure, so a failed set-up fails the run."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def die_before_confirming(host, meanwhile=lambda: None):
    """Gives the payments whose transaction was sent, and those that the row before it gives."""
    with Owner("gateway", 1) as owner:
        _peer, old, row = leave_waiting(host, owner)
        first = list(handle_all(old))
        old.snapshot()
        meanwhile()
        old.free()
    with Owner("gateway", 1) as owner, Stream(row) as stream:
        Stream.resume(owner, [stream])
        return first, list(handle_all(stream))


@open_bug("K9: nothing tells a commit that is late from one that is lost")
def test_a_late_commit_repeats_nothing_in_a_program_with_no_fence(host):
    late, again = die_before_confirming(host)
    assert late
    if again:
        pytest.fail(f"the books have {again + late}")


@open_bug("K4: output does not wait for another process's snapshot")
def test_a_restore_repeats_nothing_that_another_process_has_forwarded(host):
    forwarded = []

    def forward_in_the_same_transaction():
        if (child := os.fork()) == 0:
            status = 2
            try:
                with Owner("gateway", 2) as other:
                    receiver, session = accept(host, other)
                    stream = Stream(session)
                    stream.send(SENT)
                    save(stream)
                    status = len(select.select([receiver], [], [], 20)[0])
            finally:
                os._exit(status)
        forwarded.append(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))

    _, again = die_before_confirming(host, forward_in_the_same_transaction)
    assert forwarded in ([0], [1])
    if forwarded == [1] and again:
        pytest.fail(f"{again} will be forwarded twice")


@open_bug("K6: a number from before the Stream was made still leads to the peer")
def test_a_write_to_a_remembered_number_does_not_reach_the_peer(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        number = session.fileno()
        with Stream(session) as stream:
            save(stream)
            with contextlib.suppress(OSError):
                os.write(number, b"a line for the log")
            if select.select([peer], [], [], 20)[0]:
                pytest.fail(f"the peer got {peer.recv(100)}")


def load_after_a_reboot(host, row):
    """Gives its messages."""
    host.kill_all()
    (host.dir / RECORDS).unlink()
    host.net.replace_host()
    host.start_daemon()
    host.net.host_up()
    with host.net.host.entered(), Owner("gateway", 1) as owner, Stream(row) as stream:
        Stream.resume(owner, [stream])
        assert stream.error.session_ended and stream.undelivered == SENT
        return list(handle_all(stream))


@open_bug("KB7: after a reboot nothing vouches for the row")
def test_acknowledged_messages_are_given_after_a_reboot(host):
    with Owner("gateway", 1) as owner:
        _peer, old, row = leave_waiting(host, owner)
        old.free()
    if not load_after_a_reboot(host, row):
        pytest.fail("they are only in undelivered()")


def test_but_not_those_of_a_restored_row(host):
    with Owner("gateway", 1) as owner:
        _peer, old, row = leave_waiting(host, owner)
        assert list(handle_all(old))
        save(old)
        old.free()
    assert load_after_a_reboot(host, row) == []

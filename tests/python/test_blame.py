"""Which Stream a death of the process counts against."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import expect_reset, wait_until
from holdfast import IfTaken, Owner, Status, Stream
from test_client import accept

LIMIT = 12


def save(stream):
    snapshot = stream.snapshot()
    stream.confirm(snapshot.version)
    return snapshot.blob


def stored(host, *requests):
    """A peer, and a row that holds its request, for each."""
    with Owner("gateway", 1) as owner:
        for request in requests:
            peer, session = accept(host, owner)
            with Stream(session) as stream:
                peer.sendall(request)
                wait_until(lambda: stream.pump() or stream.input == request)
                yield peer, save(stream)


def in_a_process(life):
    """What it returns as its exit status, or None if it kills itself."""
    if (child := os.fork()) == 0:
        status = 99
        try:
            with Owner("gateway", 1, if_taken=IfTaken.TAKE_OVER) as owner:
                status = life(owner)
        finally:
            os._exit(status)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return None if status == -signal.SIGKILL else status


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def die_in_the_save_of(stream):
    if stream.input:
        stream.consume(len(stream.input))
        stream.snapshot()
        die()
    return stream.error.status if stream.error else 0


def test_a_message_whose_save_keeps_failing_is_reset_once_another_is_saved(host):
    (peer, poison), (_, sound) = stored(host, b"poison", b"pay")
    lives = [in_a_process(lambda _: die_in_the_save_of(Stream(poison))) for _ in range(LIMIT + 3)]
    assert lives == [None] * LIMIT + [0] * 3  # The database may be at fault, so it only waits.

    def serve_the_other_first(_):
        suspect, other = Stream(poison), Stream(sound)
        assert suspect.input == b""
        other.consume(3)
        save(other)
        return die_in_the_save_of(suspect)

    assert in_a_process(serve_the_other_first) is None
    assert in_a_process(lambda _: die_in_the_save_of(Stream(poison))) == Status.CRASHES_APPLICATION
    expect_reset(peer)


def test_asking_for_a_flag_does_not_clear_a_suspect(host):
    [(peer, row)] = stored(host, b"poison")

    def life(_):
        stream = Stream(row)
        if stream.input and not stream.output_ended:
            die()
        return stream.error.status

    lives = [in_a_process(life) for _ in range(LIMIT + 1)]
    assert lives == [None] * LIMIT + [Status.CRASHES_APPLICATION]
    expect_reset(peer)


def test_one_death_is_one_strike_however_many_threads_have_seen_the_input(host):
    [(_, row)] = stored(host, b"half a mess")

    def life(_):
        stream = Stream(row)
        for thread in [ThreadPoolExecutor(1) for _ in range(LIMIT + 4)]:
            assert thread.submit(lambda: stream.input).result()
        die()

    assert [in_a_process(life) for _ in range(2)] == [None, None]

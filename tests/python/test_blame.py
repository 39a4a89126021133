"""Which Stream a death of the process counts against."""
import mmap
import os
import select
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import expect_reset, receive, wait_until
from harness.convictions import age_convictions
from holdfast import IfTaken, Owner, Snapshot, Status, Stream, Ticket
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


def expect_reset_in_time(host, life):
    """The Stream has all its strikes, and the life fails on its input."""
    assert in_a_process(life) is None
    age_convictions(host, 14)
    assert in_a_process(life) is None
    age_convictions(host, 2)
    assert [in_a_process(life) for _ in range(2)] == [None, Status.CRASHES_APPLICATION]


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
    expect_reset_in_time(host, lambda _: die_in_the_save_of(Stream(poison)))
    expect_reset(peer)


def test_asking_for_a_flag_does_not_clear_a_suspect(host):
    (peer, row), (_, sound) = stored(host, b"poison", b"pay")

    def life(_):
        stream = Stream(row)
        if stream.input and not stream.output_ended:
            die()
        return stream.error.status if stream.error else 0

    def serve_the_other_first(owner):
        other = Stream(sound)
        other.consume(3)
        save(other)
        return life(owner)

    assert [in_a_process(life) for _ in range(LIMIT + 1)] == [None] * LIMIT + [0]
    assert in_a_process(serve_the_other_first) is None
    expect_reset_in_time(host, life)
    expect_reset(peer)


def fail_in_every_handler(host, count, minutes):
    """No other Stream has anything to consume. Gives the peers whose sessions are blamed."""
    peers, rows = zip(*stored(host, *[b"answer"] * count))

    def life(owner):
        streams = [Stream(row) for row in rows]
        wait_until(lambda: Stream.resume(owner, streams) or all(
            not each.error or each.error.session_ended for each in streams))
        wait_until(lambda: any(each.input for each in streams), "the next try", 40)
        die()

    def blamed(_):
        streams = [Stream(row) for row in rows]
        return sum(1 << number for number, each in enumerate(streams) if not each.input
                   and each.error and each.error.status is Status.CRASHES_APPLICATION)

    deaths = count * LIMIT + 1
    assert [in_a_process(life) for _ in range(deaths)] == [None] * deaths
    assert in_a_process(life) is None
    age_convictions(host, minutes)
    assert in_a_process(life) is None
    bits = in_a_process(blamed)
    return [peer for number, peer in enumerate(peers) if bits >> number & 1]


@pytest.mark.parametrize("count, minutes", [(1, 16), (2, 16), (3, 16), (4, 61)])
def test_a_bad_message_is_reset_although_all_other_streams_wait_for_it(host, count, minutes):
    [peer] = fail_in_every_handler(host, count, minutes)
    expect_reset(peer)


@pytest.mark.parametrize("count, minutes", [(2, 10), (4, 50)])
def test_a_database_that_stays_down_does_not_cost_the_few_busy_sessions(host, count, minutes):
    assert not fail_in_every_handler(host, count, minutes)


def test_a_program_that_saves_before_it_handles_is_rid_of_a_bad_message_too(host):
    [(peer, row)] = stored(host, b"poison")
    file = host.dir / "row"
    file.write_bytes(row)

    def life(_):
        stream = Stream(file.read_bytes())
        if stream.input:
            file.write_bytes(save(stream))
        if stream.input:
            die()
        return stream.error.status

    assert [in_a_process(life) for _ in range(LIMIT)] == [None] * LIMIT
    expect_reset_in_time(host, life)
    expect_reset(peer)


def test_one_death_is_one_strike_however_many_threads_have_seen_the_input(host):
    [(_, row)] = stored(host, b"half a mess")

    def life(_):
        stream = Stream(row)
        for thread in [ThreadPoolExecutor(1) for _ in range(LIMIT + 4)]:
            assert thread.submit(lambda: stream.input).result()
        die()

    assert [in_a_process(life) for _ in range(2)] == [None, None]


def serve_in_batches(owner, rows, fails, wanted):
    """Saves all that is ready in one transaction, until the `wanted` rows are saved or reset."""
    streams = {row: Stream(row.read_bytes()) for row in rows}
    wait_until(lambda: Stream.resume(owner, list(streams.values())) or not any(
        each.error and not each.error.session_ended for each in streams.values()))
    owner.finish_recovery()
    left = {row for row in wanted if not streams[row].error}
    while left:
        live = {row: each for row, each in streams.items() if not each.error}
        assert select.select([each.event_fd() for each in live.values()], [], [], 20)[0]
        batch = {}
        for row, stream in live.items():
            stream.pump()
            if message := stream.input:
                stream.consume(len(message))
                stream.send(b"ok")
                batch[row] = message, stream.snapshot()
        if any(fails(message) for message, _ in batch.values()):
            die()
        for row, (_, snapshot) in batch.items():
            row.write_bytes(snapshot.blob)
            streams[row].confirm(snapshot.version)
        for row in batch:
            streams[row].pump()
        left -= batch.keys()
    return 0


def stored_in_files(host, folder, *requests):
    peers, blobs = zip(*stored(host, *requests))
    rows = [folder / str(number) for number in range(len(blobs))]
    for row, blob in zip(rows, blobs):
        row.write_bytes(blob)
    return peers, rows


def test_a_message_that_fails_a_batch_costs_only_its_session(host, tmp_path):
    (first, guilty, *others), rows = stored_in_files(
        host, tmp_path, b"pay", b"poison", b"pay", b"pay", b"pay")
    busy = others.pop()

    def life(owner):
        return serve_in_batches(owner, rows, lambda message: message == b"poison", [rows[1]])

    for _ in range(30 + 2):  # One try begins its time, and one follows that.
        busy.sendall(b"pay")
        if in_a_process(life) == 0:
            break
        age_convictions(host, 16)
    expect_reset(guilty)
    waiting = {row: peer for row, peer in zip([rows[0], *rows[2:]], [first, *others, busy])
               if not select.select([peer], [], [], 1)[0]}
    assert in_a_process(lambda owner: serve_in_batches(owner, rows, lambda _: False, waiting)) == 0
    assert [receive(each, 2) for each in (first, *others, busy)] == [b"ok"] * 4


def test_a_failure_of_every_batch_costs_no_session(host, tmp_path):
    peers, rows = stored_in_files(host, tmp_path, *[b"pay"] * 8)
    for _ in range(LIMIT + 5):
        assert in_a_process(
            lambda owner: serve_in_batches(owner, rows, lambda _: True, rows)) is None
    assert in_a_process(lambda owner: serve_in_batches(owner, rows, lambda _: False, rows)) == 0
    assert [receive(each, 2) for each in peers] == [b"ok"] * 8


@pytest.mark.parametrize("fails_in, count", [("the save", 2), ("the handler", 4)])
def test_a_database_that_stays_down_costs_no_session_and_no_wait_after_it(host, fails_in, count):
    peers, rows = zip(*stored(host, *[b"pay"] * count))

    def life(owner, saves):
        streams = [Stream(row) for row in rows]
        wait_until(lambda: Stream.resume(owner, streams) or all(
            not each.error or each.error.session_ended for each in streams))
        while streams:
            assert select.select([each.event_fd() for each in streams], [], [], 20)[0]
            for stream in list(streams):
                stream.pump()
                assert not stream.error
                if stream.input:
                    if fails_in == "the handler" and not saves:
                        die()
                    stream.consume(3)
                    stream.send(b"ok")
                    save(stream) if saves else (stream.snapshot(), die())
                    streams.remove(stream)
                    kept.append(stream)
        return 0

    kept = []
    for _ in range(count * LIMIT + 3):
        assert in_a_process(lambda owner: life(owner, saves=False)) is None
    assert in_a_process(lambda owner: life(owner, saves=True)) == 0
    assert [receive(each, 2) for each in peers] == [b"ok"] * count


def test_failed_saves_leave_no_count_at_which_release_0_3_0_would_reset(host, tmp_path):
    peers, rows = stored_in_files(host, tmp_path, b"pay", b"pay")
    ids = [Ticket(Snapshot.parse(row.read_bytes()).fields().ticket).id for row in rows]
    records = host.dir / "control.sock.gateway.records"

    def counts():
        """By docs/ticket-format.md: each slot's session id, and its count of crashes."""
        with open(records, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            return [struct.unpack_from("I", data, data.find(struct.pack("Q", each), 4096) + 104)[0]
                    for each in ids]

    for death in range(1, LIMIT + 3):
        assert in_a_process(
            lambda owner: serve_in_batches(owner, rows, lambda _: True, rows)) is None
        assert max(counts()) in range(1, LIMIT), death


def test_a_save_that_consumes_nothing_does_not_clear_a_suspect(host, tmp_path):
    _peers, [row] = stored_in_files(host, tmp_path, b"poison")

    def life(_):
        stream = Stream(row.read_bytes())
        stream.send(b"echo test")
        row.write_bytes(save(stream))
        return die_in_the_save_of(stream)

    assert [in_a_process(life) for _ in range(LIMIT + 2)] == [None] * LIMIT + [0] * 2


def test_a_save_that_has_landed_unconfirmed_clears_it(host, tmp_path):
    _peers, [row] = stored_in_files(host, tmp_path, b"pay" * 2)

    def life(_, lands):
        stream = Stream(row.read_bytes())
        if not stream.input:
            return 0
        stream.consume(3)
        blob = stream.snapshot().blob
        if lands:
            row.write_bytes(blob)
        die()

    for lands in [False] * (LIMIT - 1) + [True, False]:
        assert in_a_process(lambda owner: life(owner, lands)) is None

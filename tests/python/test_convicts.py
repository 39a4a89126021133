"""Streams whose input is hidden after deaths, and how it is shown again."""
import ctypes
import mmap
import select
import socket
import struct
import time

from harness import expect_reset, receive, wait_until
from holdfast import Owner, Snapshot, Stream, Ticket, _native
from test_blame import in_a_process, save, serve_in_batches, stored, stored_in_files


def convict(host, row, seconds_ago, deaths):
    """By docs/ticket-format.md."""
    session = struct.pack("Q", Ticket(Snapshot.parse(row).fields().ticket).id)
    since = (int(time.monotonic()) - seconds_ago) % (1 << 24)
    with open(host.dir / "control.sock.gateway.records", "r+b") as file:
        with mmap.mmap(file.fileno(), 0) as data:
            word = 1 << 31 | since << 7 | deaths << 3
            struct.pack_into("I", data, data.find(session, 4096) + 104, word)


def test_streams_that_an_outage_has_convicted_do_not_share_a_bad_ones_last_try(host, tmp_path):
    (*sound, guilty), rows = stored_in_files(host, tmp_path, *[b"pay"] * 8, b"poison")
    for row in rows:
        convict(host, row.read_bytes(), 61 * 60, 3)

    def life(wanted):
        return in_a_process(lambda owner: serve_in_batches(owner, rows, b"poison".__eq__, wanted))

    assert 0 in (life(rows[-1:]) for _ in range(30))
    expect_reset(guilty)
    assert life([row for row, peer in zip(rows, sound)
                 if not select.select([peer], [], [], 1)[0]]) == 0
    assert [receive(each, 2) for each in sound] == [b"ok"] * 8


def test_a_verdict_on_input_that_was_hidden_does_not_make_a_fragment_of_it(host):
    [(peer, row)] = stored(host, b"pay\n")
    peer.shutdown(socket.SHUT_WR)
    with Owner("gateway", 1) as owner:
        convict(host, row, 0, 3)
        due = time.monotonic() + 7
        with Stream(row) as stream:
            Stream.resume(owner, [stream])
            wait_until(lambda: stream.pump() or stream.changed, "the FIN")
            shown = stream.input
            wait_until(lambda: time.monotonic() > due, "its next try", 60)
            frame = ctypes.byref(_native.struct_type("frame")())
            found = _native.call("stream_message_of_size", stream.handle, len(shown), 0, frame)
            assert found or not stream.input_ended


def test_input_that_a_look_brings_to_light_has_an_event_even_after_a_save(host):
    [(peer, row)] = stored(host, b"pay\n")
    with Owner("gateway", 1) as owner:
        convict(host, row, 0, 2)
        due = time.monotonic() + 3
        with Stream(row) as stream:
            Stream.resume(owner, [stream])
            events = [stream.event_fd()]
            stream.pump()
            was_hidden = not stream.input
            wait_until(lambda: time.monotonic() > due, "its next try", 60)
            assert stream.input  # As for a line of the log.
            save(stream)
            assert not was_hidden or select.select(events, [], [], 20)[0]

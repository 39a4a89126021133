"""Whole messages that were acknowledged, and still wait when their Stream's session ends."""
import contextlib
import os
import socket
import struct
import sys
import time

import pytest
from harness import wait_until
from holdfast import Framing, Owner, Status, Stream
from test_blame import save
from test_client import GATEWAY, accept, patiently

LINES = Framing.delimiter(b"\n")
SENT = b"pay 1\npay 2\npay"
TCP_CLOSE = 7
RECORDS, FREE = "control.sock.gateway.records", bytes(8)
FIRST_IDS = (4128, 4288)  # Where the first two slots of that file have their ids.


def leave_waiting(host, owner):
    peer, session = accept(host, owner)
    stream = Stream(session)
    peer.sendall(SENT)
    wait_until(lambda: stream.pump() or stream.input == SENT)
    stream.pause_input(True)
    return peer, stream, save(stream)


def reset(peer):
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()


def handle_all(stream):
    """As the manual's loop does."""
    while frame := stream.message(LINES):
        yield frame.body
        stream.send(b"ok\n")
        stream.consume(len(frame.message))


@pytest.mark.parametrize("reason", [Status.RESET_BY_PEER, Status.RESET_BY_OPERATOR])
def test_they_are_given_after_a_reset(host, reason):
    with Owner("gateway", 1) as owner:
        peer, stream, _ = leave_waiting(host, owner)
        if reason is Status.RESET_BY_PEER:
            reset(peer)
        else:
            host.cli("reset", "--service", "gateway")
        assert wait_until(lambda: stream.pump() or stream.error).status is reason
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2"]
        assert stream.changed
        save(stream)
        assert stream.error.status is reason and stream.input == b"pay"


def test_a_paused_stream_that_is_not_protected_hears_of_a_reset(host):
    with Owner("gateway", 1, plain=True) as owner:
        peer, stream, _ = leave_waiting(host, owner)
        peer.sendall(b" 3\n")
        reset(peer)
        assert wait_until(lambda: stream.pump() or stream.error).status is Status.RESET_BY_PEER
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2", b"pay 3"]


@pytest.mark.parametrize("has_ended", [False, True])
def test_an_abort_drops_them(host, has_ended):
    with Owner("gateway", 1) as owner:
        peer, stream, _ = leave_waiting(host, owner)
        if has_ended:
            reset(peer)
            wait_until(lambda: stream.pump() or stream.error)
        stream.abort()
        assert stream.message(LINES) is None


def end_in_an_outage(host, reason=Status.RESET_BY_PEER):
    """Gives the session's row."""
    with Owner("gateway", 1) as owner:
        peer, old, row = leave_waiting(host, owner)
        old.free()
    if reason is Status.RESET_BY_PEER:
        reset(peer)
    else:
        host.cli("reset", "--service", "gateway")
    host.wait_status(live=0, held=0)
    return row


@contextlib.contextmanager
def successor(row):
    with Owner("gateway", 1) as owner, Stream(row) as stream:
        Stream.resume(owner, [stream])
        assert stream.error.session_ended
        yield stream


def assert_in_doubt(row, left=SENT):
    with successor(row) as stream:
        assert stream.message(LINES) is None and stream.input == b""
        assert stream.undelivered == left


@pytest.mark.parametrize("reason", [Status.RESET_BY_PEER, Status.RESET_BY_OPERATOR])
def test_they_are_given_after_a_reset_in_an_outage(host, reason):
    with successor(end_in_an_outage(host, reason)) as stream:
        assert stream.error.status is reason and stream.input_age > 0
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2"]


def test_each_is_given_once_through_further_crashes_and_a_restore(host):
    first = end_in_an_outage(host)
    with successor(first) as stream:
        assert stream.message(LINES).body == b"pay 1"  # Its handler ends the process.
    with successor(first) as stream:
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2"]
        stream.roll_back()
    with successor(first) as stream:
        stream.consume(len(stream.message(LINES).message))
        second = save(stream)
    assert_in_doubt(first)
    with successor(second) as stream:
        assert list(handle_all(stream)) == [b"pay 2"]  # The row is deleted, and never confirmed.
    assert_in_doubt(second, b"pay 2\npay")


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("handled_first", [False, True])
def test_a_restored_row_repeats_nothing_that_was_handled_around_the_reset(host, handled_first,
                                                                          is_saved):
    with Owner("gateway", 1) as owner:
        _peer, stream, row = leave_waiting(host, owner)
        handled = list(handle_all(stream)) if handled_first else []
        host.cli("reset", "--service", "gateway")
        if not (handled_first and is_saved):  # Otherwise the confirmation meets the reset.
            wait_until(lambda: stream.pump() or stream.error)
        assert handled + list(handle_all(stream)) == [b"pay 1", b"pay 2"]
        if is_saved:
            save(stream)
        stream.free()
    assert_in_doubt(row)


def test_a_save_that_was_never_confirmed_outdates_the_row_once_it_is_loaded(host):
    with Owner("gateway", 1) as owner:
        _peer, old, first = leave_waiting(host, owner)
        old.consume(len(SENT))
        second = old.snapshot().blob
        old.free()
    host.cli("reset", "--service", "gateway")
    host.wait_status(live=0, held=0)
    assert_in_doubt(second, b"")
    assert_in_doubt(first)


def test_one_that_keeps_ending_the_process_is_left_for_a_person(host):
    row = end_in_an_outage(host)
    for _ in range(12):
        with successor(row) as stream:
            assert stream.message(LINES).body == b"pay 1"
    assert_in_doubt(row)


def test_deaths_before_its_turn_do_not_count_against_it(host):
    row = end_in_an_outage(host)
    for _ in range(13):
        with successor(row) as stream:
            assert stream.error.session_ended
    with successor(row) as stream:
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2"]


def test_without_a_record_they_are_undelivered(host):
    with Owner("gateway", 1, plain=True) as owner:
        _peer, stream, row = leave_waiting(host, owner)
        assert stream.undelivered == b""
        stream.free()
    assert_in_doubt(row)


@pytest.mark.parametrize(("take", "is_named"), [
    (lambda stream: stream.input, True),
    (lambda stream: list(handle_all(stream)), False),
    (lambda stream: stream.undelivered, False),
    (Stream.abort, False),
], ids=["judged", "handled", "kept", "dropped"])
def test_a_program_that_overlooks_them_is_told(host, capfd, take, is_named):
    with successor(end_in_an_outage(host)) as stream:
        take(stream)
    assert ("with 15 bytes of acknowledged input" in capfd.readouterr().err) == is_named


def finish_while_paused(host, owner):
    """Both FINs are acknowledged, and the messages still wait."""
    peer, stream, _ = leave_waiting(host, owner)
    stream.pause_input(False)
    stream.end_output()
    save(stream)
    assert peer.recv(1) == b""
    peer.shutdown(socket.SHUT_WR)
    wait_until(lambda: stream.pump() or stream.input_ended)
    stream.pause_input(True)
    row = save(stream)
    wait_until(lambda: peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE)
    return stream, row


def has_record(host, ticket):
    records = (host.dir / RECORDS).read_bytes()
    return struct.pack("=Q", ticket.id) in records


def shorten_the_hold(host):
    host.write_config(hold_seconds=1)
    assert host.cli("reload").returncode == 0


@pytest.mark.parametrize("entry_and_record", ["kept", "gone"])
def test_they_outlast_the_hold_time_of_a_session_that_closed_in_order(host, entry_and_record):
    with Owner("gateway", 1) as owner:
        shorten_the_hold(host)
        stream, _ = finish_while_paused(host, owner)
        time.sleep(3)
        assert has_record(host, stream.ticket)
        if entry_and_record == "gone":  # As under a daemon before 0.6.0.
            with open(host.dir / RECORDS, "r+b") as records:
                records.seek(records.read().index(struct.pack("=Q", stream.ticket.id)))
                records.write(FREE)
            host.drop_state()
            wait_until(lambda: owner.process_events() and host.status()["owners"][0]["connected"])
        stream.pause_input(False)
        for body in (b"pay 1", b"pay 2"):
            stream.pump()
            assert stream.error is None and stream.message(LINES).body == body
            stream.consume(len(body) + 1)
            save(stream)
        assert stream.input_ended and stream.input == b"pay"
        stream.consume(3)
        save(stream)
        assert stream.error.status is Status.FINISHED


def test_they_are_given_after_an_orderly_close_and_a_crash(host):
    with Owner("gateway", 1) as owner:
        old, row = finish_while_paused(host, owner)
        old.free()
    with successor(row) as stream:
        assert stream.error.status is Status.FINISHED
        for body in (b"pay 1", b"pay 2"):
            assert stream.message(LINES).body == body
            stream.consume(len(body) + 1)
    assert_in_doubt(row)


def test_those_in_doubt_do_not_pass_for_a_last_fragment(host):
    with Owner("gateway", 1) as owner:
        shorten_the_hold(host)
        peer, stream, _ = leave_waiting(host, owner)
        stream.pause_input(False)
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: stream.pump() or stream.input_ended)
        assert stream.input == SENT  # What it has looked at and left does not keep the record.
        save(stream)
        reset(peer)
        wait_until(lambda: not has_record(host, stream.ticket), "its record to be freed", 60)
        stream.pump()
        assert stream.error.status is Status.GONE
        assert stream.message(LINES) is None and not stream.input_ended
        assert stream.undelivered == SENT


def test_they_are_given_although_a_redial_has_taken_their_sessions_entry(host):
    row = end_in_an_outage(host)
    with Stream(row) as unjudged:
        port = int(unjudged.ticket.peer.rpartition(":")[2])
    with Owner("gateway", 2) as other, patiently(other.listen, GATEWAY):
        # The daemon clears a slot of noise whenever it frees the records that have no entry.
        with host.connect(source_port=port), open(host.dir / RECORDS, "r+b", 0) as file:
            for _ in range(2):
                at = next(each for each in FIRST_IDS if os.pread(file.fileno(), 8, each) == FREE)
                os.pwrite(file.fileno(), b"no such ", at)
                with host.connect():
                    wait_until(lambda: os.pread(file.fileno(), 8, at) == FREE, "a collection", 90)
    with successor(row) as stream:
        assert list(handle_all(stream)) == [b"pay 1", b"pay 2"]


def test_a_malformed_frame_and_a_failed_transaction_lose_none(host):
    framing, sent = Framing.length(2, ascii=True, limit=50), b"03pay\r\n03pay"
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.sendall(sent)
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: stream.pump() or stream.input_ended)
        save(stream)
        for _ in range(2):
            assert stream.message(framing).body == b"pay"
            stream.consume(5)
            assert stream.message(framing) is None and not stream.input_ended
            assert stream.error.status is Status.BAD_MESSAGE and stream.undelivered == sent[5:]
            stream.roll_back()


COLLECTOR = """
import os, sys, holdfast

class Collector(holdfast.Handler):
    def on_open(self, connection):
        connection.end_output()
        connection.pause_input(True)
        connection.set_timer(0.1)

    def on_timer(self, connection):
        if os.path.exists(sys.argv[1] + ".ready"):
            connection.pause_input(False)
        else:
            connection.set_timer(0.1)

    def on_message(self, connection, frame):
        print("handled", flush=True)

    def on_close(self, connection, reason):
        print("ended as", reason.status.name, flush=True)

options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 framing=holdfast.Framing.delimiter(b"\\n"))
sys.exit(holdfast.serve(options, Collector()))
"""


def test_a_handler_gets_its_paused_messages_after_the_hold_time(host):
    server = host.spawn(sys.executable, "-c", COLLECTOR, host.dir / "store")
    wait_until(lambda: "serving" in server.output(), "the start", 60)
    shorten_the_hold(host)
    peer = host.connect()
    assert peer.recv(1) == b""
    peer.sendall(b"pay\n" * 5)
    peer.shutdown(socket.SHUT_WR)
    wait_until(lambda: peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE)
    time.sleep(4)
    (host.dir / "store.ready").touch()
    wait_until(lambda: "ended as" in server.output(), "the end", 60)
    assert server.output().count("handled") == 5 and "ended as FINISHED" in server.output()

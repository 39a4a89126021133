"""The counter example goes on from the rows that release 0.2.0's Streams wrote, with no versions.

That release's counter wrote both samples, in the conversation that `converse` repeats. The old one
is from before its last request.
"""
import contextlib
import socket
import sqlite3
import zlib

import pytest

from harness import HOST, expect_reset, wait_until
from harness.network import endpoint
from harness.process import Process
from harness.rig import Rig
from test_from_0_3_0 import ROOT, start_python

INCR = b"*2\r\n$4\r\nINCR\r\n$4\r\nhits\r\n"
IDLE_PORT, BUSY_PORT = 20001, 20002
RECORDS_ID, PEER_PORT = slice(24, 32), slice(74, 76)  # In a ticket.


def open_database(rig: Rig) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(rig.dir / "counters.db", isolation_level=None))


def unpack(rig: Rig, rows: str) -> None:
    sample = ROOT / f"tests/releases/samples/counter-0.2.0-{rows}.sql"
    with open_database(rig) as database:
        database.executescript(sample.read_text())


def converse(rig: Rig) -> tuple[socket.socket, socket.socket]:
    """The sample's connections are gone, so this makes two like them and holds them."""
    with open_database(rig) as database:
        store_id, = database.execute("SELECT id FROM store").fetchone()
    puppet = rig.start_puppet(store_id=store_id, versions=False)
    idle, idle_session = rig.connect(source_port=IDLE_PORT), puppet.accept()
    busy, busy_session = rig.connect(source_port=BUSY_PORT), puppet.accept()
    for peer, session, asked, answered in [(idle, idle_session, INCR + INCR[:10], b":1\r\n"),
                                           (busy, busy_session, INCR * 2, b":2\r\n:3\r\n")]:
        peer.sendall(asked)
        session.commit(len(session.read(len(asked))))
        session.write(answered)
        assert peer.recv(100) == answered
        wait_until(lambda: session.acknowledged() == len(answered), "the peer's ACK")
        replace_ticket(rig, bytearray.fromhex(session.ticket))
    puppet.kill()
    rig.wait_status(live=0, held=2)
    return idle, busy


def replace_ticket(rig: Rig, ticket: bytearray) -> None:
    ticket[RECORDS_ID] = bytes(8)  # Release 0.2.0 had no version records.
    with open_database(rig) as database:
        (old, snapshot), = [row for row in database.execute("SELECT * FROM sessions")
                            if row[0][PEER_PORT] == ticket[PEER_PORT]]
        body = snapshot[:-4].replace(old, with_checksum(ticket[:-4]))
        database.execute("UPDATE sessions SET ticket = ?, snapshot = ? WHERE ticket = ?",
                         [with_checksum(ticket[:-4]), with_checksum(body), old])


def with_checksum(body: bytes | bytearray) -> bytes:
    return bytes(body) + zlib.crc32(body).to_bytes(4, "big")


def start_counter(rig: Rig) -> Process:
    counter: Process = start_python(rig, ROOT, ROOT / "examples/resp-counter/counter.py",
                                    endpoint(HOST), rig.dir / "counters.db")
    return counter


def ask(peer: socket.socket, request: bytes = INCR) -> bytes:
    peer.sendall(request)
    return peer.recv(100)


@pytest.mark.parametrize("rows", ["current", "old"])
def test_rows_without_versions_are_judged_and_then_get_one(rig: Rig, rows: str) -> None:
    rig.start_daemon()
    unpack(rig, rows)
    idle, busy = converse(rig)
    counter = start_counter(rig)
    if rows == "old":
        assert expect_reset(busy) == b""
    else:
        assert ask(busy) == b":4\r\n"
    rig.wait_status(held=0)
    counter.kill()
    rig.drop_state()  # Which only a session with a version survives.
    start_counter(rig)
    assert ask(idle, INCR[10:]) == (b":3\r\n" if rows == "old" else b":5\r\n")


def test_untouched_rows_are_read_and_their_lost_sessions_end(rig: Rig) -> None:
    rig.start_daemon()
    unpack(rig, "current")
    counter = start_counter(rig)
    with open_database(rig) as database:
        wait_until(lambda: not database.execute("SELECT * FROM sessions").fetchall(), "no rows")
    assert ask(rig.connect()) == b":4\r\n"
    assert "dropping a session" not in counter.output()

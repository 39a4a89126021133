"""Counters for Redis clients (INCR, GET, PING), kept in SQLite: counter.py ADDR:PORT FILE.

A session's snapshot is in the same transaction as the increments that it asked for. So after a
kill -9 the client stays connected, and each increment counts once.
"""
import contextlib
import itertools
import select
import socket
import sqlite3
import sys

import resp
from holdfast import Error, Owner, Stream

SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS counters (key BLOB PRIMARY KEY, value INTEGER);
    CREATE TABLE IF NOT EXISTS sessions (ticket BLOB PRIMARY KEY, snapshot BLOB);
    CREATE TABLE IF NOT EXISTS store AS SELECT abs(random() / 2) + 1 AS id;
"""
FIRST_KEY = 1 << 30  # Above any descriptor, which is the key of the listener and of the owner.
RETRY_SECONDS = 0.1


def execute(database: sqlite3.Connection, words: list[bytes]) -> bytes:
    match [word.upper() for word in words[:1]] + words[1:]:
        case [b"INCR", key]:
            value, = database.execute(
                "INSERT INTO counters VALUES (?, 1)"
                " ON CONFLICT DO UPDATE SET value = value + 1 RETURNING value", [key]).fetchone()
            return b":%d\r\n" % value
        case [b"GET", key]:
            row = database.execute("SELECT value FROM counters WHERE key = ?", [key]).fetchone()
            return b"$%d\r\n%d\r\n" % (len(str(row[0])), row[0]) if row else b"$-1\r\n"
        case [b"PING"]:
            return b"+PONG\r\n"
    return b"-ERR unknown command\r\n"


def answer(database: sqlite3.Connection, stream: Stream) -> None:
    stream.pump()
    if stream.error:
        return
    try:
        for words, size in resp.commands(stream.input):
            stream.send(execute(database, words))
            stream.consume(size)
    except ValueError:
        stream.abort()
    if stream.input_ended:
        stream.consume(len(stream.input))  # Part of a command, at most.
        stream.end_output()


class Counter:
    def __init__(self, address: str, path: str) -> None:
        self.database = sqlite3.connect(path)
        self.database.executescript(SCHEMA)
        store_id, = self.database.execute("SELECT id FROM store").fetchone()
        self.owner = Owner(store_id=store_id, port=int(address.rpartition(":")[2]))
        self.poller = select.epoll()
        self.by_key: dict[int, Stream] = {}
        self.keys: dict[Stream, int] = {}
        self.next_keys = itertools.count(FIRST_KEY)
        self.held = self.load()  # To be resumed.
        self.serve(self.resume())
        self.owner.finish_recovery()
        self.address = address
        self.listener: socket.socket | None = None
        self.poller.register(self.owner, select.EPOLLIN)

    def load(self) -> set[Stream]:
        streams = set()
        with self.database:
            rows = self.database.execute("SELECT ticket, snapshot FROM sessions").fetchall()
            for ticket, snapshot in rows:
                try:
                    streams.add(Stream(snapshot))
                except Error as error:
                    print(f"dropping a session: {error}", file=sys.stderr)
                    self.database.execute("DELETE FROM sessions WHERE ticket = ?", [ticket])
                    with contextlib.suppress(Error):  # Otherwise its hold time ends it.
                        self.owner.abandon(ticket)
        return streams

    def listen(self) -> None:
        """Someone else may have the port, which must not cost the stored sessions."""
        try:
            self.listener = self.owner.listen(self.address)
            self.poller.register(self.listener, select.EPOLLIN | select.EPOLLET)
        except Error:
            if not self.by_key and not self.held:
                raise

    def run(self) -> None:
        while True:
            if not self.listener:
                self.listen()
            events = self.poller.poll(RETRY_SECONDS)
            ready = self.resume() | self.accept()
            for key, _ in events:
                if key == self.owner.fileno():
                    ready |= self.watch(list(map(Stream, self.owner.process_events().accepted)))
                elif key in self.by_key:
                    ready.add(self.by_key[key])
            self.serve(ready)

    def accept(self) -> set[Stream]:
        sessions = []
        with contextlib.suppress(Error):  # Out of files, for one. The next turn tries again.
            while self.listener and (more := self.owner.accept(self.listener)):
                sessions += more
        return self.watch(list(map(Stream, sessions)))

    def resume(self) -> set[Stream]:
        streams, self.held = list(self.held), set()
        if streams:
            Stream.resume(self.owner, streams)
        return self.watch(streams)

    def watch(self, streams: list[Stream]) -> set[Stream]:
        for stream in streams:
            if stream not in self.keys:
                key = self.keys[stream] = next(self.next_keys)
                self.by_key[key] = stream
                stream.watch(self.poller.fileno(), key)
        return set(streams)

    def serve(self, streams: set[Stream]) -> None:
        versions = []
        with self.database:  # One transaction, and one sync, for all that are ready.
            for stream in streams:
                answer(self.database, stream)
                if stream.changed:
                    snapshot = stream.snapshot()
                    self.database.execute("REPLACE INTO sessions VALUES (?, ?)",
                                          [stream.ticket, snapshot.blob])
                    versions.append((stream, snapshot.version))
        Stream.confirm_all(self.owner, versions)
        with self.database:
            for stream in streams:
                if (error := stream.error) and error.session_ended:
                    self.database.execute("DELETE FROM sessions WHERE ticket = ?", [stream.ticket])
                    del self.by_key[self.keys.pop(stream)]
                elif error:
                    self.held.add(stream)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: counter.py ADDR:PORT FILE")
    Counter(sys.argv[1], sys.argv[2]).run()

#!/usr/bin/python3
"""The phases of calls.cpp, with the same arguments and output, through the Python package."""
import ctypes
import multiprocessing
import multiprocessing.connection
import os
import socket
import sys
import time
from collections.abc import Callable, Sequence, Sized
from typing import Any

from holdfast import Error, Owner, Position, Session, Snapshot, Stream

GATEWAY = "198.18.1.2", 7000
RESUME_BATCH = 256
FEWEST_REPEATS = 1000
CLONE_NEWNET = 0x40000000
IP_BIND_ADDRESS_NO_PORT = 24


def require(*outcomes: object) -> None:
    for outcome in outcomes:
        if isinstance(outcome, Error):
            raise outcome


def batches(items: Sequence[Any]) -> list[Sequence[Any]]:
    return [items[at:at + RESUME_BATCH] for at in range(0, len(items), RESUME_BATCH)]


def hold_peers(terminal: str, index: int, count: int, meet: Callable[[], object]) -> None:
    if ctypes.CDLL(None).setns(os.open(terminal, os.O_RDONLY), CLONE_NEWNET) != 0:
        sys.exit(f"cannot enter {terminal}")
    peers = [socket.socket() for _ in range(count)]
    meet()
    for peer in peers:
        peer.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        peer.bind((f"198.18.0.{10 + index}", 0))
        peer.connect(GATEWAY)
    meet()
    meet()
    for peer in peers:
        peer.sendall(b"abc")
    meet()
    meet()


class Worker:
    """`meet` waits for the peers' processes too, and `lockstep` for the other workers."""

    def __init__(self, index: int, meet: Callable[[], object],
                 lockstep: Callable[[], object]) -> None:
        self.index, self.meet, self.lockstep = index, meet, lockstep
        self.owner = Owner("gateway", index + 1, without_versions=True)

    def timed(self, name: str, work: Callable[[], Sized]) -> Any:
        """`work` gives an item for each call or session."""
        self.lockstep()
        start = time.perf_counter()
        results = work()
        os.write(1, f"{name}\t{len(results)}\t{time.perf_counter() - start}\n".encode())
        self.lockstep()
        return results

    def each(self, name: str, items: Sequence[Any], call: Callable[[Any], object]) -> Any:
        return self.timed(name, lambda: list(map(call, items)))

    def play(self, level: str) -> None:
        with self.owner.listen("%s:%d" % GATEWAY) as listener:
            self.meet()
            self.meet()
            sessions = self.timed("accept", lambda: [
                each for some in iter(lambda: self.owner.accept(listener, 8), []) for each in some])
        self.meet()
        self.meet()
        (self.use_streams if level == "stream" else self.use_sessions)(sessions)
        self.meet()

    def succeed(self, handles: Sequence[Session | Stream]) -> None:
        self.owner.free()
        for handle in handles:
            handle.free()
        self.owner = Owner("gateway", self.index + 1, without_versions=True)

    def use_sessions(self, sessions: list[Session]) -> None:
        def read(session: Session) -> None:
            while session.read() is None:
                os.sched_yield()

        def end_output(session: Session) -> None:
            session.write(b"abc"[session.output_start:])
            session.end_output()

        self.each("read", sessions, read)
        self.each("commit, reply follows", sessions, lambda it: it.commit(1, reply_follows=True))
        self.each("commit", sessions, lambda it: it.commit(2))
        require(*self.timed("commit, batch", lambda: self.owner.commit([(s, 3) for s in sessions])))
        self.each("write", sessions, lambda it: it.write(b"abc"))
        many = sessions * -(-FEWEST_REPEATS // max(len(sessions), 1))
        self.each("acknowledged", many, Session.acknowledged)
        self.each("pause_input", many, lambda it: it.pause_input(False))
        require(*self.each("end_reason", many, Session.end_reason))
        self.each("process_events", many, lambda _: self.owner.process_events())
        requests = [(session.ticket, Position(3, 0, 3)) for session in sessions]
        self.timed("waiting", lambda: self.owner.waiting(requests))
        require(*self.timed("dry_run", lambda: self.owner.dry_run(requests)))
        self.succeed(sessions)
        sessions = self.timed("resume", lambda: [
            each for batch in batches(requests) for each in self.owner.resume(batch)])
        require(*sessions)
        self.each("end_output", sessions, end_output)
        self.each("abort", sessions, Session.abort)

    def use_streams(self, sessions: list[Session]) -> None:
        def pump(stream: Stream) -> None:
            stream.pump()
            while not stream.input:
                require(stream.error)
                stream.pump()

        def snapshot(stream: Stream) -> Snapshot:
            request = stream.input
            stream.send(request)
            stream.consume(len(request))
            return stream.snapshot()

        def resume() -> list[Stream]:
            loaded = [Stream(row.blob) for row in rows]
            for batch in batches(loaded):
                Stream.resume(self.owner, batch)
            return loaded

        streams = list(map(Stream, sessions))
        self.each("Stream::pump", streams, pump)
        rows = self.each("Stream::snapshot", streams, snapshot)
        versions = (row.version for row in rows)
        self.each("Stream::confirm", streams, lambda it: it.confirm(next(versions)))
        require(*(stream.error for stream in streams))
        self.succeed(streams)
        streams = self.timed("Stream::resume", resume)
        require(*(stream.error for stream in streams))
        self.each("Stream::abort", streams, Stream.abort)


def main() -> None:
    terminal, _, sessions, given_workers, _, _, level = sys.argv[1:]
    workers = int(given_workers)
    meet, lockstep = (multiprocessing.Barrier(count).wait for count in (2 * workers, workers))

    def work(index: int) -> None:
        Worker(index, meet, lockstep).play(level)

    processes = []
    for index in range(workers):
        share = terminal, index, int(sessions) // workers, meet
        processes += [multiprocessing.Process(target=work, args=(index,), daemon=True),
                      multiprocessing.Process(target=hold_peers, args=share, daemon=True)]
    for process in processes:
        process.start()
    while processes:
        multiprocessing.connection.wait([process.sentinel for process in processes])
        codes = [process.exitcode for process in processes]
        if any(codes):
            sys.exit(1)
        processes = [process for process, code in zip(processes, codes) if code is None]


if __name__ == "__main__":
    main()

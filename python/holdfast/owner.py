"""The client library."""
import contextlib
import ctypes
import errno
import socket
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from . import _declarations as declared, _native as native
from ._declarations import IfTaken, Option
from ._native import Error, Handle, array, call, function, unsigned
from .ticket import ticket_from


class Position(NamedTuple):
    """What the application has made durable about a session."""

    input: int = 0
    output_begin: int = 0
    output_end: int = 0
    input_ended: bool = False
    output_ended: bool = False
    input_paused: bool = False
    version: int = 0


def _ended_flags(position: Position) -> int:
    return (position.input_ended * declared.INPUT_ENDED
            | position.output_ended * declared.OUTPUT_ENDED)


def _commit_flags(input_ended: bool, reply_follows: bool) -> int:
    return input_ended * declared.INPUT_ENDED | reply_follows * declared.REPLY_FOLLOWS


class VersionRecord(Handle):
    """Save each change with next_version(), sync, confirm(), and only then commit or write."""

    def __init__(self, handle: int) -> None:
        super().__init__("version_record", handle)

    def promise_versions(self) -> None:
        """For a new session: nothing will be committed or written until a version is confirmed."""
        call("version_record_promise", self.handle)

    def next_version(self) -> int:
        return call("version_record_next", self.handle)

    def confirm(self, position: Position) -> None:
        """If it raises, release nothing."""
        numbers = map(unsigned, (position.version, position.input, position.output_end))
        call("version_record_confirm", self.handle, *numbers, _ended_flags(position))


# A ticket and its position, and the record if judge() has given one.
Request = tuple[bytes, Position] | tuple[bytes, Position, VersionRecord]


class Session(Handle):
    """One connection. Freeing it without close() or abort() holds it, as a crash would."""

    def __init__(self, handle: int) -> None:
        super().__init__("session", handle)
        self.ticket = ticket_from("session_ticket", handle)
        self.output_start = call("session_output_start", handle)
        self.record = VersionRecord(native.create("session_record", handle))

    def fileno(self) -> int:
        return call("session_fd", self.handle)

    def set_option(self, level: int, name: int, value: int) -> None:
        """As socket.setsockopt(), and a resumed socket has the option too."""
        call("session_set_option", self.handle, *native.socket_option(level, name, value))

    def read(self, limit: int = 1 << 16) -> bytes | None:
        """None if nothing waits, and empty at the end. Read once before you first poll."""
        room = ctypes.create_string_buffer(limit)
        count = function("session_read")(self.handle, room, limit)
        return None if count == -errno.EAGAIN else ctypes.string_at(room, native.check(count))

    def take_carried_input(self) -> bytes:
        """If you read fileno() yourself, these bytes come first. read() gives them too."""
        carried = native.borrow("session_carried_input", self.handle)
        call("session_drop_carried_input", self.handle)
        return carried

    def write(self, data: bytes) -> int:
        """Returns how much was taken: zero if the socket is full."""
        count = function("session_write")(self.handle, *native.sized(data))
        return 0 if count == -errno.EAGAIN else native.check(count)

    def commit(self, offset: int, input_ended: bool = False, reply_follows: bool = False) -> None:
        call("session_commit", self.handle, unsigned(offset),
             _commit_flags(input_ended, reply_follows))

    def acknowledged(self) -> tuple[int, bool]:
        """The output that the peer has, and whether it has the end too."""
        offset = ctypes.c_uint64()
        ended = call("session_acknowledged", self.handle, ctypes.byref(offset))
        return offset.value, bool(ended)

    def take_header(self, data: bytes) -> int:
        """While ticket.awaits_header, give it all the input so far. Returns zero for part of a
        PROXY header, or else its size. `ticket` then has the terminal, and must be stored anew."""
        size = call("session_take_header", self.handle, *native.sized(data))
        self.ticket = ticket_from("session_ticket", self.handle)
        return size

    def pause_input(self, paused: bool) -> None:
        call("session_pause_input", self.handle, paused)

    def end_output(self) -> None:
        call("session_end_output", self.handle)

    def close(self) -> None:
        call("session_close", self.handle)

    def abort(self) -> None:
        call("session_abort", self.handle)

    def end_reason(self) -> Error | None:
        return native.error_of(function("session_end_reason")(self.handle))


class Commit(NamedTuple):
    session: Session
    offset: int
    input_ended: bool = False
    reply_follows: bool = False


class _EventFields(NamedTuple):
    activated: bool
    fenced: bool
    accepted: list[Session]


class Events(_EventFields):
    """`connected` has a predecessor's unsaved connections to upstreams. It does not unpack."""

    connected: Sequence[Session] = ()


def _with_record(request: Sequence[Any]) -> tuple[bytes, Position, VersionRecord | None]:
    ticket, position, *record = request
    return ticket, position, record[0] if record else None


@contextlib.contextmanager
def _batch_of(requests: Sequence[Request]) -> Iterator[int]:
    with native.temporary("batch") as batch:
        for ticket, at, record in map(_with_record, requests):
            flags = _ended_flags(at) | at.input_paused * declared.INPUT_PAUSED
            offsets = map(unsigned, (at.input, at.output_begin, at.output_end))
            call("batch_add", batch, *native.sized(ticket), *offsets, flags)
            call("batch_set_version", batch, unsigned(at.version),
                 record.handle if record else None)
        yield batch


def order_in(owner: "Owner", batch: int, count: int) -> list[int]:
    order = (ctypes.c_size_t * count)()
    return list(order[:call("owner_waiting_order", owner.handle, batch, order)])


class Owner(Handle):
    """The right to one store's sessions. Poll it, then call process_events()."""

    def __init__(self, service: str = "", store_id: int = 0, *, port: int = 0,
                 if_taken: IfTaken = IfTaken.REFUSE, socket_path: str = "",
                 plain: bool = False, observer: bool = False,
                 without_versions: bool = False, balancers: Sequence[str] = ()) -> None:
        with native.options_of([
                (Option.SERVICE, service), (Option.STORE_ID, store_id), (Option.PORT, port),
                (Option.IF_TAKEN, if_taken), (Option.SOCKET_PATH, socket_path),
                (Option.PLAIN, plain), (Option.OBSERVER, observer),
                (Option.WITHOUT_VERSIONS, without_versions),
                *((Option.BALANCER, each) for each in balancers)]) as options:
            super().__init__("owner", native.create("owner_open", options))

    @property
    def active(self) -> bool:
        return bool(call("owner_active", self.handle))

    def take_over(self) -> None:
        call("owner_take_over", self.handle)

    def release(self) -> None:
        call("owner_release", self.handle)

    def fileno(self) -> int:
        return call("owner_event_fd", self.handle)

    def process_events(self) -> Events:
        flags = call("owner_process_events", self.handle)
        events = Events(bool(flags & 1), bool(flags & 2),
                        self._take_all("owner_take_accepted") if flags & 4 else [])
        events.connected = self._take_all("owner_take_connected") if flags & 8 else []
        return events

    def listen(self, address: str) -> socket.socket:
        return self._socket_from("owner_listen", address)

    def accept(self, listener: socket.socket, limit: int = 64) -> list[Session]:
        return self._sessions_from("owner_accept", limit, listener.fileno())

    def connect(self, upstream: str) -> socket.socket:
        """Claim the socket once it is writable."""
        return self._socket_from("owner_connect", upstream)

    def claim(self, connected: socket.socket) -> Session:
        """Takes the descriptor out of `connected`."""
        return Session(native.create("owner_claim", self.handle, connected.detach()))

    def judge(self, requests: Sequence[Request]) -> list[VersionRecord | Error]:
        """Whether each store, exactly as it was loaded, is current. resume() does this itself."""
        handles, statuses = (ctypes.c_void_p * len(requests))(), (ctypes.c_int * len(requests))()
        with _batch_of(requests) as batch:
            call("owner_judge", self.handle, batch, handles, statuses)
        return [native.error_of(status) or VersionRecord(each)
                for each, status in zip(handles, statuses)]

    def resume(self, requests: Sequence[Request]) -> list[Session | Error]:
        """Delete a ticket only if its Error says session_ended."""
        handles, statuses = (ctypes.c_void_p * len(requests))(), (ctypes.c_int * len(requests))()
        with _batch_of(requests) as batch:
            call("owner_resume", self.handle, batch, handles, statuses)
        return [native.error_of(status) or Session(each) for each, status in zip(handles, statuses)]

    def waiting(self, requests: Sequence[Request]) -> list[bool]:
        """Whether each session's peer is waiting for an answer. Resume those first."""
        with _batch_of(requests) as batch:
            return list(map(bool, native.ask_each("owner_waiting", self, batch, len(requests))))

    def waiting_order(self, requests: Sequence[Request]) -> list[int]:
        """The indexes of those that are waiting, in the best order to resume them."""
        with _batch_of(requests) as batch:
            return order_in(self, batch, len(requests))

    def dry_run(self, requests: Sequence[Request]) -> list[Error | None]:
        with _batch_of(requests) as batch:
            statuses = native.ask_each("owner_dry_run", self, batch, len(requests))
        return [native.error_of(status) for status in statuses]

    def abandon(self, ticket: bytes | int) -> None:
        """For a ticket that cannot be read, give its session's id."""
        if isinstance(ticket, int):
            call("owner_abandon_id", self.handle, unsigned(ticket))
        else:
            call("owner_abandon", self.handle, *native.sized(ticket))

    def finish_recovery(self) -> None:
        call("owner_finish_recovery", self.handle)

    def commit(self, commits: Sequence[Commit | tuple[Session, int]]) -> list[Error | None]:
        whole = [Commit(*each) for each in commits]
        statuses = (ctypes.c_int * len(whole))()
        call("owner_commit", self.handle, len(whole),
             array(ctypes.c_void_p, (each.session.handle for each in whole)),
             array(ctypes.c_uint64, (unsigned(each.offset) for each in whole)),
             array(ctypes.c_uint, (_commit_flags(*each[2:]) for each in whole)), statuses)
        return [native.error_of(status) for status in statuses]

    def _take_all(self, name: str) -> list[Session]:
        sessions: list[Session] = []
        while more := self._sessions_from(name, 64):
            sessions += more
        return sessions

    def _socket_from(self, name: str, address: str) -> socket.socket:
        made = socket.socket(fileno=call(name, self.handle, native.c_text(address)))
        made.setblocking(False)
        return made

    def _sessions_from(self, name: str, limit: int, *arguments: int) -> list[Session]:
        handles = (ctypes.c_void_p * limit)()
        count = call(name, self.handle, *arguments, handles, limit)
        return [Session(each) for each in handles[:count] if each]

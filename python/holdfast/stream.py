"""A session with its buffers, for an application with its own database."""
import contextlib
import ctypes
import os
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from . import _declarations as declared, _native as native
from ._native import Error, Handle, array, call, unsigned
from .framing import Doubt, Frame, Framing
from .owner import Owner, Session, order_in
from .ticket import SIZE as TICKET_SIZE, Ticket, ticket_from
from .tls import ClientCertificate, Tls, certificate_from


class SnapshotFields(NamedTuple):
    """For a database that keeps a snapshot in columns. Store every one of them."""

    ticket: bytes
    version: int
    input: int  # The offset at which partial_input ends.
    partial_input: bytes
    output_begin: int
    output: bytes
    input_ended: bool
    output_ended: bool
    tls: bytes = b""

    def encode(self) -> bytes:
        flags = self.input_ended * declared.INPUT_ENDED | self.output_ended * declared.OUTPUT_ENDED
        with native.temporary(
                "snapshot", *native.sized(self.ticket), unsigned(self.version),
                unsigned(self.input), *native.sized(self.partial_input),
                unsigned(self.output_begin), *native.sized(self.output), flags) as made:
            call("snapshot_set_tls", made, *native.sized(self.tls))
            return native.borrow("snapshot_encode", made)


class Snapshot(NamedTuple):
    """Store `blob` in the transaction that has the effects of the input consumed."""

    blob: bytes
    version: int

    @staticmethod
    def parse(blob: bytes) -> "Snapshot":
        return Snapshot(blob, call("snapshot_version", *native.sized(blob)))

    def encrypt(self, key: bytes) -> bytes:
        """What to store in place of `blob`. A key is 32 random bytes."""
        with native.temporary("snapshot", *native.sized(self.blob), maker="decode") as made:
            return native.borrow("snapshot_encrypt", made, *native.sized(key))

    @staticmethod
    def decrypt(encrypted: bytes, *keys: bytes) -> "Snapshot":
        """Raises WRONG_KEY unless encrypt() made it with one of `keys`."""
        arguments = *native.sized(encrypted), *native.sized(b"".join(keys))
        with native.temporary("snapshot", *arguments, maker="decrypt") as made:
            return Snapshot.parse(native.borrow("snapshot_encode", made))

    def fields(self) -> SnapshotFields:
        ticket = ctypes.create_string_buffer(TICKET_SIZE)
        numbers = version, input_end, output_begin = [ctypes.c_uint64() for _ in range(3)]
        with native.temporary("snapshot", *native.sized(self.blob), maker="decode") as made:
            flags = call("snapshot_describe", made, ticket, *map(ctypes.byref, numbers))
            return SnapshotFields(
                Ticket(ticket.raw), version.value, input_end.value,
                native.borrow("snapshot_partial_input", made), output_begin.value,
                native.borrow("snapshot_output", made), bool(flags & declared.INPUT_ENDED),
                bool(flags & declared.OUTPUT_ENDED), native.borrow("snapshot_tls", made))


@contextlib.contextmanager
def _batch_of(streams: Sequence["Stream"]) -> Iterator[int]:
    with native.temporary("batch") as batch:
        for each in streams:
            call("batch_add_stream", batch, each.handle)
        yield batch


def _ask_each(name: str, owner: Owner, streams: Sequence["Stream"]) -> list[int]:
    with _batch_of(streams) as batch:
        return native.ask_each(name, owner, batch, len(streams))


def _is_open(fd: int) -> bool:
    try:
        os.fstat(fd)
    except OSError:
        return False
    return True


class Stream(Handle):
    """Takes over a new Session, or is made from a stored blob and then given to resume().

    Inside TLS, a new one needs `tls` and `tls_keys`, and a stored one needs `tls_keys`. A key is 32
    random bytes. The first encrypts the TLS state, and any may decrypt it.
    """

    _fd: int | None = None

    def __init__(self, source: Session | bytes, input_limit: int = 0,
                 output_limit: int = 0, *, tls: Tls | None = None,
                 tls_keys: Sequence[bytes] = ()) -> None:
        self._doubt = Doubt(may_begin=not isinstance(source, Session))
        limits = unsigned(input_limit), unsigned(output_limit)
        if (tls is None and tls_keys and isinstance(source, Session)) or (tls and not tls_keys):
            raise ValueError("a new Stream inside TLS needs both tls and tls_keys")
        if isinstance(source, Session):
            session, source.handle = source.handle, None
            handle = (native.create("stream_new_tls", session, *limits, tls.handle,
                                    *native.sized(tls_keys[0]))
                      if tls else native.create("stream_new", session, *limits))
        elif tls_keys:
            handle = native.create("stream_load_tls", *native.sized(source), *limits,
                                   *native.sized(b"".join(tls_keys)))
        else:
            handle = native.create("stream_load", *native.sized(source), *limits)
        super().__init__("stream", handle)
        self._ticket = ticket_from("stream_ticket", handle)

    @property
    def ticket(self) -> Ticket:
        """Behind a balancer, its peer is the terminal once `handshaking` is over."""
        if self._ticket.awaits_header and self.handle:
            self._ticket = ticket_from("stream_ticket", self.handle)
        return self._ticket

    @staticmethod
    def resume(owner: Owner, streams: Sequence["Stream"]) -> None:
        """Those that it could not resume have an `error`."""
        call("stream_resume", owner.handle, len(streams),
             array(ctypes.c_void_p, (each.handle for each in streams)))

    @staticmethod
    def waiting(owner: Owner, streams: Sequence["Stream"]) -> list[bool]:
        """Whether each one's peer is waiting for an answer. Resume those first."""
        return list(map(bool, _ask_each("owner_waiting", owner, streams)))

    @staticmethod
    def waiting_order(owner: Owner, streams: Sequence["Stream"]) -> list[int]:
        """The indexes of those that are waiting, in the best order to resume them."""
        with _batch_of(streams) as batch:
            return order_in(owner, batch, len(streams))

    @staticmethod
    def dry_run(owner: Owner, streams: Sequence["Stream"]) -> list[Error | None]:
        return list(map(native.error_of, _ask_each("owner_dry_run", owner, streams)))

    @staticmethod
    def confirm_all(owner: Owner, versions: Sequence[tuple["Stream", int]]) -> None:
        call("stream_confirm_all", owner.handle, len(versions),
             array(ctypes.c_void_p, (stream.handle for stream, _ in versions)),
             array(ctypes.c_uint64, (unsigned(version) for _, version in versions)))

    @property
    def error(self) -> Error | None:
        """FINISHED comes only once all input is consumed, even part of a message."""
        return native.error_of(native.function("stream_status")(self.handle))

    @property
    def input(self) -> bytes:
        return native.borrow("stream_input", self.handle)

    @property
    def undelivered(self) -> bytes:
        """The unconsumed input of a session that has ended. What message() does not give of it may
        have been handled already, so keep that for a person to settle."""
        return native.borrow("stream_undelivered", self.handle)

    @property
    def input_ended(self) -> bool:
        return bool(call("stream_flags_of", self.handle, declared.INPUT_ENDED))

    @property
    def output_ended(self) -> bool:
        return bool(call("stream_flags_of", self.handle, declared.OUTPUT_ENDED))

    @property
    def handshaking(self) -> bool:
        return bool(call("stream_flags_of", self.handle, declared.STREAM_HANDSHAKING))

    @property
    def unsent(self) -> bytes:
        """What an ended TLS session never encrypted, such as all that waited for its handshake.
        It has not left this host, so send it again."""
        return native.borrow("stream_unsent", self.handle)

    @property
    def unsent_in_doubt(self) -> bytes:
        """The same of a row that may be stale, as after a reboot. Keep it for a person."""
        return native.borrow("stream_unsent_in_doubt", self.handle)

    @property
    def client_certificate(self) -> ClientCertificate | None:
        return certificate_from(native.function("stream_client_certificate"), self.handle)

    @property
    def input_age(self) -> float:
        """The seconds since the input's first byte reached this host."""
        return call("stream_input_age_ms", self.handle) / 1000

    @property
    def peer_closed(self) -> bool:
        """The peer has sent a FIN or the session is over, although input may still wait."""
        return bool(call("stream_peer_closed", self.handle))

    @property
    def changed(self) -> bool:
        return bool(call("stream_flags_of", self.handle, declared.STREAM_CHANGED))

    @property
    def readable(self) -> bool:
        """Input waits although the socket may not show it. Treat that as an event."""
        return bool(call("stream_flags_of", self.handle, declared.STREAM_READABLE))

    @property
    def wants_write(self) -> bool:
        """Whether a level-triggered loop should poll the stream for writing."""
        return bool(call("stream_flags_of", self.handle, declared.STREAM_WANTS_WRITE))

    def event_fd(self) -> int:
        """Poll this for reading. It is readable when pump() is due for any reason, is never
        writable, and stays open as long as the stream does."""
        return call("stream_event_fd", self.handle)

    def watch(self, epoll: int, key: int) -> None:
        """The same events without a descriptor: that epoll set reports `key`, edge-triggered.
        select.epoll gives back only keys below 2**31."""
        call("stream_watch", self.handle, epoll, unsigned(key))

    @property
    def room(self) -> int:
        return call("stream_room", self.handle)

    def fileno(self) -> int:
        """Stands in for the socket: it is readable and writable when pump() is due, is closed with
        the socket, and is new after each resume(). After an error it is the last number, for
        unregistering, while that stays closed. Once another file has the number it is -1."""
        fd = native.function("stream_fd")(self.handle)
        if fd >= 0 or self._fd is None:
            self._fd = native.check(fd)
        elif _is_open(self._fd):
            self._fd = -1
        return self._fd

    def set_option(self, level: int, name: int, value: int) -> None:
        """As socket.setsockopt(), and a resumed socket has the option too."""
        call("stream_set_option", self.handle, *native.socket_option(level, name, value))

    def set_patience(self, seconds: int) -> None:
        """How long it may stay full with nothing consumed, before MESSAGE_TOO_LONG."""
        call("stream_set_patience", self.handle, min(unsigned(seconds), 2**32 - 1))

    def set_order_limit(self, ms: int) -> None:
        """The longest that its first input waits for earlier connections. Zero is no limit."""
        call("stream_set_order_limit", self.handle, min(unsigned(ms), 2**32 - 1))

    @property
    def may_overtake(self) -> bool:
        """That limit has let it go ahead of earlier input that has yet to be handled."""
        return bool(call("stream_may_overtake", self.handle))

    @property
    def overtaken(self) -> bool:
        """A connection that opened after this input came may have gone ahead of it."""
        return bool(call("stream_overtaken", self.handle))

    def pump(self) -> None:
        call("stream_pump", self.handle)

    def message(self, framing: Framing) -> Frame | None:
        """The whole message that the input starts with. Consume it once it is handled."""
        return framing.find_in(self.handle, self._doubt)

    def consume(self, size: int) -> None:
        call("stream_consume", self.handle, unsigned(size))

    def send(self, data: bytes) -> None:
        call("stream_send", self.handle, *native.sized(data))

    def end_output(self) -> None:
        call("stream_end_output", self.handle)

    def pause_input(self, paused: bool) -> None:
        call("stream_pause_input", self.handle, paused)

    def snapshot(self) -> Snapshot:
        version = ctypes.c_uint64()
        blob = native.borrow("stream_snapshot", self.handle, ctypes.byref(version))
        return Snapshot(blob, version.value)

    def confirm(self, version: int) -> None:
        call("stream_confirm", self.handle, unsigned(version))

    def roll_back(self) -> None:
        call("stream_roll_back", self.handle)

    def abort(self) -> None:
        call("stream_abort", self.handle)

    def abandon(self, owner: Owner) -> None:
        call("stream_abandon", owner.handle, self.handle)

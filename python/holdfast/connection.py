"""What a Handler is given."""
import ctypes
import errno
from collections.abc import Iterator
from typing import NamedTuple

from . import _declarations as declared, _native as native
from ._native import call, function
from .table import HighWater, Table
from .tls import ClientCertificate, certificate_from


class _RecordFields(NamedTuple):
    store_id: int
    number: int
    session: int
    data: bytes | None


class Record(_RecordFields):
    """(store_id, number) names it for good. `data` is None if it is damaged.

    A damaged record from a stale store has its bytes in `remains`. Its peer may have sent the same
    request again.
    """

    remains = b""


def read_records(records: int, count: int) -> Iterator[Record]:
    for index in range(count):
        start, numbers = ctypes.c_void_p(), [ctypes.c_uint64() for _ in range(3)]
        size = function("records_get")(records, index, *map(ctypes.byref, (start, *numbers)))
        data = None if size == -errno.EIO else ctypes.string_at(start, native.check(size))
        record = Record(numbers[0].value, numbers[1].value, numbers[2].value, data)
        if data is None:
            size = call("records_get_remains", records, index, ctypes.byref(start))
            record.remains = ctypes.string_at(start, size)
        yield record


class Turn(Table):
    """One callback of a server. What it has handed out raises Error once it is over."""

    _kind = "server"

    def __init__(self, server: int) -> None:
        self.handle = server
        self._connections: list[Connection] = []

    def find(self, identifier: int) -> "Connection | None":
        handle = function("server_find")(self.handle, native.unsigned(identifier))
        return self.connection(handle) if handle else None

    def upstream(self, index: int = 0) -> "Connection | None":
        handle = function("server_upstream")(self.handle, native.unsigned(index))
        return self.connection(handle) if handle else None

    def high_water(self) -> HighWater:
        """For the back end to keep with whatever it is given now."""
        return HighWater.of("server", self.handle)

    def connection(self, handle: int) -> "Connection":
        self._connections.append(Connection(handle, self))
        return self._connections[-1]

    def end(self) -> None:
        self.handle = None
        while self._connections:
            self._connections.pop().handle = None


class Connection:
    """Use it only inside the callback that gave it. Keep `id`, and find it again by `server`."""

    def __init__(self, handle: int, server: Turn) -> None:
        self.handle: int | None = handle
        self.server = server
        self.id: int = function("conn_id")(handle)

    @property
    def peer(self) -> str:
        room = ctypes.create_string_buffer(declared.ADDRESS_SIZE)
        call("conn_peer", self.handle, room)
        return room.value.decode()

    @property
    def client_certificate(self) -> ClientCertificate | None:
        return certificate_from(function("conn_client_certificate"), self.handle)

    @property
    def outbound(self) -> bool:
        return bool(call("conn_outbound", self.handle))

    @property
    def input_age(self) -> float:
        """The seconds since the message, or the oldest input that is new, reached this host."""
        return call("conn_input_age_ms", self.handle) / 1000

    @property
    def peer_closed(self) -> bool:
        """The peer has sent a FIN or the session is over, although input may still wait."""
        return bool(call("conn_peer_closed", self.handle))

    @property
    def may_repeat(self) -> bool:
        """It ended with a reboot, which a rollback of all disks also looks like."""
        return bool(call("conn_may_repeat", self.handle))

    @property
    def may_overtake(self) -> bool:
        """This input or timer has stopped waiting for earlier input, which may still come."""
        return bool(call("conn_may_overtake", self.handle))

    @property
    def overtaken(self) -> bool:
        """A later connection or a time-out may have gone ahead of this input."""
        return bool(call("conn_overtaken", self.handle))

    @property
    def input(self) -> bytes:
        return native.borrow("conn_input", self.handle)

    @property
    def unacknowledged(self) -> bytes:
        """In on_close: the end of the output, which the peer is not known to have."""
        return native.borrow("conn_unacknowledged", self.handle)

    @property
    def can_send(self) -> bool:
        return bool(call("conn_can_send", self.handle))

    @property
    def room(self) -> int:
        return call("conn_room", self.handle)

    @property
    def state(self) -> bytes:
        """The handler's own durable bytes for this session."""
        return native.borrow("conn_state", self.handle)

    @state.setter
    def state(self, data: bytes) -> None:
        call("conn_set_state", self.handle, *native.sized(data))

    def send(self, data: bytes) -> None:
        call("conn_send", self.handle, *native.sized(data))

    def append_record(self, data: bytes) -> None:
        call("conn_append_record", self.handle, *native.sized(data))

    def pause_input(self, paused: bool) -> None:
        call("conn_pause_input", self.handle, paused)

    def set_timer(self, seconds: float) -> None:
        call("conn_set_timer", self.handle, native.unsigned(round(max(seconds, 0) * 1000)))

    def set_own_timer(self, seconds: float) -> None:
        """The same timer, but it waits only for this session's input, as suits heartbeats."""
        call("conn_set_own_timer", self.handle, native.unsigned(round(max(seconds, 0) * 1000)))

    def cancel_timer(self) -> None:
        call("conn_cancel_timer", self.handle)

    def end_output(self) -> None:
        call("conn_end_output", self.handle)

    def close(self) -> None:
        call("conn_close", self.handle)

    def abort(self) -> None:
        call("conn_abort", self.handle)

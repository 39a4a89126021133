"""A store's durable rows, which outlive its sessions."""
import ctypes
import errno
from typing import Any, NamedTuple

from . import _native as native
from ._native import call, function

ROW = native.struct_type("row")


class DueRow(NamedTuple):
    key: bytes
    value: bytes
    age: float  # In seconds, since it was due.
    stale: bool  # It was found in an old copy of the store, so it may have been dealt with.
    may_repeat: bool = False  # It is from before a reboot, which may hide a rollback of all disks.
    may_overtake: bool = False  # Input from before it was due may be yet to be handled.


class HighWater(NamedTuple):
    """How far a store has durably got. Its position only rises, unless it is put back."""

    store: int
    position: int

    @classmethod
    def of(cls, kind: str, handle: int | None) -> "HighWater":
        store, position = ctypes.c_uint64(), ctypes.c_uint64()
        call(f"{kind}_high_water", handle, ctypes.byref(store), ctypes.byref(position))
        return cls(store.value, position.value)


def row_of(row: Any) -> tuple[bytes, bytes]:
    return ctypes.string_at(row.key, row.key_size), ctypes.string_at(row.value, row.value_size)


def delay_ms(seconds: float | None) -> int:
    return -1 if seconds is None else min(round(max(seconds, 0) * 1000), 2**62)


class Table:
    """What a Step and a handler's Turn share. A change is a part of that step or callback."""

    __slots__ = ()
    _kind: str
    handle: int | None

    def put(self, key: bytes, value: bytes, due: float | None = None) -> None:
        """Replaces the row that has this key. It is due after `due` seconds, if that is given."""
        due_ms = delay_ms(due)
        call(f"{self._kind}_put", self.handle, *native.sized(key), *native.sized(value), due_ms)

    def put_time_out(self, key: bytes, value: bytes, delay: float) -> None:
        """The same, but its `delay` in seconds stops while this store is down or stalled."""
        call(f"{self._kind}_put_time_out", self.handle, *native.sized(key), *native.sized(value),
             delay_ms(delay))

    def get(self, key: bytes) -> bytes | None:
        return self._value("get", key)

    def take(self, key: bytes) -> bytes | None:
        """Gets the row and removes it."""
        return self._value("take", key)

    def rows(self, prefix: bytes = b"", *, start: bytes = b"",
             limit: int | None = None) -> dict[bytes, bytes]:
        """In the order of their keys: the first `limit` whose keys are not below `start`."""
        rows, most = ctypes.POINTER(ROW)(), 2**64 - 1 if limit is None else native.unsigned(limit)
        count = call(f"{self._kind}_rows_from", self.handle, *native.sized(prefix),
                     *native.sized(start), most, ctypes.byref(rows))
        return dict(row_of(rows[index]) for index in range(count))

    def _value(self, name: str, key: bytes) -> bytes | None:
        start = ctypes.c_void_p()
        size = function(f"{self._kind}_{name}")(self.handle, *native.sized(key),
                                                ctypes.byref(start))
        return None if size == -errno.ENOENT else ctypes.string_at(start, native.check(size))

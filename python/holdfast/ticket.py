"""Tickets."""
import ctypes

from ._declarations import ADDRESS_SIZE
from ._native import call

SIZE = 128


class Ticket(bytes):
    """The bytes to store. Making one checks them, and raises Error if they are damaged."""

    def __init__(self, stored: bytes) -> None:
        identifier = ctypes.c_uint64()
        local, peer = (ctypes.create_string_buffer(ADDRESS_SIZE) for _ in range(2))
        flags = call("ticket_describe", self, len(self), ctypes.byref(identifier), local, peer)
        self.id = identifier.value
        self.local = local.value.decode()
        self.peer = peer.value.decode()
        self.outbound = bool(flags & 1)
        self.protected = bool(flags & 2)
        self.awaits_header = bool(flags & 4)


def ticket_from(function: str, handle: int | None) -> Ticket:
    room = ctypes.create_string_buffer(SIZE)
    call(function, handle, room)
    return Ticket(room.raw)

"""Lets time pass for the Streams that keep ending their process, by docs/ticket-format.md."""
import mmap
import struct

from .rig import Rig

_HEADER, _SLOT, _CRASHES = 4096, 160, 136
_TAG, _TIME_AT, _TIME_MASK = 1 << 31, 7, (1 << 24) - 1


def age_convictions(rig: Rig, minutes: int) -> None:
    """No owner may be running."""
    with (rig.dir / "control.sock.gateway.records").open("r+b") as file:
        with mmap.mmap(file.fileno(), 0) as data:
            for at in range(_HEADER + _CRASHES, len(data), _SLOT):
                word, = struct.unpack_from("I", data, at)
                if word & _TAG:
                    since = ((word >> _TIME_AT) - 60 * minutes) & _TIME_MASK
                    struct.pack_into("I", data, at, _TAG | since << _TIME_AT | word & 127)

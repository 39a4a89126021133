"""A device's hooks: tcx, which no tool of Debian 12 can show or change, or else clsact."""
import contextlib
import ctypes
import errno
import functools
import os
import platform
import re
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .rig import Rig

INGRESS, EGRESS = 46, 47

_libc = ctypes.CDLL(None, use_errno=True)
_SYS_BPF = {"x86_64": 321, "aarch64": 280}[platform.machine()]
_UPDATE, _LOAD, _ATTACH, _DETACH, _OPEN_PROGRAM, _OPEN_MAP = 2, 5, 8, 9, 13, 14
_LOOKUP, _GET_INFO, _QUERY = 1, 15, 16


def _bpf(command: int, fields: str, *values: int | bytes) -> int:
    attributes = ctypes.create_string_buffer(struct.pack(fields, *values), 128)
    result: int = _libc.syscall(_SYS_BPF, command, attributes, len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"bpf command {command}")
    return result


@contextlib.contextmanager
def _closing(fd: int) -> Iterator[int]:
    try:
        yield fd
    finally:
        os.close(fd)


def _info(fd: int, request: bytes = b"") -> bytes:
    """The first 80 bytes of a bpf_prog_info or bpf_map_info."""
    info = ctypes.create_string_buffer(request, 80)
    _bpf(_GET_INFO, "IIQ", fd, len(info), ctypes.addressof(info))
    return info.raw


def _name_of(program_id: int) -> str:
    with _closing(_bpf(_OPEN_PROGRAM, "I", program_id)) as fd:
        return _info(fd)[64:].rstrip(b"\0").decode()


def _maps_of(program_id: int) -> list[int]:
    ids = (ctypes.c_uint32 * 64)()
    with _closing(_bpf(_OPEN_PROGRAM, "I", program_id)) as fd:
        _info(fd, struct.pack("52xIQ", len(ids), ctypes.addressof(ids)))
    return [each for each in ids if each]


@functools.cache
def has_tcx() -> bool:
    try:
        _bpf(_QUERY, "II", 1, INGRESS)
    except OSError as error:
        return error.errno != errno.EINVAL
    return True


class _TcHook(ctypes.Structure):
    _fields_ = [("size", ctypes.c_size_t), ("ifindex", ctypes.c_int), ("point", ctypes.c_int),
                ("parent", ctypes.c_uint64)]


def _add_to_clsact(index: int, direction: int, fd: int, priority: int) -> None:
    libbpf = ctypes.CDLL("libbpf.so.1")
    hook = _TcHook(ctypes.sizeof(_TcHook), index, 1 if direction == INGRESS else 2)
    libbpf.bpf_tc_hook_create(ctypes.byref(hook))  # The qdisc may be there already.
    options = ctypes.create_string_buffer(struct.pack("QiIIII4x", 32, fd, 0, 0, 0, priority))
    assert libbpf.bpf_tc_attach(ctypes.byref(hook), options) == 0


class Hook:
    """One hook, as another product or an administrator handles it. It is in the rig's host,
    or without a rig in this thread's namespace."""

    def __init__(self, rig: "Rig | None", direction: int, device: str = "eth0") -> None:
        self._host = rig.net.host if rig else None
        self._direction = direction
        self._place = ["dev", device, "ingress" if direction == INGRESS else "egress"]
        with self._entered():
            self._index = socket.if_nametoindex(device)

    def _entered(self) -> contextlib.AbstractContextManager[None]:
        return self._host.entered() if self._host else contextlib.nullcontext()

    def _tc_filter(self, verb: str, *rest: str) -> str:
        with self._entered():
            return subprocess.check_output(["tc", "filter", verb, *self._place, *rest], text=True)

    def _clsact_filters(self) -> list[tuple[str, str, str]]:
        """The priority, handle and program id of each."""
        return re.findall(r"pref (\d+) bpf chain 0 handle (\w+) .*?\bid (\d+)",
                          self._tc_filter("show"))

    def ids(self) -> list[int]:
        if not has_tcx():
            return [int(each) for _, _, each in self._clsact_filters()]
        ids = (ctypes.c_uint32 * 64)()
        with self._entered():
            _bpf(_QUERY, "IIIIQI", self._index, self._direction, 0, 0, ctypes.addressof(ids), 64)
        return [each for each in ids if each]

    def names(self) -> list[str]:
        return [_name_of(each) for each in self.ids()]

    def add_rival(self, first: bool = False) -> None:
        """A program that accepts every packet, so that none behind it runs."""
        code = ctypes.create_string_buffer(bytes.fromhex("b700000000000000" "9500000000000000"))
        licence = ctypes.create_string_buffer(b"MIT")
        with _closing(_bpf(_LOAD, "IIQQIIQII16s", 3, 2, ctypes.addressof(code),
                           ctypes.addressof(licence), 0, 0, 0, 0, 0, b"rival")) as fd:
            with self._entered():
                if has_tcx():
                    _bpf(_ATTACH, "IIII", self._index, fd, self._direction, 8 if first else 0)
                    return
            priority = 1 if first else 2 + len(self.ids())
            with self._entered():
                _add_to_clsact(self._index, self._direction, fd, priority)

    def detach_first(self) -> None:
        if not has_tcx():
            priority, handle, _ = self._clsact_filters()[0]
            self._tc_filter("del", "pref", priority, "handle", handle, "bpf")
            return
        with _closing(_bpf(_OPEN_PROGRAM, "I", self.ids()[0])) as fd, self._entered():
            _bpf(_DETACH, "III", self._index, fd, self._direction)

    def _overwrite(self, name: bytes, value: bytes) -> bool:
        """Writes Holdfast's array of that name. False if another program is on the hook."""
        return self._exchange(_UPDATE, name, value) is not None

    def _exchange(self, command: int, name: bytes, value: bytes) -> bytes | None:
        key, buffer = ctypes.c_uint32(0), ctypes.create_string_buffer(value)
        for program_id in self.ids():
            if not _name_of(program_id).startswith("hf_"):
                return None
            for map_id in _maps_of(program_id):
                with _closing(_bpf(_OPEN_MAP, "I", map_id)) as fd:
                    if _info(fd)[24:40].rstrip(b"\0") == name:
                        _bpf(command, "IQQ", fd, ctypes.addressof(key), ctypes.addressof(buffer))
        return buffer.raw[:len(value)]

    @contextlib.contextmanager
    def table_frozen(self) -> Iterator[None]:
        """As while the daemon moves the table, for at most 50 s."""
        assert (running := self._exchange(_LOOKUP, b"hf_turn", bytes(8)))
        until = (int(1000 * time.monotonic()) + 50_000) % 2**32 | 1
        self._overwrite(b"hf_turn", struct.pack("I", until) + running[4:])
        yield
        self._overwrite(b"hf_turn", running)

    def make_dormant(self) -> bool:
        """Leaves Holdfast's programs on the hook, passing every packet, with no generation of
        tables active. The next daemon then starts afresh. False if another program is there."""
        return self._overwrite(b"hf_turn", bytes(8))

    @contextlib.contextmanager
    def meter_exhausted(self) -> Iterator[None]:
        """The meter is on and has no credit. The daemon must not run meanwhile."""
        assert self._overwrite(b"hf_meter", struct.pack("3q24x", 1 << 62, 1, 1 << 62))
        yield
        self._overwrite(b"hf_meter", bytes(48))

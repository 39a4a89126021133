"""Calling libholdfast, and its errors."""
import contextlib
import ctypes
import functools
import os
import select
import traceback
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Self

from ._declarations import CALLBACKS, SIGNATURES, STRUCTS, Option, Status

TYPES: dict[str, Any] = {
    "v": None, "p": ctypes.c_void_p, "s": ctypes.c_char_p, "i": ctypes.c_int, "u": ctypes.c_uint,
    "z": ctypes.c_size_t, "Z": ctypes.c_ssize_t, "q": ctypes.c_uint64, "Q": ctypes.c_int64,
}
_STANDARD_ERROR = 2

_library = ctypes.CDLL("libholdfast.so.0")
_library_under_lock: ctypes.CDLL = ctypes.PyDLL("libholdfast.so.0")


class Error(OSError):
    """`status` is None if the cause is the system's own errno."""

    def __init__(self, status: int, message: bytes | None = None) -> None:
        text = message or function("status_message")(status)
        super().__init__(function("status_errno")(status), text.decode(errors="replace"))
        self.status = next((each for each in Status if each == status), None)
        self.session_ended = bool(function("status_ended")(status))


def error_of(status: int) -> Error | None:
    return Error(status) if status else None


@functools.cache
def function(name: str, waits: bool = True) -> Callable[..., Any]:
    """Other Python threads run during the call only if it `waits`, which none on a step does.
    Handing the interpreter's lock over would cost more than such a call."""
    waits = waits and not name.startswith("step_")
    found = (_library if waits else _library_under_lock)[f"holdfast_{name}"]
    result, *arguments = (TYPES[letter] for letter in SIGNATURES[name])
    found.restype, found.argtypes = result, arguments
    return found


def let_every_call_wait() -> None:
    """The library calls a framing function under the lock that calls on steps take. So a thread
    that kept the interpreter's lock during one of those could deadlock with it."""
    global _library_under_lock
    _library_under_lock = _library
    function.cache_clear()


@functools.cache
def callback_type(name: str) -> Any:
    return ctypes.CFUNCTYPE(*(TYPES[letter] for letter in CALLBACKS[name]))


def result_context() -> int:
    """The context for callbacks that were made by with_result()."""
    return int(function("context_for_set_result")())


def with_result(kind: str, body: Callable[..., int]) -> Any:
    """A C callback. If an exception leaves one, as a signal handler's can before its first line,
    ctypes returns an unset value. So the result goes by a call, and counts only if that is made."""
    set_result = function("set_result", waits=False)

    def callback(*arguments: object) -> int:
        set_result(body(*arguments))
        return 0

    return callback_type(kind)(callback)


@functools.cache
def struct_type(name: str) -> Any:
    fields = [(field, TYPES[letter]) for field, letter in STRUCTS[name]]
    return type(name, (ctypes.Structure,), {"_fields_": fields})


def print_exception() -> None:
    """Drops the text rather than wait for its reader."""
    with contextlib.suppress(OSError):
        poller = select.poll()
        poller.register(_STANDARD_ERROR, select.POLLOUT)
        # One that is not inheritable is a file or socket that took the number after it was closed.
        if (os.get_inheritable(_STANDARD_ERROR)
                and poller.poll(0) == [(_STANDARD_ERROR, select.POLLOUT)]):
            text = traceback.format_exc().encode(errors="replace")
            os.write(_STANDARD_ERROR, text[-select.PIPE_BUF:])


def is_process_failure(error: BaseException) -> bool:
    """Whether it says that the process cannot go on, and nothing about any peer."""
    return isinstance(error, MemoryError) or not isinstance(error, Exception)


def check(result: int) -> int:
    if result < 0:
        raise Error(function("last_status")(), function("last_message")())
    return result


def call(name: str, *arguments: object) -> int:
    return check(function(name)(*arguments))


def create(name: str, *arguments: object) -> int:
    """For a function whose last argument receives a handle."""
    handle = ctypes.c_void_p()
    call(name, *arguments, ctypes.byref(handle))
    return handle.value or 0


def borrow(name: str, handle: int | None, *rest: object) -> bytes:
    """Copies the bytes that a function lends."""
    start = ctypes.c_void_p()
    size = call(name, handle, ctypes.byref(start), *rest)
    return ctypes.string_at(start, size)


def unsigned(number: int) -> int:
    """ctypes would wrap a number that does not fit."""
    if not 0 <= number < 2**64:
        raise OverflowError(f"{number} does not fit 64 unsigned bits")
    return number


def socket_option(level: int, name: int, value: int) -> tuple[int, int, int]:
    for number in level, name, value:
        if not -2**31 <= number < 2**31:
            raise OverflowError(f"{number} does not fit a socket option")
    return level, name, value


def c_text(text: str) -> bytes:
    if "\0" in text:
        raise ValueError("embedded null character")
    return os.fsencode(text)


def array(kind: Any, items: Iterable[object]) -> Any:
    values = list(items)
    return (kind * len(values))(*values)


@contextlib.contextmanager
def temporary(kind: str, *arguments: object, maker: str = "new") -> Iterator[int]:
    handle = create(f"{kind}_{maker}", *arguments)
    try:
        yield handle
    finally:
        function(f"{kind}_free")(handle)


@contextlib.contextmanager
def options_of(settings: Iterable[tuple[Option, str | int | None]]) -> Iterator[int]:
    with temporary("options") as options:
        for option, value in settings:
            if isinstance(value, str):
                call("options_set_text", options, option, c_text(value))
            elif value is not None:
                call("options_set_number", options, option, unsigned(value))
        yield options


class Handle:
    """Owns a native object until free(), the end of a `with` block, or collection."""

    handle: int | None = None

    def __init__(self, kind: str, handle: int) -> None:
        self._free = function(f"{kind}_free")
        self.handle = handle

    def free(self) -> None:
        handle, self.handle = self.handle, None
        if handle:
            self._free(handle)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.free()

    def __del__(self) -> None:
        self.free()

    def __reduce__(self) -> str:
        raise TypeError(f"a {type(self).__name__} cannot be copied")


def ask_each(name: str, owner: Handle, batch: int, count: int) -> list[int]:
    """For a function that gives an int for each item of a batch."""
    answers = (ctypes.c_int * count)()
    call(name, owner.handle, batch, answers)
    return list(answers)


def sized(data: bytes) -> tuple[bytes, int]:
    """A buffer and its length in bytes, which len() is not for an array of wider items."""
    whole = data if isinstance(data, bytes) else bytes(memoryview(data))
    return whole, len(whole)

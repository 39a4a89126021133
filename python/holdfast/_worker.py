"""What Python does as a program exits, for a worker of serve(), which the library ends itself."""
import atexit
import gc
import io
from typing import Any

from . import _native as native


def start() -> None:
    """The hooks that it has inherited are the supervisor's, which runs them at its own exit."""
    atexit._clear()


def end() -> None:
    atexit._run_exitfuncs()
    flush_files()


def _all_objects() -> list[Any]:
    if not gc.get_freeze_count():
        return gc.get_objects()
    gc.unfreeze()  # Frozen ones are not listed.
    objects = gc.get_objects()
    gc.freeze()
    return objects


def flush_files() -> None:
    for each in _all_objects():
        if not issubclass(type(each), io.IOBase):  # isinstance() would run a proxy's code.
            continue
        try:
            if not each.closed and each.writable():
                each.flush()
        except ValueError:  # It has been detached from its buffer.
            pass
        except Exception:
            native.print_exception()

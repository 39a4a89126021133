"""Drives holdfast-puppet, an application on the client library that does only as it is told."""
import json
import select
import time
from typing import Any

from .process import PATIENCE, Process, wait_until

# For each ticket, the version that a current store presents. A puppet confirms versions faster than
# a test can follow, so this is one that its last owner could have saved and never confirmed.
_current_versions: dict[str, int] = {}
_UNREACHED_COUNT = 1 << 39


def _presented(ticket: str, position: dict[str, int]) -> dict[str, Any]:
    return {"ticket": ticket, "version": _current_versions.get(ticket, 0), **position}


class PuppetError(Exception):
    """`code` is the name of a holdfast::Errc, such as "input_behind", or of an errno."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class Session:
    """A holdfast::Session. `ticket` is hexadecimal, and outlives the puppet."""

    def __init__(self, puppet: "Puppet", description: dict[str, Any]) -> None:
        self.puppet = puppet
        self._handle: int = description["session"]
        self.ticket: str = description["ticket"]
        self.id: int = description["id"]
        self.peer: str = description["peer"]
        self.protected: bool = description["protected"]
        self.output_start: int = description["output_start"]
        version = description["version"]
        _current_versions[self.ticket] = version + _UNREACHED_COUNT if version else 0

    def _call(self, op: str, **arguments: Any) -> Any:
        return self.puppet.call(op, session=self._handle, **arguments)

    def try_read(self, limit: int = 1 << 16) -> bytes | None:
        """One read: None if nothing waits, empty at the end of the input."""
        data = self._call("read", limit=limit)
        return None if data is None else bytes.fromhex(data)

    def read(self, count: int, timeout: float = PATIENCE) -> bytes:
        """Waits for `count` bytes. Returns fewer only at the end of the input."""
        data = bytearray()

        def done() -> bool:
            while len(data) < count and (more := self.try_read(count - len(data))) is not None:
                if not more:
                    return True
                data.extend(more)
            return len(data) == count

        wait_until(done, f"{count} bytes of input", timeout)
        return bytes(data)

    def write(self, data: bytes) -> None:
        rest = bytearray(data)

        def done() -> bool:
            del rest[:self._call("write", data=rest.hex())]
            return not rest

        wait_until(done, "room for output")

    def commit(self, offset: int, input_ended: bool = False, reply_follows: bool = False) -> None:
        self._call("commit", offset=offset, input_ended=input_ended, reply_follows=reply_follows)

    def save(self) -> int:
        """Confirms a new version, as each commit and write does first, and returns it."""
        return int(self._call("save"))

    def pump(self, read_to: int = 0, write_to: int = 0) -> None:
        """In the background, reads, checks and commits streams.pattern(), and writes it."""
        self._call("pump", read_to=read_to, write_to=write_to)

    def progress(self) -> tuple[int, int]:
        """The offsets read and written up to. Raises what has stopped the pump."""
        read, written = self._call("progress")
        return read, written

    def wait_pumped(self, read_to: int = 0, write_to: int = 0, timeout: float = PATIENCE) -> None:
        """Waits until that much has been read, and that much output acknowledged."""
        wait_until(lambda: self.progress()[0] >= read_to and self.acknowledged() >= write_to,
                   f"input to {read_to} and output to {write_to}", timeout)

    def acknowledged(self) -> int:
        return int(self._call("acknowledged")[0])

    def end_acknowledged(self) -> bool:
        return bool(self._call("acknowledged")[1])

    def pause(self, paused: bool = True) -> None:
        self._call("pause", paused=paused)

    def set_option(self, level: int, name: int, value: int) -> None:
        self._call("set_option", level=level, name=name, value=value)

    def keep_option(self, level: int, name: int, value: int) -> None:
        """Sets it through the library, which gives it to every later socket too."""
        self._call("keep_option", level=level, name=name, value=value)

    def end_output(self) -> None:
        self._call("end_output")

    def close(self) -> None:
        self._call("close")

    def abort(self) -> None:
        self._call("abort")

    def drop(self) -> None:
        """Destroys the Session without ending it: a crash of this one session."""
        self._call("drop")

    def end_reason(self) -> str | None:
        reason: str | None = self._call("end_reason")
        return reason


class Puppet:
    """A holdfast::Owner. It processes its events by itself between commands."""

    def __init__(self, process: Process) -> None:
        self.process = process
        self.busy_seconds = 0.0  # The time spent on commands, without the test's own.

    def call(self, op: str, **arguments: Any) -> Any:
        """Any command of puppet.cpp's."""
        commands, replies = self.process.popen.stdin, self.process.popen.stdout
        assert commands and replies
        began = time.monotonic()
        commands.write(json.dumps({"op": op, **arguments}).encode() + b"\n")
        commands.flush()
        poller = select.poll()
        poller.register(replies, select.POLLIN)
        assert poller.poll(3000 * PATIENCE), f"the puppet hangs in {op}"
        line = replies.readline()
        self.busy_seconds += time.monotonic() - began
        assert line, f"the puppet died in {op}: {self.process.output()}"
        reply = json.loads(line)
        if "error" in reply:
            raise PuppetError(reply["error"], reply["message"])
        return reply["result"]

    def listen(self, address: str) -> None:
        self.call("listen", address=address)

    def try_accept(self) -> Session | None:
        """A new connection, or one that the predecessor left in Events::accepted."""
        description = self.call("accept")
        return Session(self, description) if description else None

    def accept(self, timeout: float = PATIENCE) -> Session:
        return wait_until(self.try_accept, "a connection", timeout)

    def connect(self, upstream: str) -> Session:
        return Session(self, self.call("connect", address=upstream))

    def resume(self, ticket: str, **position: int) -> Session:
        """Takes the fields of holdfast::Position, and input_paused. The version is a current
        store's unless one is given. Repeats after try_again."""
        def attempt() -> Session | None:
            try:
                return Session(self, self.call("resume", **_presented(ticket, position)))
            except PuppetError as error:
                if error.code != "try_again":
                    raise
                return None

        return wait_until(attempt, "a resume that need not be repeated")

    def dry_run(self, ticket: str, **position: int) -> str | None:
        verdict: str | None = self.call("dry_run", **_presented(ticket, position))
        return verdict

    def finish_recovery(self) -> None:
        self.call("finish_recovery")

    def state(self) -> dict[str, bool]:
        """Whether it is "active", and whether it has been told that it is "fenced"."""
        return dict(self.call("state"))

    def fork(self) -> int:
        """Leaves a sleeping child with every descriptor. See Process.kill_leader()."""
        return int(self.call("fork"))

    def kill(self) -> None:
        self.process.kill()

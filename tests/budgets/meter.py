"""Runs the reference gateway with one worker, and counts what that worker's loop does."""
import collections
import os
import re
import struct
import time
from pathlib import Path

from harness import HOST, wait_until
from harness.network import endpoint
from harness.rig import program

PATIENCE = 120
SYSTEM_CALL = re.compile(r"\w+(?=\()")
# The start of a protocol::CallHeader as strace shows it, with its op and its count's low byte.
CALL_HEADER = re.compile(r'"\\x31\\x43\\x46\\x48(?:\\x..){2}\\x(..)(?:\\x..){5}\\x(..)')
DOZE = re.compile(r"^ppoll\(.*\], 2, ", re.MULTILINE)
OPS = {1: "update", 11: "tend", 14: "owe", 18: "vouch", 32: "claim", 33: "describe", 34: "arm",
       35: "settle", 48: "look", 49: "survey", 64: "fetch", 80: "peek", 81: "reply",
       82: "speakers"}
# How often the loop sleeps, wakes the log's writers and runs its timers is up to the scheduler.
OF_THE_CLOCK = {"epoll_pwait2", "futex", "read", "recvmsg", "timerfd_settime", "ppoll", "poll",
                "clock_nanosleep", "tend", "speakers"}


class MeteredGateway:
    """Counts the allocations of all its threads, and each system call of the loop by its name. A
    call to the filter counts as one `datagram` instead, and each of its entries as `filter.OP`."""

    def __init__(self, rig, name="holdfast-gateway", options=(), **env):
        self._folder = rig.dir / f"meter-{len(rig.processes)}"
        self._folder.mkdir()
        self._allocations = self._folder / "allocations"
        self._allocations.write_bytes(bytes(8))
        self._before, self._since = collections.Counter(), time.monotonic()
        library = Path(os.environ["HOLDFAST_BUILD_DIR"], "lib/libcount-allocations.so").resolve()
        self.process = rig.spawn(
            "strace", "-ff", "-xx", "-s", "16", "-o", self._folder / "calls",
            "-E", f"LD_PRELOAD={library}", "-E", f"ALLOCATIONS={self._allocations}",
            program(name), *self.arguments(rig), *options, env=env)
        self._log = wait_until(self._log_of_loop, "the worker's listener", PATIENCE)

    def arguments(self, rig):
        return "--listen", endpoint(HOST), "--dir", rig.dir / "store", "--workers", "1"

    def trace(self):
        return self._log.read_text()

    def _log_of_loop(self):
        assert self.process.running(), self.process.output()
        return next((each for each in self._folder.glob("calls.*")
                     if "\nlisten(" in each.read_text()), None)

    def rests(self):
        """How often the loop has slept through its sockets' events, until the end of a round."""
        return len(DOZE.findall(self._log.read_text()))

    def totals(self):
        counts = collections.Counter()
        for line in self.trace().splitlines():
            name, header = SYSTEM_CALL.match(line), CALL_HEADER.search(line)
            op = header and OPS.get(int(header[1], 16), header[1])
            if not name or {name[0], op} & OF_THE_CLOCK:
                continue
            if name[0] == "recvfrom" and "MSG_DONTWAIT" not in line:
                continue  # It is on the call socket, and not a session's.
            if "TCP_INFO" in line:
                continue  # A timer asks what is acknowledged, until all is.
            if not header:
                counts[name[0]] += 1
            elif name[0] == "sendmsg":
                counts.update({"datagram": 1, f"filter.{op}": int(header[2], 16)})
        counts["allocation"] = struct.unpack("Q", self._allocations.read_bytes())[0]
        return counts

    def take(self):
        """The counts since the last call or the start, and at most how many seconds they took."""
        began = time.monotonic()
        totals = self.totals()
        counts, seconds = totals - self._before, time.monotonic() - self._since
        self._before, self._since = totals, began
        return counts, seconds


class MeteredFront(MeteredGateway):
    """The same for one part of a front, with its back end's thread too."""

    def __init__(self, rig, backend):
        (rig.dir / "front.toml").write_text(
            f'listen = "{endpoint(HOST)}"\nprotocol = "lines"\nstore.directory = "store"\n'
            f"backend.{backend}")
        super().__init__(rig, "holdfast-front")

    def arguments(self, rig):
        return "--config", rig.dir / "front.toml", "--part", "0"

    def trace(self):
        logs = (each.read_text() for each in self._folder.glob("calls.*"))
        return "".join(each for each in logs if "\nlisten(" in each or each.startswith("execve("))

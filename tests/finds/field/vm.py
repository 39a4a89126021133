"""Runs a script's case in the project's guest (tests/qemu/boot), with the packages installed and
a real systemd.

Run each script as root from the root of a checkout, after `make package` and `ctest -R
qemu.fetch`. It exits with 0 if the promise holds, 1 if it is broken and 2 if the case could not
be staged, and prints its verdict last. CONTROL=1 leaves the trigger out, LOGS=1 shows the
guest's console, and KERNEL=6.1 chooses the older kernel. The guest has no network device.
"""
import contextlib
import ctypes
import glob
import json  # noqa: F401
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading  # noqa: F401
import time
import traceback
import zlib
from pathlib import Path

CONTROL = os.environ.get("CONTROL", "") not in ("", "0")
HOW = os.environ.get("HOW", "")
SERVICE = ("198.18.0.1", 7000)
STORE, MIRROR = "/var/lib/gateway", "/var/lib/gateway-mirror"
ARGUMENTS = f"--listen 0.0.0.0:7000 --dir {STORE} --workers 4 --mirror {MIRROR}"


class Broken(Exception):
    """The promise is broken."""


class Untried(Exception):
    """The case could not be staged."""


def sh(line, check=True, timeout=200):
    done = subprocess.run(
        ["sh", "-ec", line],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=timeout,
    )
    if check and done.returncode:
        raise Untried(f"{line}: {done.stdout[-400:]}")
    return done.stdout.strip()


def until(condition, seconds, gap=0.2):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(gap)
    return result


def write(path, text, mode=0o644):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)
    Path(path).chmod(mode)
    return path


def show(unit, name):
    return sh(f"systemctl show --value -p {name} {unit}")


def log(unit="gateway*"):
    return sh(f"journalctl --sync; journalctl -q --no-pager -o cat -u '{unit}'", check=False)


def listening():
    if not until(lambda: sh("ss -Hltn 'sport = 7000'"), 60):
        raise Untried("the gateway did not listen: " + log()[-400:])


def hold_seconds(seconds):
    sh(
        f"sed -i 's/^hold_seconds = [0-9]*/hold_seconds = {seconds}/' /etc/holdfast/holdfast.toml; holdfast reload"
    )


def gateway(*settings, start=True):
    """Starts the shipped unit, with these lines added."""
    write("/etc/systemd/system/gateway.service.d/own.conf", "\n".join(["[Service]", *settings, ""]))
    sh("cp /usr/share/holdfast/gateway.service /etc/systemd/system/; systemctl daemon-reload")
    if start:
        sh("systemctl start gateway")
        listening()


def pair(*settings):
    """Starts two instances of the shipped template. The first serves."""
    write(
        "/etc/systemd/system/gateway@.service.d/own.conf", "\n".join(["[Service]", *settings, ""])
    )
    sh(
        "cp /usr/share/holdfast/gateway@.service /etc/systemd/system/; systemctl daemon-reload;"
        "/usr/share/holdfast/gateway-switch --watch 0 /usr/bin/holdfast-gateway"
    )
    listening()
    return "gateway@blue-1", "gateway@blue-2"


def dial(source="198.18.0.2"):
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as home, open("/run/netns/far") as there:
        setns(there.fileno(), 0)
        sock = socket.socket()
        setns(home.fileno(), 0)
    sock.settimeout(30)
    sock.bind((source, 0))
    sock.connect(SERVICE)
    return sock


class Terminal:
    """Speaks the reference gateway's protocol, and checks each reply's number and checksum."""

    def __init__(self):
        self.sock, self.number, self.crc, self.due, self.read, self.end = (
            dial(),
            0,
            0,
            [],
            b"",
            None,
        )

    def ask(self, size=100):
        frame = struct.pack(">IIQ", size, 0, 16) + os.urandom(size - 16)
        self.crc = zlib.crc32(frame, self.crc)
        self.due.append(struct.pack(">II", self.number, self.crc))
        self.number += 1
        try:
            self.sock.sendall(frame)
        except ConnectionError:
            self.end = "reset"

    def hear(self, deadline):
        while self.due and not self.end:
            self.sock.settimeout(max(0.01, deadline - time.monotonic()))
            try:
                self.read += (chunk := self.sock.recv(16 - len(self.read)))
                self.end = None if chunk else "closed"
            except TimeoutError:
                return "waiting"
            except ConnectionError:
                self.end = "reset"
            if len(self.read) == 16:
                self.end, self.read = None if self.read[:8] == self.due.pop(0) else "wrong", b""
        return self.end or "answered"


def hear(terminals, seconds):
    deadline = time.monotonic() + seconds
    results = [each.hear(deadline) for each in terminals]
    return {result: results.count(result) for result in sorted(set(results))}


def exchange(terminals, seconds=20):
    for each in terminals:
        each.ask()
    return hear(terminals, seconds)


def terminals(count=20):
    made = [Terminal() for _ in range(count)]
    if (result := exchange(made)) != {"answered": count}:
        raise Untried(f"before the fault: {result}")
    return made


def inside(case):
    try:
        sh(
            "ip netns add far; ip link add eth0 up type veth peer eth0 netns far; ip addr add 198.18.0.1/24 dev eth0;"
            "ip -n far link set eth0 up; ip -n far addr add 198.18.0.2/24 dev eth0; ip -n far addr add 198.18.0.3/24 dev eth0"
        )
        status, verdict = 0, "holds: " + case()
    except Broken as why:
        status, verdict = 1, f"BROKEN: {why}"
    except Exception as why:
        traceback.print_exc()
        status, verdict = 2, f"not staged: {why!r}"
    print(
        sh(
            "journalctl -q --no-pager -o short-monotonic -n 120 -u 'gateway*' -u holdfast",
            check=False,
        )
    )
    print(f"\nVERDICT {status}", verdict.replace("\n", " | "), flush=True)


def outside(on_line, extra, seconds, env):
    kernel = f"build/tests/qemu/linux-{os.environ.get('KERNEL', '6.12')}"
    packages = [
        each
        for each in glob.glob("build/packages/*.deb")
        if "java" not in each and "-dev" not in each
    ]
    if not packages or not os.path.isdir(f"{kernel}/boot"):
        raise Untried("it needs `make package` and the guests' kernels (ctest -R qemu.fetch)")
    with tempfile.TemporaryDirectory(prefix="hf-field-") as tmp:
        os.mkdir(given := f"{tmp}/packages")  # The guest gets a copy of it, as /packages.
        for each in *packages, *extra, __file__:
            shutil.copy(each, given)
        shutil.copy(sys.argv[0], f"{given}/case.py")
        write(
            f"{given}/test_case.py",
            f"import os\ndef test_case(): os.system('IN_GUEST=1 CONTROL={int(CONTROL)} HOW={HOW} python3 -Bu /packages/case.py')\n",
        )
        boot = subprocess.Popen(
            ["tests/qemu/boot", kernel, "build", "-s", "/packages/test_case.py"],
            env={**os.environ, **env, "PACKAGES": given, "TMPDIR": tmp},
            text=True,
            errors="replace",
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )

        def end(*_):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(boot.pid, signal.SIGKILL)

        for each in signal.SIGALRM, signal.SIGTERM, signal.SIGINT:
            signal.signal(each, end)
        signal.alarm(seconds)
        console = ""
        try:
            for line in boot.stdout:
                console += line
                if verdict := re.match(r"VERDICT (\d) (.*)", line):
                    return int(verdict[1]), verdict[2]
                if os.environ.get("LOGS"):
                    print(line, end="", flush=True)
                on_line(line, boot)
        finally:
            end()
            boot.wait()
    raise Untried("the guest gave no verdict: " + console[-600:])


def run(case, on_line=lambda line, boot: None, extra=(), seconds=600, env={}):
    if os.environ.get("IN_GUEST"):
        return inside(case)
    try:
        status, verdict = outside(on_line, extra, seconds, env)
    except Exception as why:
        status, verdict = 2, f"not staged: {why!r}"
    print(verdict)
    sys.exit(status)

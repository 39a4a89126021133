"""An operator's view of a rig, and other BPF users on its host."""
import contextlib
import ctypes
import json
import os
import platform
import pwd
import shutil
import socket
import struct
import threading
from pathlib import Path

from harness import wait_until
from harness.rig import program

# Tables that take no time to make.
SMALL = "max_sessions = 4096\ninput_copy_mib = 8\nmax_handshakes = 4096\n"
INGRESS, EGRESS = 46, 47


def ask(rig, *arguments, **options):
    return json.loads(rig.cli(*arguments, "--json", **options).stdout)


def refusal(rig, *arguments, **options):
    """What a command that must fail says."""
    done = rig.cli(*arguments, check=False, **options)
    assert done.returncode > 0, done
    return done.stderr


def peer_of(peer):
    host, port = peer.getsockname()[:2]
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def reasons(rig, peer):
    found = wait_until(lambda: ask(rig, "resets", "--peer", peer_of(peer)), "a recorded reset")
    return [each["reason"] for each in found]


def reload(rig, **config):
    rig.write_config(**{"top": SMALL, **config})
    rig.cli("reload")


def start_other_daemon(rig, binary, **options):
    daemon = rig.spawn(binary, "daemon", "--config", rig.config_path, **options)
    wait_until(lambda: "is serving" in daemon.output() or not daemon.running(), "the daemon")
    return daemon


def with_faults(rig):
    """The environment in which files in the rig's folder turn on the faults of faults.cpp."""
    library = Path(os.environ["HOLDFAST_BUILD_DIR"], "lib", "libdaemon-faults.so").resolve()
    return {"LD_PRELOAD": str(library), "FAULTS": str(rig.dir),
            "ASAN_OPTIONS": "verify_asan_link_order=0"}


def is_stopped(process):
    return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT)


def as_user(name):
    """Options for Rig.spawn() and its callers."""
    user = pwd.getpwnam(name)
    return {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}


def copy_programs(rig, monkeypatch):
    """To where any user can run them."""
    (rig.dir / "bin").mkdir()
    for name in ("holdfast", "holdfast-puppet"):
        shutil.copy(program(name), rig.dir / "bin")
    shutil.copytree(Path(os.environ["HOLDFAST_BUILD_DIR"], "lib"), rig.dir / "lib", symlinks=True,
                    ignore=lambda _, names: [n for n in names if "libholdfast.so" not in n])
    rig.env["LD_LIBRARY_PATH"] = str(rig.dir / "lib")
    monkeypatch.setenv("HOLDFAST_BUILD_DIR", str(rig.dir))


@contextlib.contextmanager
def traffic(terminals):
    """Keeps checked requests flowing on each terminal, and fails if any of them does."""
    stop, failures = threading.Event(), []

    def work(terminal):
        try:
            while not stop.is_set():
                terminal.exchange(5000, 5000)
            terminal.exchange()
        except Exception as error:
            failures.append(error)

    threads = [threading.Thread(target=work, args=[each]) for each in terminals]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    if failures:
        raise failures[0]


_libc = ctypes.CDLL(None, use_errno=True)
_SYS_BPF = {"x86_64": 321, "aarch64": 280}[platform.machine()]
_LOAD, _ATTACH, _DETACH, _OPEN_BY_ID, _GET_INFO, _QUERY = 5, 8, 9, 13, 15, 16


def _bpf(command, fields, *values):
    attributes = ctypes.create_string_buffer(struct.pack(fields, *values), 128)
    result = _libc.syscall(_SYS_BPF, command, attributes, len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"bpf command {command}")
    return result


@contextlib.contextmanager
def _closing(fd):
    try:
        yield fd
    finally:
        os.close(fd)


class Hook:
    """One tcx hook, as another product or an administrator handles it. It is in the rig's host,
    or without a rig in this process's namespace."""

    def __init__(self, rig, direction, device="eth0"):
        self._entered = rig.net.host.entered if rig else contextlib.nullcontext
        self._direction = direction
        with self._entered():
            self._index = socket.if_nametoindex(device)

    def ids(self):
        ids = (ctypes.c_uint32 * 64)()
        with self._entered():
            _bpf(_QUERY, "IIIIQI", self._index, self._direction, 0, 0, ctypes.addressof(ids), 64)
        return [each for each in ids if each]

    def names(self):
        return [self._name_of(each) for each in self.ids()]

    @staticmethod
    def _name_of(program_id):
        info = ctypes.create_string_buffer(80)
        with _closing(_bpf(_OPEN_BY_ID, "I", program_id)) as fd:
            _bpf(_GET_INFO, "IIQ", fd, len(info), ctypes.addressof(info))
        return info.raw[64:].rstrip(b"\0").decode()

    def add_rival(self, first=False):
        """A program that accepts every packet, so that none behind it runs."""
        code = ctypes.create_string_buffer(bytes.fromhex("b700000000000000" "9500000000000000"))
        licence = ctypes.create_string_buffer(b"MIT")
        with _closing(_bpf(_LOAD, "IIQQIIQII16s", 3, 2, ctypes.addressof(code),
                           ctypes.addressof(licence), 0, 0, 0, 0, 0, b"rival")) as fd:
            with self._entered():
                _bpf(_ATTACH, "IIII", self._index, fd, self._direction, 8 if first else 0)

    def detach_first(self):
        with _closing(_bpf(_OPEN_BY_ID, "I", self.ids()[0])) as fd, self._entered():
            _bpf(_DETACH, "III", self._index, fd, self._direction)

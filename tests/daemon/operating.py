"""An operator's view of a rig."""
import contextlib
import json
import os
import pwd
import shutil
import threading
from pathlib import Path

from harness import receive, wait_until
from harness.hooks import EGRESS, INGRESS, Hook  # noqa: F401
from harness.rig import program

# Tables that take no time to make.
SMALL = "max_sessions = 4096\ninput_copy_mib = 8\nmax_handshakes = 4096\n"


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


def start_release(rig, name, *upstream):
    """One of release.cpp's. Returns once it listens and has published its health."""
    process = rig.spawn(program("daemon-release"), name, rig.dir / "store", *upstream)
    wait_until(lambda: f"pid={process.pid}," in rig.net.host.run("ss", "-Hltnp"), "its listener")
    wait_until(lambda: rig.status()["health"], "its health")
    return process


def echo(peer, line=b"pay\n"):
    peer.sendall(line)
    assert receive(peer, len(line)) == line
    return peer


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

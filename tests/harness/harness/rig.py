"""One test's network, folder and programs."""
import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from .capture import Capture, Trace
from .detour import Detour
from .link import Link
from .network import HOST, PORT, Namespace, Network, endpoint, family_of
from .process import PATIENCE, Process, wait_until
from .puppet import Puppet
from .terminal import Terminal

# The kernel fills the tables when it makes them, and the default sizes can take it a second.
MODEST_TABLES = "max_sessions = 32768\nmax_handshakes = 16384\ninput_copy_mib = 32\n"


def program(name: str) -> str:
    """A program of the build under test."""
    return str(Path(os.environ["HOLDFAST_BUILD_DIR"], "bin", name).resolve())


class Rig:
    def __init__(self, spare_networks: list[Network] | None = None) -> None:
        """With a list, it takes its network from there if it can, and returns it there."""
        self._spare_networks = spare_networks
        self.net = spare_networks.pop() if spare_networks else Network()
        # Not pytest's tmp_path, which can be too long for a Unix socket and is closed to others.
        self.dir = Path(tempfile.mkdtemp(prefix="holdfast-"))
        self.dir.chmod(0o755)
        self.socket_path = self.dir / "control.sock"
        self.config_path = self.dir / "holdfast.toml"
        self.env = {**os.environ, "HOLDFAST_SOCKET": str(self.socket_path)}
        self.processes: list[Process] = []
        self.captures: list[Capture] = []
        self.witnesses: list[Callable[[], Trace]] = []  # Shown when the test fails.
        self.cleanup = contextlib.ExitStack()

    def spawn(self, *argv: str | Path, namespace: Namespace | None = None,
              env: dict[str, str] | None = None, **options: Any) -> Process:
        """Starts a program, by default on the host. `options` are subprocess.Popen's."""
        log = self.dir / f"{len(self.processes)}-{Path(argv[0]).name}.log"
        with (namespace or self.net.host).entered():
            process = Process(list(map(str, argv)), log, {**self.env, **(env or {})}, **options)
        self.processes.append(process)
        return process

    def cli(self, *arguments: str | Path, check: bool = True,
            **options: Any) -> "subprocess.CompletedProcess[str]":
        """Runs `holdfast` to its end."""
        process = self.spawn(program("holdfast"), *arguments, stdout=subprocess.PIPE, **options)
        output = process.popen.communicate(timeout=3 * PATIENCE)[0].decode()
        status, errors = process.wait(), process.output()
        process.kill()
        assert status == 0 or not check, f"holdfast {arguments} exited with {status}: {errors}"
        return subprocess.CompletedProcess(arguments, status, output, errors)

    def write_config(self, top: str = MODEST_TABLES, service: str = "", hold_seconds: int = 60,
                     ask_for_sack: bool = False) -> Path:
        """One service, "gateway". `top` and `service` are more TOML for those two places."""
        self.config_path.write_text(
            f'socket = "{self.socket_path}"\nstate_dir = "{self.dir}/state"\n{top}\n'
            f'[[service]]\nname = "gateway"\nport = {PORT}\nhold_seconds = {hold_seconds}\n'
            + ("sack = true\n" if ask_for_sack else "")
            + ("" if service.startswith("user") else 'user = "root"\n') + service + "\n")
        return self.config_path

    def start_daemon(self, **config: Any) -> Process:
        """Returns once it serves. Takes write_config()'s arguments, or keeps the last file."""
        if config or not self.config_path.exists():
            self.write_config(**config)
        daemon = self.spawn(program("holdfast"), "daemon", "--config", self.config_path)

        def serving() -> bool:
            assert daemon.running(), f"the daemon exited: {daemon.output()}"
            return (self.socket_path.exists()
                    and self.cli("status", "--json", check=False).returncode == 0)

        wait_until(serving, "the daemon", 3 * PATIENCE)
        return daemon

    def status(self, service: str = "gateway") -> dict[str, Any]:
        """That service's part of `holdfast status --json`."""
        services = json.loads(self.cli("status", "--json").stdout)["services"]
        return next(dict(each) for each in services if each["name"] == service)

    def wait_status(self, **wanted: int) -> None:
        """For example wait_status(live=0, held=1)."""
        wait_until(lambda: wanted.items() <= self.status().items(), f"status {wanted}")

    def drop_state(self) -> None:
        self.cli("drop-state", "--yes")

    def set_hold(self, seconds: int) -> None:
        """For what comes next. Sessions that are held already keep their deadlines."""
        self.config_path.write_text(re.sub(r"hold_seconds = \d+", f"hold_seconds = {seconds}",
                                           self.config_path.read_text()))
        self.cli("reload")

    def start_gateway(self, *extra: str, address: str = HOST, workers: int = 2,
                      store: str = "store", wait: bool = True, **options: Any) -> Process:
        """holdfast-gateway on self.dir/store. Waits until a worker listens."""
        gateway = self.spawn(program("holdfast-gateway"), "--listen", endpoint(address), "--dir",
                             self.dir / store, "--workers", str(workers), *extra, **options)

        def listening() -> bool:
            assert gateway.running(), f"the gateway exited: {gateway.output()}"
            listeners = self.net.host.run("ss", "-Hltnp", f"sport = {PORT}")
            return any(f"pid={pid}," in listeners for pid in [gateway.pid, *gateway.children()])

        if wait:
            wait_until(listening, "the gateway's listener")
        return gateway

    def start_puppet(self, listen: str | None = HOST, store_id: int = 1, service: str = "gateway",
                     if_taken: str = "refuse", plain: bool = False, versions: bool = True,
                     **options: Any) -> Puppet:
        """Opens an Owner, and listens on that IP address unless it is None."""
        puppet = Puppet(self.spawn(program("holdfast-puppet"), stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE, **options))
        puppet.call("open", service=service, store_id=store_id, if_taken=if_taken, plain=plain,
                    versions=versions)
        if listen:
            puppet.listen(endpoint(listen))
        return puppet

    def connect(self, address: str = HOST, port: int = PORT, source_port: int = 0,
                options: Iterable[tuple[int, int, int]] = (), timeout: float = PATIENCE,
                namespace: Namespace | None = None) -> socket.socket:
        """A peer's socket, by default on the terminal. `options` are setsockopt()'s arguments."""
        peer = (namespace or self.net.terminal).open_socket(family_of(address))
        peer.settimeout(timeout)
        for option in options:
            peer.setsockopt(*option)
        if source_port:
            peer.bind(("", source_port))
        try:
            peer.connect((address, port))
        except TimeoutError:
            peer.close()  # It would go on sending its SYN, and could connect later in the test.
            raise
        return peer

    def terminal(self, address: str = HOST, **options: Any) -> Terminal:
        return Terminal(self.connect(address, **options))

    def capture(self, namespace: Namespace | None = None) -> Capture:
        """Starts capturing, by default at the router."""
        self.captures.append(Capture(namespace or self.net.router))
        return self.captures[-1]

    def link(self, namespace: Namespace | None = None, **kind: bool) -> Link:
        """A device for scripted peers, by default on the host."""
        link = Link(namespace or self.net.host, **kind)
        return self.cleanup.enter_context(contextlib.closing(link))

    def detour(self) -> Detour:
        return self.cleanup.enter_context(contextlib.closing(Detour(self.net.router)))

    def kill_all(self) -> None:
        for process in reversed(self.processes):
            process.kill()

    def report(self) -> str:
        """The end of every log and capture, to explain a failure."""
        outputs = {each.output()[-4000:]: each.log.name for each in self.processes}
        logs = [f"--- {name}\n{output}" for output, name in outputs.items() if output]
        wires = ["--- capture\n" + "\n".join(map(str, each.segments()[-40:]))
                 for each in self.captures if each.segments()]
        for witness in self.witnesses[:4]:
            with contextlib.suppress(AssertionError):
                wires.append(f"--- trace\n{witness()}")
        return "\n".join(logs[-12:] + wires)

    def close(self) -> None:
        """Removes everything, and fails if a sanitizer had something to say."""
        self.kill_all()
        self.cleanup.close()
        for capture in self.captures:
            capture.stop()
        reports = [each.output() for each in self.processes if each.has_sanitizer_report()]
        if self._spare_networks is not None and self.net.clear():
            self._spare_networks.append(self.net)
        else:
            self.net.close()
        shutil.rmtree(self.dir)
        assert not reports, "\n".join(reports)

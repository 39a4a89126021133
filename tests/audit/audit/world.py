"""A gateway host, its terminals and the recorder, in namespaces of their own."""
import contextlib
import ctypes
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from harness.detour import Detour
from harness.network import HOST, HOST6, HOST_MAC, PORT, Namespace, Network, endpoint
from harness.process import Process, wait_until

BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()
DAEMON, GATEWAY = f"{BUILD}/bin/holdfast", f"{BUILD}/bin/holdfast-gateway"
SWITCH = [f"{BUILD}/lib/holdfast/drill-application", "--speak-first"]
RELAYS_TO = ("198.18.2.2", 7100)
_CLONE_NEWNS = 0x20000


def preloading(*modules: str) -> list[str]:
    files = ":".join(f"{BUILD}/lib/libaudit-{module}.so" for module in modules)
    return ["env", f"LD_PRELOAD={files}", "ASAN_OPTIONS=verify_asan_link_order=0"]


def python_program(module: str) -> list[str]:
    """With this build's package."""
    return ["env", f"LD_LIBRARY_PATH={BUILD}/lib", sys.executable, "-m", f"audit.{module}"]


def java_program(name: str) -> list[str]:
    jars = [f"{BUILD}/share/java/holdfast.jar", f"{BUILD}/tests/audit/audit-gateways.jar",
            *(f"/usr/share/java/netty-{part}.jar"
              for part in ("common", "buffer", "transport", "resolver", "codec"))]
    return ["/usr/lib/jvm/default-java/bin/java", "-Xcheck:jni", "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC", "-Xmx256m", "-XX:-UsePerfData", "-XX:ErrorFile=/dev/stderr",
            f"-Djava.library.path={BUILD}/lib", "-cp", ":".join(jars), f"audit.{name}"]


class World:
    def __init__(self, folder: Path, hold_seconds: int = 60, plain: bool = False) -> None:
        self.folder, self.store, self.plain = folder, folder / "store", plain
        self.hold_seconds, self.workers = hold_seconds, 3
        self.daemons, self.gateways = [DAEMON], [[GATEWAY]]  # The first of each is in use.
        self.modules = ["disk"]  # Preloaded into each gateway.
        self.listen, self.hosts, self.sack = "::", [HOST, HOST6], True
        self.upstreams: list[tuple[str, int]] = []
        self.push_ms, self.relays = 0, False
        self.banks: list[Process] = []
        self.service_keys = ""
        self.table_size = 0  # If set, each reload adds just one entry to it.
        self.standbys: list[Process] = []
        self.network, self.sites = Network(), list[Namespace]()
        self.processes, self.terminals = list[Process](), list[Process]()
        self.spans: list[dict[str, Any]] = []  # What the faults did and when, for Excuses.
        self.host_sysctls: dict[str, int | str] = {}
        self.detour: Detour | None = None
        self._daemon_lock = threading.Lock()
        self.environment = {
            **os.environ, "HOLDFAST_SOCKET": str(folder / "socket"), "AUDIT_DIR": str(folder),
            "PYTHONPATH": os.pathsep.join([*sys.path, f"{Path(__file__).parents[3]}/python"])}
        (folder / "disk").write_text("-")
        (folder / "durable").touch()

    def start(self) -> None:
        self.configure()
        self.tune_host()
        self.add_addresses()
        self.start_daemon()
        self.recorder = self.spawn(self.network.router, "recorder", sys.executable, "-m",
                                   "audit.recorder", str(self.folder / "wire"))
        wait_until(self.recorder.output, "the recorder")
        self.start_gateway()
        wait_until(self.is_listening, "the listener")

    @property
    def records(self) -> Path:
        return self.folder / "socket.gateway.records"

    def mount_state_disk(self) -> None:
        """A small one, in a mount namespace that this thread and its children keep."""
        assert ctypes.CDLL(None).unshare(_CLONE_NEWNS) == 0
        (self.folder / "state").mkdir()
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "state",
                        self.folder / "state"], check=True)

    def make_store_key(self) -> None:
        """The one in use, if any, becomes an old one."""
        key = self.folder / f"key-{len(self.processes)}"
        key.touch(0o600)
        key.write_bytes(os.urandom(32))
        self.gateways = [[*(word.replace("--store-key", "--old-store-key") for word in each),
                          "--store-key", str(key)] for each in self.gateways]

    def make_certificate(self) -> None:
        """Terminals and upstreams use TLS if they find it."""
        certificate, key = f"{self.folder}/tls.pem", f"{self.folder}/tls.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                        "ec_paramgen_curve:P-256", "-noenc", "-subj", "/CN=audit", "-addext",
                        f"subjectAltName=IP:{RELAYS_TO[0]}", "-out", certificate, "-keyout", key],
                       check=True, capture_output=True)
        self.gateways = [[*each, "--tls-cert", certificate, "--tls-key", key]
                         for each in self.gateways]

    def tune_host(self) -> None:
        for name, value in self.host_sysctls.items():
            self.network.host.sysctl(name, value)

    def host_up(self) -> None:
        self.network.host_up()
        self.add_addresses()

    def add_addresses(self) -> None:
        for address in set(self.hosts) - {HOST, HOST6}:
            self.network.host.ip(f"addr add {address} dev eth0" + " nodad" * (":" in address))
            self.network.router.ip(f"neigh replace {address} lladdr {HOST_MAC} dev to-host")

    def using_daemon(self) -> contextlib.AbstractContextManager[bool]:
        """One fault at a time has it."""
        return self._daemon_lock

    def is_listening(self) -> bool:
        return bool(self.network.host.run("ss", "-Hltn"))

    def note(self, event: str) -> None:
        with (self.folder / "events").open("a") as log:
            print(f"{time.time():.3f} {event}", file=log)

    def spawn(self, where: Namespace, name: str, *argv: str, **options: Any) -> Process:
        with where.entered():
            process = Process(argv, self.folder / f"{name}.log", self.environment, **options)
        self.processes.append(process)
        return process

    def holdfast(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        # The tests' daemon with another layout has no commands.
        command = self.daemons[0].removesuffix("-next-version")
        with self.network.host.entered():
            return subprocess.run([command, *arguments], env=self.environment, text=True,
                                  capture_output=True, timeout=60)

    def configure(self, max_sessions: int = 40_000, copy_mib: int = 32,
                  sack: bool | None = None) -> None:
        if self.table_size:
            max_sessions = self.table_size = self.table_size + 1
        (self.folder / "holdfast.toml").write_text(
            f'socket = "{self.folder}/socket"\nstate_dir = "{self.folder}/state"\nmetrics = "off"\n'
            f"max_sessions = {max_sessions}\ninput_copy_mib = {copy_mib}\n"
            f'[[service]]\nname = "gateway"\nport = {PORT}\nhold_seconds = {self.hold_seconds}\n'
            f"sack = {json.dumps(self.sack if sack is None else sack)}\n"
            + f"upstreams = {json.dumps([endpoint(*each) for each in self.upstreams])}\n"
            * bool(self.upstreams) + self.service_keys)

    def start_daemon(self, *prefix: str, wait: bool = True) -> None:
        self.daemon = self.spawn(self.network.host, "daemon", *prefix, self.daemons[0], "daemon",
                                 "--config", str(self.folder / "holdfast.toml"))
        if wait:
            wait_until(lambda: self.holdfast("status").returncode == 0, "the daemon", 60)

    def start_gateway(self, *flags: str) -> None:
        self.gateway = self.spawn_gateway(*flags)

    def spawn_gateway(self, *flags: str) -> Process:
        gateway = self.spawn(
            self.network.host, f"gateway-{len(self.processes):03}", *preloading(*self.modules),
            *self.gateways[0], "--listen", endpoint(self.listen), "--dir", str(self.store),
            "--workers", str(self.workers), *flags, *["--plain"] * self.plain,
            *["--push-ms", str(self.push_ms)] * bool(self.push_ms),
            *(word for each in self.upstreams for word in ("--upstream", endpoint(*each))))
        if "--dry-run" not in flags:
            self.note(f"started {gateway.log.stem} {flags} with {self.workers} workers")
        return gateway

    def supervise(self, seconds: float) -> None:
        """Passes the time as systemd would with Restart=always."""
        deadline = time.time() + seconds
        while time.time() < deadline:
            time.sleep(min(0.2, seconds))
            if not self.gateway.running():
                self.note(f"the gateway exited with {self.gateway.status()}")
                self.spans.append({"kind": "outage", "start": time.time() - 1, "end": time.time()})
                self.gateway.kill()
                self.start_gateway()

    def set_disk(self, mode: str) -> None:
        with (self.folder / "disk").open("r+") as shared:
            shared.write(mode)

    def narrow_link(self, bits_a_second: int) -> None:
        """All sites share one queue each way. The recorder is ahead of both."""
        router = self.network.router
        router.ip("link add name downlink up type ifb")
        router.run("tc", "qdisc", "add", "dev", "to-host", "clsact")
        router.run("tc", "filter", "add", "dev", "to-host", "ingress", "u32", "match", "u32", "0",
                   "0", "action", "mirred", "egress", "redirect", "dev", "downlink")
        for device in ("downlink", "to-host"):
            router.run("tc", "qdisc", "add", "dev", device, "root", "tbf", "rate",
                       f"{bits_a_second}bit", "burst", "5k", "latency", "100ms")

    def take_detour(self) -> None:
        """From now on every packet passes through this process, which can mistreat it."""
        self.detour = Detour(self.network.router)
        for n in range(2, len(self.sites) + 2):
            for family in ("-4", "-6"):
                self.network.router.run("ip", family, "rule", "add", "iif", f"site{n}", "table",
                                        "100")

    def finish(self, patience: float) -> None:
        """Lets every session end, and leaves the files that the checker reads.

        Those that are left when no reply has moved for `patience` count as hung.
        """
        self.note("finishing")
        for each in self.terminals:
            each.signal_group(signal.SIGTERM)
        logs = list(self.folder.glob("terminals-*.jsonl"))
        for log in logs:
            log.touch()
        while (time.time() < max(log.stat().st_mtime for log in logs) + patience
               and any(each.running() for each in self.terminals)):
            self.supervise(0.2)
        self.supervise(1)  # For the last records.
        self.note("finished")
        assert self.daemon.running(), "the daemon has exited"
        for process in self.processes:
            if (status := process.status()) and status < 0 and -status not in (9, 15):
                self.note(f"{process.log.stem} was killed by signal {-status}")
        for command in ("status", "sessions", "resets"):
            (self.folder / f"{command}.json").write_text(self.holdfast(command, "--json").stdout)
        (self.folder / "sockets").write_text("\n".join(
            each.run("ss", "-tnoie") for each in [self.network.host, *self.sites]))
        for each in [*self.terminals, *self.banks]:
            each.signal_group(signal.SIGINT)
            assert each.wait() == 0, each.output()
        for gateway in [*self.standbys, self.gateway]:
            gateway.kill()
        self.network.router.ip("link del to-host")  # The recorder stops when all is quiet.
        assert self.recorder.terminate() == 0, self.recorder.output()
        (self.folder / "spans.json").write_text(json.dumps(self.spans))

    def close(self) -> None:
        for process in self.processes:
            process.kill()
        if self.detour:
            self.detour.close()
        for site in self.sites:
            site.close()
        self.network.close()
        if (self.folder / "state").is_mount():
            subprocess.run(["umount", "--lazy", self.folder / "state"], check=True)

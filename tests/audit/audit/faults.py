"""The faults. Each leaves everything running again, and those of different parts overlap."""
import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from harness.network import PORT

from .world import World, preloading


class Faults:
    def __init__(self, world: World, rng: random.Random) -> None:
        self.world, self.rng = world, rng

    def linger(self, longest: float = 4) -> None:
        time.sleep(self.rng.choice([0, self.rng.uniform(0, 0.3), self.rng.uniform(0, longest)]))

    def command(self, *arguments: str) -> None:
        done = self.world.holdfast(*arguments)
        assert done.returncode == 0, f"holdfast {arguments}: {done.stderr}"

    @contextlib.contextmanager
    def span(self, kind: str) -> Iterator[dict[str, Any]]:
        span = {"kind": kind, "start": time.time()}
        yield span
        self.world.spans.append(span | {"end": time.time()})

    @contextlib.contextmanager
    def gateway_down(self) -> Iterator[None]:
        with self.span("outage"):
            self.world.gateway.kill()
            yield
            self.world.start_gateway()

    # The application.

    def kill(self) -> None:
        with self.gateway_down():
            self.linger()

    def long_outage(self) -> None:
        with self.gateway_down():
            time.sleep(19)
        self.world.supervise(5)

    def kill_while_recovering(self) -> None:
        for _ in range(self.rng.randint(2, 5)):
            with self.gateway_down():
                pass
            time.sleep(self.rng.uniform(0, 0.4))

    def change_workers(self) -> None:
        with self.gateway_down():
            self.world.workers = self.rng.randint(1, 4)

    def kill_parent(self) -> None:
        old = self.world.gateway
        with self.span("lost owner"):
            os.kill(old.pid, signal.SIGKILL)
            self.world.start_gateway()
            self.world.supervise(3)
            old.kill()

    def signal_worker(self, *numbers: signal.Signals) -> None:
        with self.span("lost owner"), contextlib.suppress(IndexError, ProcessLookupError,
                                                          FileNotFoundError):
            worker = os.pidfd_open(self.rng.choice(self.world.gateway.children()))
            try:
                for number in numbers:
                    signal.pidfd_send_signal(worker, number)
                    self.linger()
            finally:
                os.close(worker)

    def kill_worker(self) -> None:
        self.signal_worker(signal.SIGKILL)

    def freeze_worker(self) -> None:
        self.signal_worker(signal.SIGSTOP, self.rng.choice([signal.SIGCONT, signal.SIGKILL]))

    def freeze(self) -> None:
        with self.span("frozen"):
            self.world.gateway.freeze()
            self.linger(15)
            self.world.gateway.thaw()

    def take_over(self) -> None:
        old = self.world.gateway
        if self.rng.random() < 0.6:
            old.freeze()
        self.linger()
        with self.span("lost owner"):
            self.world.start_gateway("--take-over")
            self.linger(2)
            old.thaw()
            self.world.supervise(2)
            old.kill()

    def upgrade(self) -> None:
        old = self.world.gateway
        self.world.start_gateway("--standby")
        self.linger(2)
        with self.span("lost owner"):
            os.kill(old.pid, signal.SIGTERM)
            self.world.supervise(2)
            old.kill()

    def other_gateway(self) -> None:
        self.world.gateways.reverse()
        self.world.note(f"now {self.world.gateways[0]}")
        self.rng.choice([self.kill, self.upgrade, self.take_over])()

    # The shim.

    def other_daemon(self) -> None:
        with self.world.using_daemon(), self.span("no daemon"):
            self.world.daemon.terminate()
            self.world.daemons.reverse()
            self.world.note(f"now {self.world.daemons[0]}")
            self.world.start_daemon()

    def kill_daemon(self) -> None:
        with self.world.using_daemon(), self.span("no daemon"):
            self.world.daemon.signal_group(self.rng.choice([signal.SIGKILL, signal.SIGTERM]))
            self.linger()
            if self.rng.random() < 0.4:  # Once more, as it starts.
                self.world.daemon.kill()
                self.world.start_daemon(wait=False)
                self.linger(1)
            self.world.daemon.kill()
            self.world.start_daemon()

    def freeze_daemon(self) -> None:
        with self.world.using_daemon(), self.span("no daemon"):
            self.world.daemon.freeze()
            self.linger(7)
            self.world.daemon.thaw()

    def reload(self) -> None:
        with self.world.using_daemon(), self.span("reload"):
            self.world.configure(self.rng.randint(40_000, 60_000), self.rng.choice([1, 8, 64]),
                                 self.rng.random() < 0.7)
            done = self.world.holdfast("reload")
            if "input_copy_mib is too small" in done.stderr:  # Rightly, for what is there.
                self.world.configure(self.rng.randint(40_000, 60_000), 64)
                done = self.world.holdfast("reload")
            assert done.returncode == 0, done.stderr

    def slow_hooks(self, milliseconds: int) -> None:
        with self.span("no daemon"):
            self.world.daemon.kill()
            self.world.start_daemon(*preloading("slow-hooks"), f"AUDIT_HOOK_MS={milliseconds}")

    def slow_reload(self) -> None:
        self.slow_hooks(2000)
        began = time.time()
        self.reload()
        assert time.time() - began > 6, "the move was not slowed"

    def interrupt(self, *command: str) -> None:
        """Kills the daemon while it swaps its hooks, one at a time, for `command`."""
        with self.world.using_daemon():
            self.slow_hooks(200)
            self.world.configure(self.rng.randint(40_000, 60_000))
            killer = threading.Timer(self.rng.uniform(0.2, 2), self.world.daemon.kill)
            with self.span("no daemon") as span:
                span["start"] += killer.interval
                killer.start()
                self.world.holdfast(*command)
                killer.join()
                self.linger(2)
                self.world.start_daemon()

    def interrupted_reload(self) -> None:
        self.interrupt("reload")

    def interrupted_drop_state(self) -> None:
        with self.span("lost table"):
            self.interrupt("drop-state", "--yes")

    def flush_firewall(self) -> None:
        self.world.network.host.nft("flush ruleset")

    def drop_state(self) -> None:
        with self.world.using_daemon(), self.span("lost table"):
            self.command("drop-state", "--yes")

    def drop_state_twice(self) -> None:
        self.drop_state()
        self.linger(3)
        self.drop_state()

    def kill_and_drop_state(self) -> None:
        with self.gateway_down():
            self.linger(2)
            self.drop_state()
            self.linger(2)

    def kill_while_rebuilding(self) -> None:
        self.kill_and_drop_state()
        self.linger(3)
        self.kill()

    def long_outage_and_drop_state(self) -> None:
        """The terminals' timers are backed off by the time that the gateway returns."""
        with self.gateway_down():
            before = self.rng.uniform(0, 15)
            time.sleep(before)
            self.drop_state()
            time.sleep(15 - before)

    def kill_during_reload(self) -> None:
        with self.world.using_daemon():
            self.slow_hooks(200)
            self.world.configure(self.rng.randint(40_000, 60_000))
            killer = threading.Timer(self.rng.uniform(0, 1.5), self.kill)
            killer.start()
            self.command("reload")
            killer.join()

    def kill_both(self) -> None:
        """The gateway is back before the daemon."""
        with self.world.using_daemon(), self.span("no daemon"):
            self.world.daemon.kill()
            self.kill()
            self.linger(7)
            self.world.start_daemon()

    def look(self) -> None:
        """What an operator runs meanwhile. None of it may harm a session."""
        with self.world.using_daemon():
            for command in ("status", "sessions", "resets"):
                self.command(command, "--json")
            self.command("hold", "--seconds", "1")
            self.world.holdfast("check", "--config", str(self.world.folder / "holdfast.toml"))

    def reboot(self, meanwhile: Callable[[], None] = lambda: None) -> None:
        """The kernel forgets everything, but the boot id and the version records stay."""
        with self.world.using_daemon(), self.gateway_down():
            with self.span("lost table"), self.span("no daemon"):
                for each in (self.world.daemon, *self.world.standbys):
                    each.kill()
                meanwhile()
                self.world.network.replace_host()
                self.world.tune_host()
                self.world.start_daemon()
            self.world.host_up()

    # The disk. The letters are those of disk.cpp.

    def disk(self, mode: str, longest: float) -> None:
        with self.span("slow disk" if mode in "sz" else "lost owner"):
            self.world.set_disk(mode)
            time.sleep(self.rng.uniform(0.05, longest))
            self.world.set_disk("-")

    def slow_disk(self) -> None:
        self.disk("s", 8)

    def stalled_disk(self) -> None:
        self.disk("z", 5)

    def full_disk(self) -> None:
        self.disk("f", 3)

    def failing_sync(self) -> None:
        self.disk("e", 1)

    def torn_write(self) -> None:
        self.disk("p", 0.3)

    # The links.

    def drop(self, match: str, longest: float) -> None:
        way = self.rng.choice(["", f"tcp sport {PORT}", f"tcp dport {PORT}"])
        self.world.note(f"dropping {way} {match}")
        with self.span("bad link"), self.world.network.dropping(f"meta l4proto tcp {way} {match}"):
            is_dead = not match and "dport" not in way  # Nothing reaches a terminal.
            with self.span("dead link") if is_dead else contextlib.nullcontext():
                time.sleep(self.rng.uniform(0.2, longest))

    def loss(self) -> None:
        self.drop(f"numgen random mod 100 < {self.rng.choice([1, 5, 20])}", 6)

    def blackout(self) -> None:
        self.drop("", 3)

    def partition(self) -> None:
        self.drop("", 25)

    def bottleneck(self) -> None:
        device = f"site{self.rng.randrange(len(self.world.sites)) + 2}"
        self.world.network.router.run("tc", "qdisc", "add", "dev", device, "root", "tbf", "rate",
                                      "10mbit", "burst", "70k", "latency", "300ms")
        self.linger(8)
        self.world.network.router.run("tc", "qdisc", "del", "dev", device, "root")

    def shrink_path(self) -> None:
        n, mtu = self.rng.randrange(len(self.world.sites)) + 2, self.rng.randint(1280, 1450)
        self.world.network.router.ip(
            f"route replace 198.18.{n}.2 dev site{n} mtu lock {mtu}",
            f"route replace fd42:{n}::2 dev site{n} mtu lock {mtu}")

    def lose_route(self) -> None:
        """The router answers with ICMP errors meanwhile, which RFC 1122 calls soft."""
        n = self.rng.randrange(len(self.world.sites)) + 2
        routes = [f"unreachable {to} table local" for to in (f"198.18.{n}.2", f"fd42:{n}::2")]
        with self.span("bad link"):
            self.world.network.router.ip(*(f"route add {each}" for each in routes))
            time.sleep(self.rng.uniform(0.3, 2))
            self.world.network.router.ip(*(f"route del {each}" for each in routes))

    def new_interface(self) -> None:
        with self.world.using_daemon(), self.span("bad link"):
            self.world.network.replace_link()
            self.world.host_up()

    def flap_link(self) -> None:
        with self.world.using_daemon(), self.span("bad link"):
            self.world.network.host.ip("link set eth0 down", "addr flush dev eth0")
            self.linger(2)
            self.world.host_up()

    def toggle_offloads(self) -> None:
        settings = [word for feature in ("tx", "rx", "gro", "gso")
                    for word in (feature, self.rng.choice(["on", "off"]))]
        with self.world.using_daemon():
            self.world.network.host.run("ethtool", "-K", "eth0", *settings)

    def rough_path(self) -> None:
        path = self.world.detour
        assert path, "this trial needs a detour"
        path.delay = self.rng.choice([0.002, 0.04, 0.15, 0.3])  # This lasts until the next time.
        with self.span("bad link"):
            path.reordering, path.duplication, path.corruption = (
                self.rng.choice([0, chance]) for chance in (0.3, 0.2, 0.03))
            time.sleep(self.rng.uniform(2, 12))
            path.reordering = path.duplication = path.corruption = 0

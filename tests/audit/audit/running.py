"""Runs one trial, and has it judged."""
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.process import wait_until

from . import operations, sites
from .checker import Checker
from .faults import Faults
from .habits import share_coming_and_going
from .trials import JAVA, STEPS, Track, Trial
from .world import RELAYS_TO, World


def site_settings(rng: random.Random) -> list[dict[str, int]]:
    options = ("tcp_timestamps", "tcp_sack", "tcp_window_scaling")
    return [{"tcp_ecn": 1}, {**dict.fromkeys(options, 0), "tcp_max_tw_buckets": 0},
            {name: rng.randrange(2) for name in options}]


def run_track(world: World, track: Track, seed: str, deadline: float, first: bool) -> int:
    faults, count = Faults(world, random.Random(seed)), 0
    while True:
        for fault in faults.rng.sample(track, len(track)):
            if first:
                world.supervise(faults.rng.uniform(0.5, 5))
            else:
                time.sleep(max(0, min(faults.rng.uniform(1, 12), deadline - time.time())))
            if time.time() >= deadline:
                return count
            world.note(fault.__name__)
            with faults.span("fault"):
                fault(faults)
            world.note(f"{fault.__name__} is over")
            count += 1


def run_trial(trial: Trial, seed: str, folder: Path, terminals: int, seconds: float) -> Checker:
    rng, world = random.Random(seed), World(folder, trial.hold_seconds, trial.plain)
    terminals = round(terminals * trial.crowd)
    world.host_sysctls, world.sack = trial.host_sysctls, trial.sack
    world.daemons, world.gateways = list(trial.daemons), list(trial.gateways)
    world.modules += ["slow-splices"] * trial.slow_splices
    world.listen, world.hosts = trial.listen, list(trial.hosts)
    world.upstreams = [(address, 7100 + n) for site in (2, 3, 4) for n in range(trial.upstreams)
                       for address in (f"198.18.{site}.2", f"fd42:{site}::2")]
    world.upstreams += [RELAYS_TO] * trial.relays
    if trial.encrypted or trial.tls:
        world.make_store_key()
    if trial.tls:
        world.make_certificate()
    world.push_ms, world.relays = trial.push_ms, trial.relays
    world.spans.append({"kind": "trial", "start": 0, "end": math.inf, "terminals": terminals,
                        "coming and going": share_coming_and_going(trial.habits),
                        "cookies": trial.host_sysctls.get("ipv4.tcp_syncookies") == 2,
                        "steps": trial.gateways[0] in (STEPS, *JAVA)})
    if trial.entries_each:
        world.table_size = trial.entries_each * terminals
        world.spans.append({"kind": "small table", "start": 0, "end": math.inf,
                            "entries": world.table_size})
    try:
        if trial.firewalls:
            operations.raise_firewalls(world.network)
        if trial.own_state_disk:
            world.mount_state_disk()
        if trial.store_on_it:
            world.store = folder / "state/store"
        world.start()
        for settings in site_settings(rng):
            sites.add_site(world, rng, terminals // 3, settings | trial.sysctls, trial.keepalive,
                           trial.habits)
        for stack in sites.STACKS * trial.stacks:
            sites.add_stack(world, rng, stack)
        if trial.shared_link:
            world.narrow_link(trial.shared_link * terminals)
        if trial.detour:
            world.take_detour()
        wait_until(lambda: all(each.output() for each in world.terminals), "the terminals", 300)
        time.sleep(3)
        with ThreadPoolExecutor() as pool:
            tracks = [pool.submit(run_track, world, track, f"{seed}/{n}", time.time() + seconds,
                                  n == 0) for n, track in enumerate(trial.tracks)]
            faults = sum(track.result() for track in tracks)
        # A terminal may take 120 s to retransmit, and only then learn that it has been reset.
        world.finish(patience=min(trial.hold_seconds, 60) + 130)
    finally:
        world.close()
    checker = Checker(folder)
    checker.run()
    checker.counts["faults"] = faults
    return checker

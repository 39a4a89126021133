"""Faults in how one gateway or daemon follows another: standbys, upgrades and long absences."""
import functools
import os
import signal
import time
from collections.abc import Callable

from harness.process import wait_until

from .faults import Faults
from .operations import TCX_EGRESS, TCX_INGRESS, is_hooked
from .world import preloading


def keep_a_standby(faults: Faults) -> None:
    """It stays through the other tracks' faults, until the next of these."""
    world = faults.world
    if not any(each.running() for each in world.standbys):
        for each in world.standbys:
            each.kill()
        world.standbys = [world.spawn_gateway("--standby")]


def promote(faults: Faults, meanwhile: Callable[[], None] = lambda: None) -> None:
    world, old = faults.world, faults.world.gateway
    keep_a_standby(faults)
    with faults.span("outage"):
        if faults.rng.random() < 0.3 and old.running():
            os.kill(old.pid, signal.SIGTERM)
        else:
            old.kill()
        meanwhile()
        world.gateway = world.standbys.pop()
        world.supervise(faults.rng.choice([0.02, 0.2, 1]))
        old.kill()


def fail_over(faults: Faults) -> None:
    promote(faults)
    faults.world.supervise(1)
    keep_a_standby(faults)


def fail_over_twice(faults: Faults) -> None:
    promote(faults)
    fail_over(faults)


def fail_over_without_a_table(faults: Faults) -> None:
    promote(faults, faults.drop_state)
    keep_a_standby(faults)


def harm_a_standby(faults: Faults) -> None:
    """It is killed, or is frozen just when it is needed."""
    keep_a_standby(faults)
    standby, = faults.world.standbys
    if faults.rng.random() < 0.5:
        standby.kill()
    else:
        standby.freeze()
        promote(faults, lambda: (faults.linger(), standby.thaw())[1])
    keep_a_standby(faults)


def change_key(faults: Faults) -> None:
    with faults.span("lost owner"):  # A standby may have a store by now.
        for each in faults.world.standbys:
            each.kill()
    faults.world.make_store_key()
    faults.rng.choice([faults.kill, faults.upgrade, faults.take_over])()


def interrupted_upgrade(faults: Faults) -> None:
    """The other version's daemon is killed as it swaps the hooks, and either version follows."""
    world = faults.world
    with world.using_daemon(), faults.span("no daemon"):
        world.daemon.kill()
        world.daemons.reverse()
        world.start_daemon(*preloading("slow-hooks"), "AUDIT_HOOK_MS=200", wait=False)
        time.sleep(faults.rng.uniform(0.3, 3))
        world.daemon.kill()
        faults.linger(2)
        faults.rng.shuffle(world.daemons)
        world.note(f"now {world.daemons[0]}")
        world.start_daemon()


def interrupted_new_interface(faults: Faults) -> None:
    """The daemon is killed before, between or after the two hooks of a new eth0."""
    world = faults.world
    with world.using_daemon(), faults.span("bad link"):
        faults.slow_hooks(500)
        world.network.replace_link()
        if hook := faults.rng.choice([None, TCX_INGRESS, TCX_INGRESS, TCX_EGRESS]):
            wait_until(lambda: is_hooked(world.network, hook), "the hook", 60)
        with faults.span("no daemon"):
            world.daemon.kill()
            world.note(f"hooked: {hook}")
            world.host_up()
            faults.linger(2)
            world.start_daemon()


def outage_of_over_a_minute(faults: Faults) -> None:
    with faults.gateway_down():
        time.sleep(faults.rng.uniform(62, 80))


def after_the_upgrade(fault: Callable[[Faults], None]) -> Callable[[Faults], None]:
    """The first of these stops the gateway, replaces both programs, and starts it again."""
    @functools.wraps(fault)
    def both(faults: Faults) -> None:
        world = faults.world
        if len(world.gateways) > 1:
            with faults.span("outage"):
                if faults.rng.random() < 0.5:
                    world.gateway.terminate()
                world.gateway.kill()
                faults.other_daemon()
                del world.gateways[0]
                world.start_gateway()
            world.supervise(6)
        fault(faults)

    return both


def fault_in_a_recovery(fault: Callable[[Faults], None]) -> Callable[[Faults], None]:
    @functools.wraps(fault)
    def both(faults: Faults) -> None:
        with faults.gateway_down():
            time.sleep(faults.rng.choice([2, 4, 12]))
        time.sleep(faults.rng.uniform(0.05, 1))
        fault(faults)

    return both


def before_all_are_resumed(fault: Callable[[Faults], None]) -> Callable[[Faults], None]:
    @functools.wraps(fault)
    def both(faults: Faults) -> None:
        with faults.gateway_down():
            faults.linger(1)
        time.sleep(faults.rng.uniform(0.05, 0.6))
        fault(faults)

    return both


def then_calm(fault: Callable[[Faults], None]) -> Callable[[Faults], None]:
    @functools.wraps(fault)
    def both(faults: Faults) -> None:
        fault(faults)
        with faults.span("calm"):
            faults.world.supervise(4)

    return both

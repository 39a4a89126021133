"""Going back and forth between two releases, with the daemon and the gateway in any order."""
from harness.process import wait_until

from .faults import Faults
from .world import DAEMON


def change_both(faults: Faults) -> None:
    """With the gateway stopped, either daemon must start."""
    with faults.gateway_down():
        faults.other_daemon()
        faults.world.gateways.reverse()


def change_daemon_alone(faults: Faults) -> None:
    """An older daemon may refuse to start under a running gateway. This build's then returns."""
    world = faults.world
    with world.using_daemon(), faults.span("no daemon"):
        world.daemon.terminate()
        world.daemons.reverse()
        world.start_daemon(wait=False)
        wait_until(lambda: not world.daemon.running() or world.holdfast("status").returncode == 0,
                   "the daemon's start or its refusal", 60)
        if not world.daemon.running():
            assert world.daemons[0] != DAEMON, "the upgrade was refused"
            world.note("the rollback was refused")
            world.daemons.reverse()
            world.start_daemon()
        world.note(f"now {world.daemons[0]}")

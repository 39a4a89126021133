"""Groups of terminals, and the gateway with faults that a test can switch on."""
import fcntl
import shutil
import termios

from harness import HOST, wait_until
from harness.network import endpoint
from harness.rig import program

MANY_IDLE = 600  # Enough for a store to get shelves.


def connect_all(rig, count, **options):
    """Terminals whose sessions the gateway has stored."""
    terminals = [rig.terminal(**options) for _ in range(count)]
    exchange_all(terminals)
    return terminals


def exchange_all(terminals, **shape):
    for terminal in terminals:
        terminal.send(**shape)
    for terminal in terminals:
        terminal.receive_all()


def wait_shelved(rig, busy):
    """For a gateway with one worker. Its logs take turns only while some terminal is `busy`."""
    store = rig.dir / "store/store-0"

    def both_logs_name_shelves():
        busy.exchange()
        return all((store / f"log-{log}").read_bytes()[12:14] == b"\4\0" for log in (0, 1))

    wait_until(both_logs_name_shelves, "shelves", timeout=120)
    assert (store / "pieces").stat().st_size > 0


def wait_acknowledged(terminal):
    wait_until(lambda: fcntl.ioctl(terminal.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4),
               "the acknowledgment")


def copy_store(rig, gateway, name):
    """The gateway stands still meanwhile, so that the copy shows one moment."""
    gateway.freeze()
    shutil.copytree(rig.dir / "store", rig.dir / name)
    gateway.thaw()


def survives(terminal):
    """True for a right answer and False for a reset. Anything else fails the test."""
    try:
        terminal.exchange()
    except (ConnectionResetError, BrokenPipeError):
        return False
    return True


def start_faulty_gateway(rig, *extra, workers=1, **faults):
    """faults.cpp describes the keywords, and the files in rig.dir that it obeys."""
    env = {"FAULT_DIR": str(rig.dir)} | {f"FAULT_{k.upper()}": str(v) for k, v in faults.items()}
    return rig.spawn(program("holdfast-gateway-faulty"), "--listen", endpoint(HOST), "--dir",
                     rig.dir / "store", "--workers", str(workers), *extra, env=env)

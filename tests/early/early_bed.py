"""A gateway whose replacement gives no session a socket in the background until it is told to."""
import json

from harness import HOST, wait_until
from harness.network import endpoint
from harness.rig import program

CROWD = 260  # A store with fewer sessions splices them all at once.


def counts(rig):
    """The segments of early replies, and the sessions that have a socket."""
    status = json.loads(rig.cli("status", "--json").stdout)
    return status["counters"]["early_replies"], status["services"][0]["live"]


def kill_when_acknowledged(rig, process):
    """Output that is in flight at the crash would need a socket."""
    def send_queues():
        return [line.split()[2] for line in rig.net.host.run("ss", "-Htn").splitlines()]

    wait_until(lambda: set(send_queues()) == {"0"}, "the peers' last ACKs")
    process.kill()
    rig.wait_status(live=0)


def wait_for_input(rig, size):
    wait_until(lambda: rig.status()["uncommitted_bytes"] >= size, "the filter's copy")


class EarlyBed:
    """REQUIRES: the daemon runs. `connect` makes a Terminal."""

    def __init__(self, rig, *flags, address=HOST, connect=None):
        self.rig, self.flags, self.address = rig, flags, address
        self.connect = connect or (lambda: rig.terminal(address))
        self.halt = rig.dir / "halt"
        self.gateway = rig.start_gateway(*flags, address=address, workers=1)
        self.crowd = [self.connect() for _ in range(CROWD)]
        for each in self.crowd:
            each.send()
        for each in self.crowd:
            each.receive_all()

    def meet_outage(self, terminal=None, size=64, reply=64):
        """Kills the gateway, and returns a terminal whose second request is waiting."""
        terminal = terminal or self.connect()
        terminal.exchange()
        kill_when_acknowledged(self.rig, self.gateway)
        terminal.send(size, reply)
        wait_for_input(self.rig, 1)
        return terminal

    def start(self, halts=True, **faults):
        """tests/server/faults.cpp lists the faults."""
        self.halt.touch() if halts else self.halt.unlink(missing_ok=True)
        faults = {f"FAULT_{name.upper()}": str(value) for name, value in faults.items()}
        self.gateway = self.rig.spawn(
            program("holdfast-gateway-halting"), "--listen", endpoint(self.address), "--dir",
            self.rig.dir / "store", "--workers", "1", *self.flags,
            env={"HALTED_CLOCK": str(self.halt), **faults})

    def finish(self, *terminals):
        """Lets the splices begin, and sees that the sessions go on."""
        self.halt.unlink(missing_ok=True)
        self.rig.wait_status(held=0)
        for each in terminals:
            each.exchange(100_000, 100_000)
        for each in self.crowd[::50]:
            each.exchange()

"""Bad releases under gateway-switch, on one host and in a rollout over five."""
import contextlib
import select
import sys
import threading
from pathlib import Path

import pytest

from harness import Rig, wait_until
from harness.rig import program
from operating import SMALL, echo
from test_switch import Host

THROWING = """
import holdfast, sys
class Throwing(holdfast.Handler):
    def on_resume(self, connection):
        raise RuntimeError("a bad release")
    def on_input(self, connection, data):
        raise RuntimeError("a bad release")
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 if_taken=holdfast.IfTaken.STAND_BY)
sys.exit(holdfast.serve(options, Throwing(), 1))
"""


class BusyHost(Host):
    """It serves with the sound release, and its terminals keep sending `request`."""

    def __init__(self, rig, request, waits=False):
        super().__init__(rig)
        self.waits = waits  # A terminal sends only once it has had its last reply.
        for name in "sound", "resetting", "mute":
            self.write(name, f'exec {program("daemon-release")} {name} {rig.dir}/store')
        rig.start_daemon(top=SMALL)
        assert self.switch("sound") == 0
        self.terminals = [echo(rig.connect()) for _ in range(5)]
        stop = threading.Event()
        sender = threading.Thread(target=self.keep_sending, args=[request, stop])
        sender.start()
        rig.cleanup.callback(sender.join)
        rig.cleanup.callback(stop.set)

    def keep_sending(self, request, stop):
        ready = self.terminals
        while True:
            for each in ready:
                with contextlib.suppress(OSError):
                    each.sendall(request)
            if stop.wait(0.05):
                return
            if self.waits:
                answered = select.select(self.terminals, [], [], 0)[0]
                ready = [each for each in answered if each.recv(len(request))]


def test_a_rollout_stops_at_the_first_host_whose_sessions_are_reset(rig):
    """The release has too low a limit on messages, which the first two hosts' terminals keep to."""
    rigs = [rig] + [rig.cleanup.enter_context(contextlib.closing(Rig())) for _ in range(4)]
    hosts = [BusyHost(each, b"pay\n" if number < 2 else b"a long payment\n")
             for number, each in enumerate(rigs)]
    for number, host in enumerate(hosts):
        # A bad release ends the watch, so a long one costs nothing where it is to be caught.
        if host.switch("resetting", watch=1 if number < 2 else 60) != 0:
            break
    assert [host.programs() for host in hosts] == 2 * [{"resetting"}] + 3 * [{"sound"}]
    reasons = [list(each.status()["resets"]) for each in rigs]
    assert reasons == [[], [], ["message_too_long"], [], []]
    assert len(hosts[2].running) == 2
    echo(rigs[2].connect(), b"a long payment\n")


@pytest.mark.parametrize("waits", [False, True], ids=["pipelining", "waiting"])
def test_a_release_that_takes_requests_and_answers_none_is_taken_back(rig, waits):
    host = BusyHost(rig, b"pay\n", waits)
    wait_until(lambda: rig.status()["totals"]["replies"] > 200, "two seconds of traffic", 120)
    assert host.switch("mute", watch=60) == 1
    assert host.programs() == {"sound"}
    assert rig.status()["resets"] == {}


def test_a_release_that_throws_for_every_session_is_taken_back_with_no_loss(rig):
    host = Host(rig)
    (rig.dir / "throwing.py").write_text(THROWING)
    host.write("throwing", f'export PYTHONPATH={Path(__file__).resolve().parents[2]}/python '
                           f'LD_LIBRARY_PATH={program("../lib")}\n'
                           f"exec {sys.executable} {rig.dir}/throwing.py {rig.dir}/store")
    rig.start_daemon(top=SMALL)
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("throwing", watch=60) == 1
    assert host.programs() == {"sound"}
    terminal.exchange()

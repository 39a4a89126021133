"""The entries of 0.5.0 have no backlog, and its filter cannot ask a peer for one."""
import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import TERMINAL
from harness.network import endpoint
from harness.rig import Rig
from test_shifted_sockets import exchange_all

sys.path.append(str(Path(__file__).parent.parent / "order"))
from tills_and_book import UPSTREAM_PORT, Tills  # noqa: E402

BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()


@contextlib.contextmanager
def old_programs() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(BUILD / "release-0.5.0/build"))
        yield


@pytest.mark.parametrize("first", ["daemon", "gateway"])
def test_the_table_may_be_lost_at_each_step_of_an_upgrade(rig: Rig, first: str) -> None:
    with old_programs():
        running = {"daemon": rig.start_daemon(), "gateway": rig.start_gateway(workers=1)}
    terminals = []
    exchange_all(rig, terminals)
    for part in sorted(running, key=lambda each: each != first):
        running[part].kill()
        rig.start_daemon() if part == "daemon" else rig.start_gateway(workers=1)
        exchange_all(rig, terminals)
        rig.drop_state()
        exchange_all(rig, terminals)


def test_the_daemon_goes_up_and_back_while_requests_wait_for_an_old_gateway(rig: Rig) -> None:
    with old_programs():
        daemon, gateway = rig.start_daemon(), rig.start_gateway("--hang-limit", "0", workers=1)
    terminals = []
    exchange_all(rig, terminals)
    for programs in (contextlib.nullcontext, old_programs):
        gateway.freeze()
        terminals += [rig.terminal() for _ in range(10)]
        for each in terminals:
            each.send()
        assert daemon.terminate() == 0
        with programs():
            daemon = rig.start_daemon()
        gateway.thaw()
        for each in terminals:
            each.receive()
        exchange_all(rig, terminals)


def test_a_new_program_keeps_order_and_deadlines_under_the_old_daemon(rig: Rig) -> None:
    with old_programs():
        tills = Tills(rig, "handler", doubt_seconds=None)
    first, issuer = tills.start_with_issuer()
    tills.start(1)
    payer = tills.call(0)
    payer.ask("hello")
    issuer.ask("hello")
    first.kill()
    payer.say("payment")
    reverser = tills.call(1)
    reverser.say("reversal")
    issuer.say("row 10")
    tills.start(0, endpoint(TERMINAL, UPSTREAM_PORT))
    reverser.hear()
    assert tills.verbs().index("payment") < tills.verbs().index("reversal")
    tills.wait_for("timed-out")

"""A successor that would lose the sessions is refused while its predecessor still serves."""
import json
import shutil
import sys

import pytest
from harness import HOST, wait_until
from harness.network import endpoint
from python_programs import PYTHON
from terminals import connect_all, copy_store, exchange_all, wait_acknowledged
from test_lineage import leave_a_message, start
from test_missing_stores import expect_gateway_refused

HANDLER = """
import holdfast, sys
class Echo(holdfast.Handler):
    def on_input(self, peer, data):
        return len(data)
options = holdfast.ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                                 if_taken=holdfast.IfTaken[sys.argv[3]])
holdfast.Server(options, Echo()).run()
"""


@pytest.mark.parametrize("how", ["STAND_BY", "TAKE_OVER"])
def test_a_handler_does_not_follow_steps_whose_messages_wait(rig, how):
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    handler = rig.spawn(sys.executable, "-c", HANDLER, endpoint(HOST), rig.dir / "store", how,
                        env=PYTHON)
    assert handler.wait() != 0 and "wait for steps" in handler.output()
    assert steps.running()
    rig.wait_status(live=1)
    client.say("more")
    wait_acknowledged(client)


@pytest.mark.parametrize("workers", [1, 2])
def test_an_old_copy_takes_over_from_no_running_gateway(rig, workers):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 5)
    copy_store(rig, gateway, "old")
    exchange_all(terminals)
    wrong = rig.start_gateway("--take-over", workers=workers, store="old", wait=False)
    assert wrong.wait() == 1 and "old copy" in wrong.output()
    exchange_all(terminals)


def start_two_workers(rig):
    gateway = rig.start_gateway(workers=2)
    wait_until(lambda: "serving with 2 of 2" in gateway.output(), "both workers")
    return gateway


def test_an_old_copy_takes_no_store_that_has_been_quiet_since(rig):
    rig.start_daemon()
    gateway = start_two_workers(rig)
    terminals = connect_all(rig, 30)
    store_of = {int(each["peer"].rsplit(":", 1)[1]): each["store_id"]
                for each in json.loads(rig.cli("sessions", "--json").stdout)}
    stores = [store_of[each.socket.getsockname()[1]] for each in terminals]
    copy_store(rig, gateway, "old")
    exchange_all([each for each, store in zip(terminals, stores) if store == stores[0]])
    wrong = rig.start_gateway("--take-over", workers=2, store="old", wait=False)
    assert wrong.wait() == 1 and "old copy" in wrong.output()
    assert "resumed" not in wrong.output()
    exchange_all(terminals)


def test_an_old_copy_serves_with_take_over_once_the_other_has_stopped(rig):
    rig.start_daemon()
    gateway = start_two_workers(rig)
    busy, *idle = connect_all(rig, 10)
    copy_store(rig, gateway, "old")
    busy.exchange()
    gateway.kill()
    expect_gateway_refused(rig, "--take-over", store="old")
    rig.start_gateway("--take-over", "--accept-loss", workers=2, store="old")
    exchange_all(idle)


@pytest.mark.parametrize("flags", [[], ["--standby"], ["--accept-loss"]], ids=str)
def test_a_copy_with_more_workers_does_not_stay_beside_the_running_gateway(rig, flags):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 5)
    copy_store(rig, gateway, "old")
    for _ in range(2):
        expect_gateway_refused(rig, *flags, cause="is being served", store="old")
    exchange_all(terminals)


def test_a_gateway_serves_its_other_stores_while_a_moved_one_is_served_elsewhere(rig):
    rig.start_daemon()
    first = start_two_workers(rig)
    terminals = connect_all(rig, 20)
    assert first.terminate() == 0
    (rig.dir / "second").mkdir()
    shutil.move(rig.dir / "store/store-1", rig.dir / "second/store-0")
    rig.start_gateway(workers=1, store="second")
    for _ in range(2):
        first = rig.start_gateway(workers=2, wait=False)
        wait_until(lambda gateway=first: "serving with 1 of 2" in gateway.output(), "its start")
        exchange_all(terminals)
        first.kill()


def test_a_gateway_serves_its_other_stores_while_a_copy_of_one_is_served_elsewhere(rig):
    rig.start_daemon()
    first = start_two_workers(rig)
    terminals = connect_all(rig, 20)
    assert first.terminate() == 0
    (rig.dir / "second").mkdir()
    shutil.copytree(rig.dir / "store/store-1", rig.dir / "second/store-0")
    rig.start_gateway(workers=1, store="second")
    first = rig.start_gateway(workers=2, wait=False)
    wait_until(lambda: "serving with 1 of 2" in first.output(), "its start")
    exchange_all(terminals)


@pytest.mark.parametrize("flags", [[], ["--accept-loss"]], ids=str)
def test_a_takeover_on_a_copy_that_lacks_a_store_takes_nothing(rig, flags):
    rig.start_daemon()
    gateway = start_two_workers(rig)
    terminals = connect_all(rig, 20)
    gateway.freeze()  # So that the copy has its store's last change.
    shutil.copytree(rig.dir / "store", rig.dir / "old", ignore=shutil.ignore_patterns("store-1"))
    expect_gateway_refused(rig, "--take-over", *flags, store="old")
    gateway.thaw()
    exchange_all(terminals)

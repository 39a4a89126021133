"""Sessions and stores go from release 0.6.0 to this one and back, unless they are a worker's."""
import shutil
import sys
from pathlib import Path

import pytest
from harness import HOST
from harness.network import endpoint
from test_from_0_5_0 import BUILD, go_up_and_back

STEPS = Path(__file__).parents[1] / "steps"
sys.path.append(str(STEPS))
from script_bed import (PYTHON, UPSTREAM, Gate, ScriptBed, accept_lines,  # noqa: E402
                        listen_upstream, wait_acknowledged)
from test_gateway import Switch  # noqa: E402

sys.path.append(str(STEPS.parent / "server"))
from terminals import MANY_IDLE, connect_all, exchange_all, wait_shelved  # noqa: E402

RELEASE = BUILD / "release-0.6.0"
OLD = RELEASE / "build"
OLD_PYTHON = {"PYTHONPATH": str(RELEASE / "python"), "LD_LIBRARY_PATH": str(OLD / "lib")}


@pytest.mark.parametrize("order", ["daemon gateway", "gateway daemon"])
def test_a_busy_host_loses_no_session(rig, order):
    go_up_and_back(rig, OLD, order, order)


@pytest.mark.parametrize("daemon", [OLD, BUILD], ids=["old", "new"])
def test_steps_keep_their_sessions_rows_and_waiting_messages(rig, daemon, monkeypatch):
    libraries = iter([OLD_PYTHON, PYTHON, OLD_PYTHON, PYTHON])
    listener = listen_upstream(rig)
    monkeypatch.setenv("HOLDFAST_BUILD_DIR", str(daemon))
    bed = ScriptBed(rig, spawn=lambda *rest: rig.spawn(
        sys.executable, STEPS / "script.py", *rest, env=next(libraries)))
    upstream, client = accept_lines(listener), bed.client()
    assert upstream.hear() == "hello 0"
    for number in range(3):
        client.ask(f"put row {number} 3600000;setstate s{number}")
        gate = Gate(bed, f"gate-{number}")
        client.say(f"{gate};get row", "state", "send up x")
        gate.wait_reached()
        wait_acknowledged(client)
        bed.process.kill()
        gate.open()
        bed.start()
        assert client.hear() == f"ok;{number}"
        assert (client.hear(), client.hear(), upstream.hear()) == (f"s{number}", "1", "x")
    assert not any(rig.status()["resets"].values())


def test_a_store_with_shelves_goes_back_only_after_an_orderly_stop(rig):
    def start(build, **options):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("HOLDFAST_BUILD_DIR", str(build))
            return rig.start_gateway(workers=1, **options)

    rig.start_daemon()
    gateway = start(OLD)
    terminals = connect_all(rig, MANY_IDLE)
    gateway.kill()
    gateway = start(BUILD)
    wait_shelved(rig, terminals[0])
    gateway.kill()
    refused = start(OLD, wait=False)
    assert refused.wait(60) != 0 and "the store has format version 4" in refused.output()

    gateway = start(BUILD)
    exchange_all(terminals[::3])
    assert gateway.terminate() == 0
    start(OLD)
    exchange_all(terminals)
    assert not any(rig.status()["resets"].values())


def test_that_release_refuses_a_workers_store_and_its_sessions_stay_held(rig):
    switch, store = Switch(rig, 1), rig.dir / "worker-0"

    def kill_and_try_the_release():
        switch.pay_and_approve(switch.terminals)
        switch.kill(0)
        refused = rig.spawn(sys.executable, STEPS / "script.py", endpoint(HOST), store, UPSTREAM,
                            env=OLD_PYTHON)
        assert refused.wait(60) != 0 and "the store has format version 4" in refused.output()

    kill_and_try_the_release()
    shutil.rmtree(store / "mirror")
    switch.start(0)
    kill_and_try_the_release()
    assert (store / "mirror/identity").read_bytes() == (store / "identity").read_bytes()
    switch.start(0)
    switch.pay_and_approve(switch.terminals)
    assert not any(rig.status()["resets"].values())

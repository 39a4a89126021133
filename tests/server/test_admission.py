"""The gateway's stores are admitted or refused together, and an acceptance serves one start."""
import os
import shutil
import signal
import time

import pytest
from harness import wait_until
from harness.rig import Rig
from terminals import connect_all, copy_store, exchange_all, survives
from test_missing_stores import expect_gateway_refused, start_serving


def test_a_quiet_store_does_not_act_beside_one_that_is_an_old_copy(rig: Rig) -> None:
    rig.start_daemon()
    gateway = start_serving(rig)
    terminals = connect_all(rig, 20)
    copy_store(rig, gateway, "old")
    terminals[0].exchange()
    expect_gateway_refused(rig, "--dry-run", store="old")
    gateway.kill()
    for flags in ([], ["--standby"], ["--take-over"], ["--dry-run"]):
        assert "--accept-loss" in expect_gateway_refused(rig, *flags, workers=3, store="old")
    assert rig.start_gateway("--dry-run", "--accept-loss", store="old", wait=False).wait() == 0
    start_serving(rig)
    exchange_all(terminals)


def test_a_protected_store_is_refused_under_plain(rig: Rig) -> None:
    rig.start_daemon()
    gateway = start_serving(rig)
    terminals = connect_all(rig, 10)
    for how in ("--standby", "--take-over"):
        successor = rig.start_gateway("--plain", "--accept-loss", how, wait=False)
        assert successor.wait() == 1 and "protected sessions" in successor.output()
    gateway.kill()
    expect_gateway_refused(rig, "--plain", cause="protected sessions")
    gateway = start_serving(rig)
    exchange_all(terminals)
    gateway.kill()
    start_serving(rig, "--plain", "--accept-loss")
    assert not any(survives(each) for each in terminals)
    connect_all(rig, 10)


def test_an_option_that_was_left_in_accepts_no_later_loss(rig: Rig) -> None:
    rig.start_daemon()
    began = time.time_ns() // 1000
    gateway = start_serving(rig, "--accept-loss", workers=1)
    copy_store(rig, gateway, "old")
    connect_all(rig, 1)
    gateway.kill()
    (rig.dir / "store").rename(rig.dir / "real")
    (rig.dir / "old").rename(rig.dir / "store")
    (records,) = rig.socket_path.parent.glob("*.records")
    with records.open("r+b") as file:  # An hour passes. A mark's key ends with half of its kind.
        file.seek(file.read(4096).index(b"CAFH") + 4)
        file.write((began - 3_600_000_000).to_bytes(8, "little"))
    for flags in ([], ["--dry-run"]):
        expect_gateway_refused(rig, "--accept-loss", *flags, workers=1)
    expect_gateway_refused(rig, workers=1)
    start_serving(rig, "--accept-loss", workers=1)


@pytest.mark.parametrize("needed", [False, True])
def test_an_acceptance_does_not_cover_a_workers_restart(rig: Rig, needed: bool) -> None:
    rig.start_daemon()
    gateway = start_serving(rig, workers=1)
    copy_store(rig, gateway, "old")
    copy_store(rig, gateway, "restored")
    connect_all(rig, 1)
    gateway.kill()
    name = "restored" if needed else "store"
    gateway = start_serving(rig, "--accept-loss", workers=1, store=name)
    assert ("no store needs it" in gateway.output()) != needed
    assert ("accepting the loss" in gateway.output()) == needed
    terminals = connect_all(rig, 3)

    store = rig.dir / name / "store-0"
    gateway.freeze()
    os.kill(gateway.children()[0], signal.SIGKILL)
    store.rename(rig.dir / "real")
    (rig.dir / "old/store-0").rename(store)
    gateway.thaw()
    gateway.wait_for("cannot serve")
    gateway.kill()
    shutil.rmtree(store)
    (rig.dir / "real").rename(store)
    start_serving(rig, workers=1, store=name)
    exchange_all(terminals)


def test_the_verdict_waits_for_a_daemon_that_is_away(rig: Rig) -> None:
    daemon = rig.start_daemon()
    gateway = start_serving(rig)
    copy_store(rig, gateway, "old")
    terminals = connect_all(rig, 10)
    gateway.kill()
    daemon.kill()
    wrong = rig.start_gateway(store="old", wait=False)
    wrong.wait_for("waiting for the daemon")
    assert wrong.children() == []
    rig.start_daemon()
    wait_until(lambda: not wrong.running(), "the refusal")
    assert "an old copy" in wrong.output()
    start_serving(rig)
    exchange_all(terminals)

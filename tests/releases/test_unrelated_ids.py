"""Earlier releases gave a directory's stores ids that do not follow from one another."""
import shutil

import pytest
from harness.rig import Rig
from test_from_0_3_0 import old_programs


@pytest.mark.parametrize("store", ["store-0", "store-1"])
def test_an_upgraded_directory_that_lacks_a_store_is_refused(rig: Rig, store: str) -> None:
    rig.start_daemon()
    with old_programs():
        gateway = rig.start_gateway()
    gateway.wait_for("serving with 2 of 2")
    terminals = [rig.terminal() for _ in range(20)]
    for each in terminals:
        each.exchange()
    gateway.kill()
    gateway = rig.start_gateway()
    gateway.wait_for("serving with 2 of 2")
    gateway.kill()

    (rig.dir / "store" / store).rename(rig.dir / "mislaid")
    refused = rig.start_gateway(wait=False)
    refused.wait_for(f"{store} cannot serve")
    assert refused.wait() == 1
    (rig.dir / "mislaid").rename(rig.dir / "store" / store)
    rig.start_gateway()
    for each in terminals:
        each.exchange()


def test_a_store_that_a_backup_from_before_the_upgrade_lacks_is_made_again(rig: Rig) -> None:
    def identity() -> bytes:
        return (rig.dir / "store/store-1/identity").read_bytes()

    rig.start_daemon()
    for workers in (1, 2):
        with old_programs():
            gateway = rig.start_gateway(workers=workers)
        gateway.wait_for("serving with")
        assert gateway.terminate() == 0
        if workers == 1:
            shutil.copytree(rig.dir / "store", rig.dir / "backup")
    gateway = rig.start_gateway()
    gateway.wait_for("serving with 2 of 2")
    assert gateway.terminate() == 0
    lost = identity()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "backup").rename(rig.dir / "store")
    gateway = rig.start_gateway("--accept-loss", wait=False)
    assert "store-1: accepting the loss" in gateway.wait_for("serving with 2 of 2")
    assert identity() == lost

"""Bytes that have no second copy. The marked tests ask for more than a store can give today."""
import shutil

import pytest
from harness import wait_until
from terminals import copy_store
from testbed import Bed


@pytest.mark.xfail(reason="K3: the bytes were in the files that were replaced", strict=True)
def test_the_bytes_of_a_record_that_a_restore_loses_reach_the_back_end(rig):
    bed = Bed(rig)
    (rig.dir / "store.hold").touch()
    copy_store(rig, bed.process, "old")
    assert bed.client().ask("record payment", "echo ok") == "ok"
    bed.process.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "old").rename(rig.dir / "store")
    (rig.dir / "store.hold").unlink()
    bed.start()
    assert wait_until(bed.records, "a record") == ["payment"]


def damage_a_row(rig):
    bed = Bed(rig)
    client = bed.client()
    assert client.ask("keep this-one-row", "undelivered") == "1"
    assert bed.process.terminate() == 0
    for log in rig.dir.glob("store/store-0/log-*"):
        log.write_bytes(log.read_bytes().replace(b"this-one-row", b"that-one-row"))
    bed.start()
    return bed


def test_the_application_is_told_of_a_row_that_damage_has_taken(rig):
    bed = damage_a_row(rig)
    assert bed.client().ask("undelivered 0/damage-") == "1"
    bed.crash()
    assert bed.client().ask("undelivered 0/damage-") == "1"


@pytest.mark.xfail(reason="K10: a row is stored once", strict=True)
def test_a_row_survives_damage_to_its_bytes(rig):
    assert damage_a_row(rig).client().ask("settle this-one-row") == "taken"

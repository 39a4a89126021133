"""Bytes that have no second copy. These tests ask for more than a store can give today."""
import re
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


@pytest.mark.xfail(reason="K10: a row is stored once", strict=True)
def test_a_row_survives_damage_to_its_bytes(rig):
    bed = Bed(rig)
    client = bed.client()
    assert client.ask("keep this-one-row", "undelivered") == "1"
    assert bed.process.terminate() == 0
    for log in rig.dir.glob("store/store-0/log-*"):
        log.write_bytes(log.read_bytes().replace(b"this-one-row", b"that-one-row"))
    bed.start()
    assert bed.client().ask("undelivered") == "1"


@pytest.mark.xfail(reason="V8: nothing names the stores that a directory has had", strict=True)
def test_the_records_of_a_store_that_a_backup_lacks_are_reported(rig):
    bed = Bed(rig)
    (rig.dir / "store.hold").touch()
    copy_store(rig, bed.process, "old")
    bed.process.kill()
    bed.start(env={"TWO_WORKERS": "1"})
    clients = [bed.client() for _ in range(40)]
    assert [each.ask("record payment", "echo ok") for each in clients] == ["ok"] * 40
    bed.process.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "old").rename(rig.dir / "store")
    bed.start(env={"TWO_WORKERS": "1"})
    assert sum(map(int, re.findall(r"lacks up to (\d+)", bed.process.output()))) == 40

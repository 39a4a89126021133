"""A directory of serve() that lacks some of the stores that it has had, or has none yet."""
import re
import shutil
import time

import pytest
from harness import expect_reset, wait_until
from terminals import connect_all, copy_store, exchange_all
from testbed import Bed

TWO_WORKERS = {"TWO_WORKERS": "1"}


def pay(bed):
    """Both workers then have records that the back end has not taken."""
    (bed.rig.dir / "store.hold").touch()
    clients = [bed.client() for _ in range(40)]
    assert [each.ask("record payment", "echo ok") for each in clients] == ["ok"] * 40
    bed.process.kill()
    return clients


def delivered(rig):
    """A record that stands for a lost one has no text."""
    path = rig.dir / "store.records"
    return re.findall(r"^\d+ (.*)\n", path.read_text() if path.exists() else "", re.MULTILINE)


@pytest.mark.parametrize("workers", [1, 2])
def test_the_records_and_sessions_of_a_store_that_a_backup_lacks_are_reported(rig, workers):
    bed = Bed(rig)
    assert bed.client().ask("count") == "1"
    copy_store(rig, bed.process, "old")
    bed.process.kill()
    bed.start(env=TWO_WORKERS)
    clients = pay(bed)
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "old").rename(rig.dir / "store")
    (rig.dir / "store.hold").unlink()
    bed.start(env=TWO_WORKERS if workers == 2 else {})
    assert sum(map(int, re.findall(r"lacks up to (\d+)", bed.process.output()))) == 40
    wait_until(lambda: delivered(rig).count("") == 40, "the reports")
    assert [expect_reset(each.socket) for each in clients] == [b""] * 40


@pytest.mark.parametrize("store", ["store-0", "store-1"])
def test_a_mislaid_store_is_reported_and_keeps_its_sessions(rig, store):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env=TWO_WORKERS)
    clients = pay(bed)
    (rig.dir / "store" / store).rename(rig.dir / "mislaid")
    bed.start(env=TWO_WORKERS)
    assert re.search(rf"{store}.*lacks up to [1-9]", bed.process.output())
    assert bed.process.terminate() == 0
    shutil.rmtree(rig.dir / "store" / store)
    (rig.dir / "mislaid").rename(rig.dir / "store" / store)
    bed.start(env=TWO_WORKERS)
    assert [each.ask("count") for each in clients] == ["1"] * 40


def test_the_records_of_a_store_that_took_a_mislaid_ones_place_are_reported(rig):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env=TWO_WORKERS)
    assert bed.process.terminate() == 0
    (rig.dir / "store/store-1").rename(rig.dir / "mislaid")
    bed.start(env=TWO_WORKERS)
    pay(bed)
    shutil.rmtree(rig.dir / "store/store-1")
    (rig.dir / "mislaid").rename(rig.dir / "store/store-1")
    (rig.dir / "store.hold").unlink()
    bed.start(env=TWO_WORKERS)
    wait_until(lambda: sum(each in ("", "payment") for each in delivered(rig)) == 40,
               "each payment or its report")


def test_a_renamed_store_keeps_its_id_to_itself(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=2)
    terminals = connect_all(rig, 20)
    assert gateway.terminate() == 0
    (rig.dir / "store/store-1").rename(rig.dir / "store/store-2")
    for _ in range(2):
        gateway = rig.start_gateway(workers=3)
        exchange_all(terminals)
        assert gateway.terminate() == 0


@pytest.mark.parametrize("stores", [0, 1])
def test_a_refused_gateway_makes_no_store(rig, stores):
    rig.start_daemon()
    if stores:
        assert rig.start_gateway(workers=1).terminate() == 0
    before = set(rig.dir.glob("store/**/*"))
    rig.write_config(service='user = "daemon"')
    rig.cli("reload")
    refused = rig.start_gateway(workers=2, wait=False)
    assert refused.wait() != 0 and "may not own" in refused.output()
    assert set(rig.dir.glob("store/**/*")) == before
    assert (rig.dir / "store").exists() == bool(stores)


def test_a_store_that_was_mislaid_for_long_closes_its_sessions(rig):
    def closed():
        return [each for each in delivered(rig) if each.startswith("closed")]

    bed = Bed(rig, hold_seconds=3)
    bed.process.kill()
    bed.start(env=TWO_WORKERS)
    clients = [bed.client() for _ in range(30)]
    assert [each.ask("count") for each in clients] == ["1"] * 30
    bed.process.kill()
    (rig.dir / "store/store-1").rename(rig.dir / "mislaid")
    rig.cli("reset", "--service", "gateway")
    bed.start(env=TWO_WORKERS)
    others = [bed.client() for _ in range(30)]
    assert [each.ask("count") for each in others] == ["1"] * 30
    bed.process.kill()
    bed.start(env=TWO_WORKERS)
    time.sleep(3.5)  # Over a hold time of serving, and then a batch.
    later = [bed.client() for _ in range(30)]
    assert [each.ask("count") for each in later] == ["1"] * 30
    assert bed.process.terminate() == 0
    before = len(closed())
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "store").mkdir()
    (rig.dir / "mislaid").rename(rig.dir / "store/store-0")
    bed.start()
    wait_until(lambda: len(closed()) > before, "the mislaid store's on_close")

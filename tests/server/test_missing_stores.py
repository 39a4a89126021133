"""A directory of serve() that lacks some of the stores that it has had, or has none yet."""
import re
import shutil

import pytest
from harness import expect_reset, wait_until
from refusals import accept_loss, expect_refusal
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
    accept_loss(rig.dir / "store")
    bed.start(env=TWO_WORKERS if workers == 2 else {})
    assert sum(map(int, re.findall(r"lacks up to (\d+)", bed.process.output()))) == 40
    wait_until(lambda: delivered(rig).count("") == 40, "the reports")
    assert [expect_reset(each.socket) for each in clients] == [b""] * 40


def start_serving(rig, *flags, workers=2, store="store"):
    gateway = rig.start_gateway(*flags, workers=workers, store=store, wait=False)
    gateway.wait_for("serving with")
    return gateway


def expect_gateway_refused(rig, *flags, cause="an old copy", workers=2, store="store"):
    return expect_refusal(rig.dir / store, cause, lambda: rig.start_gateway(
        *flags, workers=workers, store=store, wait=False))


@pytest.mark.parametrize("store", ["store-0", "store-1"])
def test_a_directory_that_lacks_a_store_is_refused_until_that_is_back(rig, store):
    rig.start_daemon()
    gateway = start_serving(rig)
    terminals = connect_all(rig, 30)
    gateway.kill()
    (rig.dir / "store" / store).rename(rig.dir / "mislaid")
    for flags, workers in (([], 1), ([], 3), (["--standby"], 2), (["--dry-run"], 2)):
        assert f"{store} cannot serve" in expect_gateway_refused(rig, *flags, workers=workers)
    (rig.dir / "mislaid").rename(rig.dir / "store" / store)
    start_serving(rig)
    exchange_all(terminals)


def test_a_store_may_be_deleted_once_its_loss_is_accepted(rig):
    rig.start_daemon()
    assert start_serving(rig).terminate() == 0
    shutil.rmtree(rig.dir / "store/store-1")
    expect_gateway_refused(rig)
    accept_loss(rig.dir / "store")
    for workers in (1, 2, 2):
        gateway = start_serving(rig, workers=workers)
        assert f"serving with {workers} of {workers}" in gateway.output()
        assert gateway.terminate() == 0


def test_a_store_can_be_moved_to_a_second_gateway(rig):
    rig.start_daemon()
    first = start_serving(rig)
    terminals = connect_all(rig, 20)
    assert first.terminate() == 0
    (rig.dir / "second").mkdir()
    (rig.dir / "store/store-1").rename(rig.dir / "second/store-0")
    expect_gateway_refused(rig)
    start_serving(rig, workers=1, store="second")
    start_serving(rig, workers=1)
    exchange_all(terminals)


def test_the_records_of_a_store_that_took_a_mislaid_ones_place_are_reported(rig):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env=TWO_WORKERS)
    assert bed.process.terminate() == 0
    (rig.dir / "store/store-1").rename(rig.dir / "mislaid")
    accept_loss(rig.dir / "store")
    bed.start(env=TWO_WORKERS)
    pay(bed)
    shutil.rmtree(rig.dir / "store/store-1")
    (rig.dir / "mislaid").rename(rig.dir / "store/store-1")
    (rig.dir / "store.hold").unlink()
    accept_loss(rig.dir / "store")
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

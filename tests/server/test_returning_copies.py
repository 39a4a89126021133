"""The paths of a store come to lead to other files, which must not pass for the store's."""
import shutil
import subprocess

import pytest
from harness import wait_until
from refusals import accept_loss
from terminals import connect_all, copy_store, exchange_all
from test_lineage import serve_once, stop_with_no_session
from test_mirror import Shop


@pytest.mark.parametrize("plain", [False, True])
def test_a_clean_stop_does_not_prefer_an_abandoned_mirror_that_has_returned(rig, plain):
    def rows():
        return rig.cli("store", "rows", rig.dir / "store").stdout

    shop = Shop(rig)
    shop.env |= {"FLAW": "plain"} if plain else {}
    shop.start()
    shop.pay()
    shop.process.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    shop.start()
    shop.pay()
    for _ in range(200):
        shop.clients[-1].ask("count")
    shop.process.kill()
    (rig.dir / "twin").rename(rig.dir / "abandoned")
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "backup").rename(rig.dir / "store")
    accept_loss(rig.dir / "store")
    shop.start()
    shop.pay()
    wait_until(lambda: "row-2." in rows(), "the row")
    (rig.dir / "twin").rename(rig.dir / "hidden")
    (rig.dir / "abandoned").rename(rig.dir / "twin")
    assert shop.process.terminate() == 0
    assert "row-2." in rows() and "row-1." not in rows()


@pytest.mark.parametrize("restored", [False, True])
def test_a_plain_store_that_overtakes_its_old_mirror_overwrites_only_its_own_past(rig, restored):
    shop = Shop(rig)
    shop.env |= {"FLAW": "plain"}
    shop.start()
    shop.pay()
    shop.process.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    shop.start()
    shop.pay(3)
    shop.process.kill()
    (rig.dir / "twin").rename(rig.dir / "away")
    if restored:
        shutil.rmtree(rig.dir / "store")
        (rig.dir / "backup").rename(rig.dir / "store")
    for _ in range(2):
        shop.start()
        shop.pay()
        for _ in range(100):
            shop.clients[-1].ask("count")
        shop.process.kill()
    (rig.dir / "twin").rename(rig.dir / "hidden")
    (rig.dir / "away").rename(rig.dir / "twin")
    shop.spawn()
    shop.process.wait_for("without the other" if restored else "was repaired")
    kept = b"".join(each.read_bytes() for each in rig.dir.glob("twin/store-0/*"))
    assert b"payment-3" in kept


def test_a_start_copies_no_file_that_a_backup_of_hard_links_shares(rig):
    rig.start_daemon()
    stop_with_no_session(rig)
    subprocess.run(["cp", "-al", "store", "backup"], cwd=rig.dir, check=True)
    serve_once(rig, "store")
    for name in ("log-0", "log-1", "pieces", "mirror/log-0"):
        assert (rig.dir / "store" / name).samefile(rig.dir / "backup" / name)


def test_verify_names_a_file_that_both_copies_share_until_a_start_has_parted_them(rig):
    rig.start_daemon()
    stop_with_no_session(rig)
    (rig.dir / "store/mirror/log-0").unlink()
    (rig.dir / "store/mirror/log-0").hardlink_to(rig.dir / "store/log-0")
    verdict = rig.cli("store", "verify", rig.dir / "store", check=False)
    assert verdict.returncode == 1 and "log-0: it is a link" in verdict.stderr
    serve_once(rig, "store")
    rig.cli("store", "verify", rig.dir / "store")


def test_a_shared_mirror_lets_no_old_directory_take_over(rig):
    mirror = ("--mirror", str(rig.dir / "twin"))
    rig.start_daemon()
    gateway = rig.start_gateway(*mirror, workers=1)
    gateway.wait_for("serving with")
    copy_store(rig, gateway, "old")
    terminals = connect_all(rig, 2)
    wrong = rig.start_gateway("--take-over", *mirror, workers=1, store="old", wait=False)
    assert wrong.wait() == 1 and "the mirror is in use" in wrong.output()
    exchange_all(terminals)

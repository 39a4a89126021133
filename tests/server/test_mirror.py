"""Whatever happens to one of a store's two copies, nothing that was acknowledged is lost."""
import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import HOST, wait_until
from harness.network import endpoint
from harness.rig import program
from terminals import connect_all, exchange_all
from testbed import Client


class Shop:
    """The testbed, with payments that wait for the back end, each with a row and a session."""

    def __init__(self, rig, mirror="twin", daemon=None):
        self.rig, self.clients = rig, []
        self.env = {"MIRROR": str(rig.dir / mirror)} if mirror else {}
        self.daemon = daemon or rig.start_daemon()
        (rig.dir / "store.hold").touch()

    def spawn(self, *wrapper, **env):
        self.process = self.rig.spawn(*wrapper, program("holdfast-testbed"), endpoint(HOST),
                                      self.rig.dir / "store", env=self.env | env)

    def start(self, *wrapper, **env):
        self.spawn(*wrapper, **env)
        self.process.wait_for("serving with")

    def pay(self, count=1):
        for _ in range(count):
            number = len(self.clients)
            self.clients.append(Client(self.rig.connect()))
            assert self.clients[-1].ask(f"record payment-{number}", f"keep row-{number}.",
                                        "echo ok") == "ok"

    def expect_everything(self):
        for number, client in enumerate(self.clients):
            assert client.ask(f"settle row-{number}.") == "taken"
        assert {client.ask("undelivered") for client in self.clients} == {"0"}  # No loss reported.
        (self.rig.dir / "store.hold").unlink()
        books = self.rig.dir / "store.records"
        wait_until(lambda: books.exists() and books.read_text().count("\n") >= len(self.clients),
                   "the records")
        assert sorted(line.split(" ", 1)[1] for line in books.read_text().splitlines()) == sorted(
            f"payment-{number}" for number in range(len(self.clients)))


def spoil(copy):
    logs = [log for log in copy.glob("log-*") if b"row-" in log.read_bytes()]
    assert logs
    for file in [*logs, *copy.glob("records-*")]:
        file.write_bytes(file.read_bytes().replace(b"row-", b"raw-").replace(b"paym", b"pawm"))


@pytest.mark.parametrize("order", [(".", "mirror"), ("mirror", ".")])
def test_by_default_damage_to_one_copy_after_the_other_loses_nothing(rig, order):
    shop = Shop(rig, mirror=None)
    shop.start()
    for copy in order:
        shop.pay(3)
        shop.process.kill()
        spoil(rig.dir / "store/store-0" / copy)
        shop.start()
        shop.process.wait_for("was repaired")
    shop.expect_everything()


@pytest.mark.parametrize("loss", ["restored", "deleted"])
@pytest.mark.parametrize("lost, other", [("store", "twin"), ("twin", "store")])
def test_a_copy_from_before_more_workers_or_none_at_all_loses_nothing(rig, loss, lost, other):
    shop = Shop(rig)
    shop.start()
    shop.pay()
    shop.process.kill()
    shutil.copytree(rig.dir / lost, rig.dir / "backup")
    shop.start(TWO_WORKERS="1")
    shop.pay(16)
    shop.process.kill()
    shutil.rmtree(rig.dir / lost)
    if loss == "restored":
        (rig.dir / "backup").rename(rig.dir / lost)
    shop.start()
    shop.process.kill()
    shutil.rmtree(rig.dir / other)
    shop.start()
    shop.expect_everything()


def test_a_failed_copy_raises_an_alert_until_a_restart_has_made_it_again(rig):
    shop = Shop(rig)
    shop.start()
    shop.pay()
    assert rig.status()["failed_store_copies"] == 0
    (rig.dir / "twin").rename(rig.dir / "failed")
    (rig.dir / "twin").touch()
    for _ in range(2):
        shop.pay()
        shop.process.wait_for("twin/store-0 has failed")
        rig.wait_status(failed_store_copies=1)
        assert "lost one of their two copies" in rig.cli("status").stdout
        shop.process.kill()
        shop.start()
    shop.process.kill()
    (rig.dir / "twin").unlink()
    shop.start()
    shop.pay()
    rig.wait_status(failed_store_copies=0)
    shop.process.kill()
    shutil.rmtree(rig.dir / "store")
    shop.start()
    shop.expect_everything()


def test_a_failed_copy_is_made_again_once_its_disk_is_back_and_then_outlives_the_other(rig):
    def on_twin(command):
        rig.net.host.run("nsenter", "--mount", "--target", str(shop.process.pid), "sh", "-ec",
                         command.format(rig.dir / "twin"))

    shop = Shop(rig)
    (rig.dir / "twin").mkdir()
    shop.start("unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none "$MIRROR"; exec "$0" "$@"')
    shop.pay()
    on_twin("umount -l {}")
    shop.pay(2)
    rig.wait_status(failed_store_copies=1)
    on_twin("mount -t tmpfs none {}")
    wait_until(lambda: "was made again" in shop.process.output(), "the copy", 60)
    rig.wait_status(failed_store_copies=0)
    shop.pay()
    shop.process.freeze()
    on_twin("cp -a {0} {0}.kept")
    shop.process.kill()
    assert not any((rig.dir / "twin").iterdir())
    (rig.dir / "twin.kept").rename(rig.dir / "twin")
    shutil.rmtree(rig.dir / "store")
    shop.start()
    shop.expect_everything()


def test_a_failed_copy_is_refused_although_the_power_fails_at_once(rig):
    library = Path(os.environ["HOLDFAST_BUILD_DIR"], "lib/libsynced-marks.so").resolve()
    rig.write_config()
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", rig.config_path,
                       env={"LD_PRELOAD": str(library)})
    wait_until(lambda: "is serving" in daemon.output(), "the daemon", 60)
    shop = Shop(rig, daemon=daemon)
    shop.start()
    shop.pay()
    (rig.dir / "twin").rename(rig.dir / "failed")
    assert shop.clients[0].ask("record one", "echo ok") == "ok"  # This may still reach both.
    assert shop.clients[0].ask("record two", "echo ok") == "ok"
    shop.process.kill()
    shop.daemon.kill()
    (records,) = rig.socket_path.parent.glob("*.records")
    records.unlink()
    for saved in rig.dir.glob("*/*.synced"):
        saved.with_suffix(".marks").write_bytes(saved.read_bytes())
    (rig.dir / "failed").rename(rig.dir / "twin")
    (rig.dir / "store").rename(rig.dir / "not mounted")
    rig.start_daemon()
    shop.spawn()
    shop.process.wait_for("Nothing was changed")


def test_nothing_is_answered_without_a_copy_until_the_daemon_has_saved_its_failure(rig):
    shop = Shop(rig)
    shop.start()
    shop.pay()
    shop.daemon.freeze()
    (rig.dir / "twin").rename(rig.dir / "failed")
    with ThreadPoolExecutor(1) as pool:
        # The first may still reach both copies.
        answers = pool.submit(lambda: [shop.clients[0].ask("keep more", "echo ok") for _ in "12"])
        is_answered = bool(wait([answers], 5).done)
        shop.daemon.thaw()
        assert not is_answered
        assert answers.result() == ["ok", "ok"]


def test_a_mirror_whose_own_disk_is_full_does_not_stop_the_service(rig):
    shop = Shop(rig)
    (rig.dir / "twin").mkdir()
    shop.start("unshare", "--mount", "sh", "-ec",
               'mount -t tmpfs -o size=256k none "$MIRROR"; exec "$0" "$@"')
    shop.pay()
    assert shop.clients[0].ask("record " + "x" * 300_000, "echo ok") == "ok"
    shop.process.wait_for("No space left on device")
    rig.wait_status(failed_store_copies=1)


def test_a_start_serves_from_the_mirror_if_the_directorys_disk_takes_no_writes(rig):
    shop = Shop(rig)
    shop.start()
    shop.pay()
    shop.process.kill()
    shop.start("unshare", "--mount", "sh", "-ec", 'mount -o bind,ro "$2" "$2"; exec "$0" "$@"')
    shop.pay()
    rig.wait_status(failed_store_copies=1)
    shop.process.kill()
    shop.start()
    shop.process.wait_for("store/store-0 was repaired")
    shop.expect_everything()


@pytest.mark.parametrize("successor", ["--standby", "--take-over"])
def test_a_successor_keeps_both_copies(rig, successor):
    mirror = ("--mirror", str(rig.dir / "twin"))
    rig.start_daemon()
    first = rig.start_gateway(*mirror)
    first.wait_for("serving with")
    terminals = connect_all(rig, 8)
    if successor == "--take-over":
        first.freeze()
    second = rig.start_gateway(successor, *mirror, wait=False)
    second.wait_for("standing by" if successor == "--standby" else "serving with")
    first.kill()
    exchange_all(terminals)
    second.kill()
    shutil.rmtree(rig.dir / "store")
    rig.start_gateway(*mirror)
    exchange_all(terminals)


@pytest.mark.parametrize("elsewhere", [False, True])
def test_an_upgrade_a_rollback_and_an_upgrade_leave_a_current_mirror(rig, elsewhere):
    mirror = ("--mirror", str(rig.dir / "twin")) * elsewhere
    rig.start_daemon()
    terminals = []
    for _ in range(2):
        old = rig.spawn(program("../release-0.4.0/build/bin/holdfast-gateway"), "--listen",
                        endpoint(HOST), "--dir", rig.dir / "store", "--workers", "2")
        old.wait_for("serving with")
        terminals += connect_all(rig, 6)
        exchange_all(terminals)
        old.kill()
        new = rig.start_gateway(*mirror)
        new.wait_for("serving with")
        exchange_all(terminals[:1])
        new.kill()
    for log in rig.dir.glob("store/store-*/log-*"):
        log.unlink()
    rig.start_gateway(*mirror)
    exchange_all(terminals)


def test_no_mirror_keeps_none_and_erases_the_one_that_was_there(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 2)
    assert (rig.dir / "store/store-0/mirror/log-0").exists()
    gateway.kill()
    rig.start_gateway("--no-mirror", workers=1)
    exchange_all(terminals)
    assert not (rig.dir / "store/store-0/mirror").exists()


@pytest.mark.parametrize("mirror, words", [
    ("store", "must be apart"), ("store/inside/", "must be apart"), ("link", "must be apart"),
    ("other", "hold different stores")])
def test_a_wrong_mirror_is_refused_and_costs_no_session(rig, mirror, words):
    rig.start_daemon()
    other = rig.start_gateway("--plain", store="other")
    other.wait_for("serving with")
    assert other.terminate() == 0
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 2)
    gateway.kill()
    (rig.dir / "link").symlink_to("store")
    refused = rig.start_gateway("--mirror", f"{rig.dir}/{mirror}", wait=False)
    assert refused.wait() == 1 and words in refused.output()
    rig.start_gateway()
    exchange_all(terminals)

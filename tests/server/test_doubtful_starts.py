"""Starts for which nothing shows that the store is the right one."""
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import HOST, wait_until
from harness.rig import endpoint, program
from refusals import accept_loss, expect_refusal
from terminals import connect_all, exchange_all
from test_mirror import Shop
from test_missing_stores import expect_gateway_refused, start_serving

NOBODY = 65534


def test_an_empty_directory_is_refused_while_nobody_serves_the_real_one(rig):
    rig.start_daemon()
    gateway = start_serving(rig)
    terminals = connect_all(rig, 6)
    gateway.kill()
    rig.wait_status(held=6)
    for flags in ([], ["--standby"]):
        expect_gateway_refused(rig, *flags, cause="nobody is serving", store="mistyped")
    assert not (rig.dir / "mistyped").exists()
    start_serving(rig)
    exchange_all(terminals)


@pytest.mark.parametrize("role", ["--standby", "--take-over"])
def test_a_successor_with_an_empty_directory_makes_no_store(rig, role):
    rig.start_daemon()
    start_serving(rig)
    terminals = connect_all(rig, 2)
    expect_gateway_refused(rig, role, cause="it has no store", store="mistyped")
    exchange_all(terminals)


@pytest.mark.parametrize("back", ["store", "backup"])
def test_a_store_that_was_given_up_for_an_empty_directory_needs_an_acceptance_to_return(rig, back):
    def swap():
        for old, new in (("store", "aside"), ("hidden", "store"), ("aside", "hidden")):
            (rig.dir / old).rename(rig.dir / new)

    rig.start_daemon()
    assert start_serving(rig).terminate() == 0
    if back == "backup":
        shutil.copytree(rig.dir / "store", rig.dir / "backup")
        assert start_serving(rig).terminate() == 0
        shutil.copytree(rig.dir / "backup", rig.dir / "store", dirs_exist_ok=True)
    (rig.dir / "hidden").mkdir()
    replaced = "served in its place"
    for cause in ("nobody is serving", "old copy" if back == "backup" else replaced, replaced):
        swap()
        expect_gateway_refused(rig, cause=cause)
        accept_loss(rig.dir / "store")
        gateway = start_serving(rig)
        connect_all(rig, 1)
        assert gateway.terminate() == 0


def test_an_empty_directory_that_never_acted_is_given_up_when_the_real_store_returns(rig):
    rig.start_daemon()
    assert start_serving(rig).terminate() == 0
    assert start_serving(rig, "--accept-loss", store="empty").terminate() == 0
    gateway = start_serving(rig)
    assert "serving with 2 of 2" in gateway.output() and gateway.terminate() == 0
    expect_gateway_refused(rig, cause="served in its place", store="empty")


def test_a_standby_spends_an_acceptance(rig):
    rig.start_daemon()
    start_serving(rig)
    accept_loss(rig.dir / "store")
    assert "accepts nothing" in rig.start_gateway("--standby", wait=False).wait_for("standing by")
    assert not (rig.dir / "store/accept-loss").exists()


def test_an_acceptance_that_comes_with_a_backup_counts_for_nothing(rig):
    rig.start_daemon()
    assert start_serving(rig).terminate() == 0
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    accept_loss(rig.dir / "backup")
    os.utime(rig.dir / "backup/accept-loss", (0, 0))  # A copy keeps the time of its original.
    assert start_serving(rig).terminate() == 0
    expect_gateway_refused(rig, store="backup")
    accept_loss(rig.dir / "backup")
    start_serving(rig, store="backup")


def test_a_worker_makes_no_new_store_in_place_of_one_that_has_vanished(rig):
    rig.start_daemon()
    assert start_serving(rig, workers=1).terminate() == 0
    gateway = start_serving(rig, workers=1)
    terminals = connect_all(rig, 2)
    gateway.freeze()
    os.kill(gateway.children()[0], signal.SIGKILL)
    (rig.dir / "store/store-0").rename(rig.dir / "mislaid")
    gateway.thaw()
    gateway.wait_for("cannot serve")
    gateway.kill()
    (rig.dir / "found").mkdir()
    (rig.dir / "mislaid").rename(rig.dir / "found/store-0")
    start_serving(rig, workers=1, store="found")
    exchange_all(terminals)


def test_a_first_plain_start_needs_the_daemon_or_an_acceptance(rig):
    daemon = rig.start_daemon()
    assert start_serving(rig).terminate() == 0
    assert daemon.terminate() == 0
    expect_gateway_refused(rig, "--plain", cause="no daemon answers")
    accept_loss(rig.dir / "store")
    for _ in range(2):
        assert start_serving(rig, "--plain").terminate() == 0


@pytest.mark.parametrize("restored", [False, True])
def test_an_accepted_plain_start_without_the_daemon_outdates_earlier_backups(rig, restored):
    daemon = rig.start_daemon()
    assert start_serving(rig).terminate() == 0
    assert daemon.terminate() == 0
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    accept_loss(rig.dir / "store")
    assert start_serving(rig, "--plain").terminate() == 0
    rig.start_daemon()
    if restored:
        shutil.rmtree(rig.dir / "store")
        (rig.dir / "backup").rename(rig.dir / "store")
        expect_gateway_refused(rig, cause="it is an old copy")
        accept_loss(rig.dir / "store")
    for _ in range(2):
        assert start_serving(rig).terminate() == 0


def require_birth_times(rig):
    if rig.net.host.run("stat", "--format=%W", str(rig.dir)).strip() == "0":
        pytest.skip("this file system keeps no birth times")


def serve_plain_after_a_backup(rig, *wrapper, store="store"):
    """Gives the traces that an accepted plain start has left."""
    daemon = rig.start_daemon()
    assert start_serving(rig, workers=1).terminate() == 0
    assert daemon.terminate() == 0
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    accept_loss(rig.dir / store)
    plain = rig.spawn(*wrapper, program("holdfast-gateway"), "--listen", endpoint(HOST), "--dir",
                      rig.dir / store, "--workers", "1", "--plain")
    plain.wait_for("serving with")
    assert plain.terminate() == 0
    rig.start_daemon()
    store_id = int.from_bytes((rig.dir / "store/store-0/identity").read_bytes()[16:], "little")
    return [trace for folder in (Path("/dev/shm"), rig.socket_path.parent)
            for trace in folder.glob(f"holdfast-plain-{store_id:016x}*")]


@pytest.mark.parametrize("apart", ["user", "container"])
def test_a_plain_start_of_another_user_or_container_outdates_earlier_backups(rig, apart):
    contained = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /dev/shm; exec "$0" "$@"']
    for trace in serve_plain_after_a_backup(rig, *contained if apart == "container" else []):
        if apart == "user":
            os.chown(trace, NOBODY, NOBODY)
    expect_gateway_refused(rig, cause="it is an old copy", workers=1, store="backup")
    assert start_serving(rig, workers=1).terminate() == 0


def test_another_users_plain_trial_of_a_copy_does_not_outdate_the_real_store(rig):
    require_birth_times(rig)
    traces = serve_plain_after_a_backup(rig, store="backup")
    assert traces
    for trace in traces:
        os.chown(trace, NOBODY, NOBODY)
        rig.cleanup.callback(trace.unlink, missing_ok=True)
    assert start_serving(rig, workers=1).terminate() == 0


def test_a_trace_that_another_user_has_made_up_refuses_nothing(rig):
    traces = serve_plain_after_a_backup(rig)
    assert start_serving(rig, workers=1).terminate() == 0
    assert traces and not any(trace.exists() for trace in traces)
    parts = traces[-1].name.split("-")
    parts[3] = "7" * 16  # The position.
    forged = traces[-1].with_name("-".join(parts))
    forged.touch()
    os.chown(forged, NOBODY, NOBODY)
    assert start_serving(rig, workers=1).terminate() == 0


def test_a_standby_begins_and_ends_the_time_in_which_accept_loss_counts(rig):
    def counts_since():
        (records,) = rig.socket_path.parent.glob("*.records")
        with records.open("rb") as file:  # A mark's key ends with half of its kind.
            return int.from_bytes(file.read(4096).partition(b"CAFH")[2][:8], "little")

    rig.start_daemon()
    start_serving(rig)
    standby = rig.start_gateway("--standby", "--accept-loss", wait=False)
    assert "Take it out" in standby.wait_for("standing by")
    assert counts_since() != 0
    rig.start_gateway("--standby", wait=False).wait_for("standing by")
    assert counts_since() == 0


@pytest.mark.parametrize("stopped", [False, True])
def test_hard_links_to_a_store_are_refused_once_they_lack_records(rig, stopped):
    def start_on_the_backup():
        shop.spawn()
        return shop.process

    shop = Shop(rig, mirror=None)
    shop.start()
    if stopped:
        assert shop.process.terminate() == 0
    subprocess.run(["cp", "-al", "store", "backup"], cwd=rig.dir, check=True)
    if stopped:
        shop.start()
    shop.pay(2)
    wait_until(lambda: list(rig.dir.glob("store/store-0/records-*")), "a records file")
    assert shop.process.terminate() == 0
    (rig.dir / "store").rename(rig.dir / "real")
    (rig.dir / "backup").rename(rig.dir / "store")
    expect_refusal(rig.dir / "store", "lacks whole files", start_on_the_backup)
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "real").rename(rig.dir / "store")
    shop.start()
    shop.expect_everything()


@pytest.mark.parametrize("change", ["detach", "detach alone", "new name", "new name by restart",
                                    "removal", "new name later", "old name again"])
def test_the_marks_outlast_a_change_of_the_daemons(rig, change):
    def configure(text, restart=False):
        nonlocal daemon
        rig.config_path.write_text(text)
        if restart:
            assert daemon.terminate() == 0
            daemon = rig.start_daemon()
        else:
            rig.cli("reload")

    daemon = rig.start_daemon()
    original = rig.config_path.read_text()
    renamed = original.replace('"gateway"', '"renamed"')
    for copy in ("backup", "real"):
        assert start_serving(rig).terminate() == 0
        shutil.copytree(rig.dir / "store", rig.dir / copy)
        if copy == "backup" and change == "old name again":
            configure(renamed, restart=True)
    if change == "detach":
        rig.cli("detach")
        assert daemon.wait() == 0
        rig.start_daemon()
    elif change == "detach alone":
        assert daemon.terminate() == 0
        (saved,) = rig.dir.glob("*/*.marks")
        saved.unlink()  # The gateway has served on, and nobody has saved its marks.
        rig.cli("detach", "--config", rig.config_path)
        rig.start_daemon()
    else:
        if change in ("removal", "new name later"):
            wait_until(lambda: list(rig.dir.glob("*/*.marks")), "saved marks")
            configure(original.partition("[[service]]")[0])
        configure(renamed if "new" in change else original, restart=change != "new name")
    shutil.copytree(rig.dir / "backup", rig.dir / "store", dirs_exist_ok=True)
    expect_gateway_refused(rig)
    shutil.copytree(rig.dir / "real", rig.dir / "store", dirs_exist_ok=True)
    start_serving(rig)


def test_a_retired_neighbours_marks_stay_its_own(rig):
    neighbour = 'address = "127.0.0.2"'
    rig.write_config(service=neighbour)
    daemon = rig.start_daemon()
    retired = rig.start_gateway(address="127.0.0.2", store="retired", wait=False)
    retired.wait_for("serving with")
    assert retired.terminate() == 0 and daemon.terminate() == 0
    rig.config_path.write_text(rig.config_path.read_text().replace('"gateway"', '"other"').replace(
        neighbour, f'address = "{HOST}"'))
    rig.start_daemon()
    expect_gateway_refused(rig, cause="another service", store="retired")
    start_serving(rig)


def test_a_mirror_that_is_still_a_single_servers_is_refused(rig):
    rig.start_daemon()
    assert start_serving(rig, "--mirror", str(rig.dir / "twin"), workers=1).terminate() == 0
    expect_gateway_refused(rig, "--mirror", str(rig.dir / "twin/store-0"), cause="single Server")


def test_a_mirror_is_made_on_its_own_disk_below_a_listed_one_that_is_absent(rig):
    rig.start_daemon()
    (rig.dir / "mnt/twin").mkdir(parents=True)
    (rig.dir / "etc").mkdir()
    (rig.dir / "etc/fstab").write_text(f"/dev/scratch {rig.dir}/mnt auto nofail 0 2\n")
    mounts = f"mount -t tmpfs none {rig.dir}/mnt/twin; mount --bind {rig.dir}/etc /etc"
    gateway = rig.spawn("unshare", "--mount", "sh", "-ec", mounts + '; exec "$0" "$@"',
                        program("holdfast-gateway"), "--listen", endpoint(HOST), "--dir",
                        rig.dir / "store", "--mirror", rig.dir / "mnt/twin", "--workers", "1")
    gateway.wait_for("serving with")
    assert Path(f"/proc/{gateway.pid}/root{rig.dir}/mnt/twin/store-0/log-0").exists()

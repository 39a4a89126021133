"""A reboot, after which the store, the daemon's state_dir or both are copies."""
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from harness.rig import program
from test_lineage import lose_records_file, records_file, refused, serve_once, start, start_accepted
from testbed import Client

MARKS_BYTES = 3968


def replace_by_copy(path):
    """As tar and rsync do."""
    copy = path.with_name("copy")
    shutil.copytree(path, copy)
    shutil.rmtree(path)
    copy.rename(path)


@pytest.mark.parametrize("marks", ["kept", "copied", "lost"])
@pytest.mark.parametrize("store", ["kept", "copied"])
def test_after_a_reboot_only_the_files_that_served_last_are_current(rig, store, marks):
    if rig.net.host.run("stat", "--format=%W", str(rig.dir)).strip() == "0":
        pytest.skip("this file system keeps no birth times")
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    Client(rig.connect()).ask("put row")
    steps.kill()
    assert daemon.terminate() == 0
    records_file(rig).unlink()
    (saved,) = rig.dir.glob("*/*.marks")
    if marks == "copied":
        replace_by_copy(saved.parent)
    elif marks == "lost":
        saved.unlink()
    if store != "kept":
        replace_by_copy(rig.dir / "store")
    rig.start_daemon()
    if store == "kept":
        start(rig).wait_for("DUE current")
    else:
        start_accepted(rig, "store", cause="may be an old copy").wait_for("DUE stale")


@pytest.mark.parametrize("change", [
    "chown -R daemon store && chown -R root store", "chmod -R g+r store",
    "find store -exec touch {} +", "mv store away && mv away store", "cp -al store links"])
def test_a_change_of_attributes_and_a_power_failure_cause_no_refusal(rig, change):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    Client(rig.connect()).ask("put row")
    steps.kill()
    lose_records_file(rig, daemon)
    subprocess.run(change, shell=True, check=True, cwd=rig.dir)
    for path in (rig.dir / "store").rglob("*"):
        os.setxattr(path, "trusted.label", b"new")
    start(rig).wait_for("DUE current")


def test_a_restore_is_detected_after_a_power_failure(rig):
    """The restore is made in place, so only the marks can show it."""
    def present_marks_are_synced():
        """They are followed by their file's birth time and the ports."""
        copies = [each.read_bytes()[:MARKS_BYTES] for each in rig.dir.glob("*/*.synced")]
        return any(len(each) == MARKS_BYTES and each in records_file(rig).read_bytes()
                   for each in copies)

    rig.write_config()
    library = Path(os.environ["HOLDFAST_BUILD_DIR"], "lib/libsynced-marks.so").resolve()
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", rig.config_path,
                       env={"LD_PRELOAD": str(library)})
    wait_until(lambda: "is serving" in daemon.output(), "the daemon", 60)
    serve_once(rig, "store")
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    serve_once(rig, "store")
    wait_until(present_marks_are_synced, "a sync of the marks")
    daemon.kill()
    (saved,) = rig.dir.glob("*/*.marks")
    saved.write_bytes(saved.with_suffix(".synced").read_bytes())
    records_file(rig).unlink()
    shutil.copytree(rig.dir / "backup", rig.dir / "store", dirs_exist_ok=True)
    rig.start_daemon()
    refused(rig, "store", cause="it is an old copy")


def test_a_store_may_be_moved_within_a_boot(rig):
    daemon = rig.start_daemon()
    steps = start(rig)
    client = Client(rig.connect())
    assert client.ask("hello")
    steps.kill()
    replace_by_copy(rig.dir / "store")
    steps = start(rig, "store", "stall")
    assert client.ask("put row")
    steps.kill()
    lose_records_file(rig, daemon)
    start(rig).wait_for("DUE current")

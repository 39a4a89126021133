"""A reboot, after which the store, the daemon's state_dir or both are copies."""
import os
import shutil
from pathlib import Path

import pytest
from harness import wait_until
from harness.rig import program
from test_lineage import lose_records_file, records_file, serve_once, served, start
from testbed import Client

MARKS_BYTES = 3968


def replace_by_copy(path):
    """As tar and rsync do."""
    copy = path.with_name("copy")
    shutil.copytree(path, copy)
    shutil.rmtree(path)
    copy.rename(path)


@pytest.mark.parametrize("store, marks, verdict", [
    ("kept", "kept", "current"), ("kept", "copied", "current"), ("kept", "lost", "current"),
    ("copied", "kept", "current"), ("copied", "copied", "stale"), ("copied", "lost", "stale"),
    ("copied and started plain", "copied", "stale")])
def test_a_copy_of_a_store_is_current_only_if_a_mark_that_is_no_copy_says_so(rig, store, marks,
                                                                             verdict):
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
    if "plain" in store:
        steps = start(rig, "store", "stall", "plain")
        served(rig)
        steps.kill()
    steps = start(rig)
    wait_until(lambda: "DUE" in steps.output(), "the due row")
    assert f"DUE {verdict}" in steps.output()
    assert ("this is a copy" in steps.output()) == (verdict == "stale")


def test_a_restore_is_detected_after_a_power_failure(rig):
    """The restore is made in place, so only the marks can show it."""
    def present_marks_are_synced():
        """They are followed by their file's birth time."""
        copies = [each.read_bytes()[:-16] for each in rig.dir.glob("*/*.synced")]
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
    assert "old copy" in serve_once(rig, "store")


@pytest.mark.xfail(reason="X21: with no mark, a move looks like a restore", strict=False)
def test_a_store_that_is_moved_with_no_mark_is_current(rig):
    daemon = rig.start_daemon()
    serve_once(rig, "store")
    lose_records_file(rig, daemon)
    replace_by_copy(rig.dir / "store")
    assert "this is a copy" not in serve_once(rig, "store")

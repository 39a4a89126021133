"""A host from before release 0.3.0 is sent through that release, and loses nothing meanwhile."""
import json
import shutil
import subprocess
from typing import Any

import pytest

from harness.hooks import EGRESS, Hook
from harness.rig import Rig
from test_from_0_3_0 import ROOT, old_programs


def bpftool(*arguments: object) -> Any:
    return json.loads(subprocess.check_output(["bpftool", "-j", *map(str, arguments)]))


def set_layout(rig: Rig, number: int) -> None:
    """The layout's number is the first byte of the settings in every release."""
    ids = bpftool("prog", "show", "id", Hook(rig, EGRESS).ids()[0])["map_ids"]
    settings, = (each for each in ids
                 if bpftool("map", "show", "id", each).get("name") == "hf_settings")
    entry = "id", settings, "key", 0, 0, 0, 0
    value = bpftool("map", "lookup", *entry)["value"]
    bpftool("map", "update", *entry, "value", number, *value[1:])


def test_a_table_with_the_layout_of_0_2_0_is_refused_and_left_alone(rig: Rig) -> None:
    def state() -> object:
        files = [*rig.dir.glob("control.*"), *(rig.dir / "state").rglob("*")]
        contents = {each: each.read_bytes() for each in files if each.is_file()}
        return Hook(rig, EGRESS).ids(), contents

    with old_programs():
        daemon, gateway = rig.start_daemon(top="max_sessions = 4096\n"), rig.start_gateway()
    terminal = rig.terminal()
    terminal.exchange()
    assert gateway.terminate() == 0
    assert daemon.terminate() == 0
    set_layout(rig, 4)
    before = state()
    for command in ("daemon", "check", "detach"):
        done = rig.cli(command, "--config", rig.config_path, check=False)
        assert done.returncode == 1 and "upgrade to 0.3.0 first" in done.stdout + done.stderr
    assert state() == before
    set_layout(rig, 5)
    rig.start_daemon()
    rig.start_gateway()
    terminal.exchange()


def test_the_directory_of_a_0_2_0_gateway_opens_whole(rig: Rig) -> None:
    """That release's gateway wrote the sample, with two workers and 20 sessions."""
    shutil.unpack_archive(ROOT / "tests/releases/samples/gateway-0.2.0.tar.gz", rig.dir / "store")
    rig.start_daemon()
    trial = rig.start_gateway("--dry-run", wait=False)
    assert trial.wait() == 0
    assert "0 of 20 sessions in 2 stores" in trial.output()  # They are from another boot.
    rig.start_gateway()
    rig.terminal().exchange()


@pytest.mark.parametrize("installed, refused", [("0.1.0", True), ("0.2.0", True), ("0.3.0", False)])
def test_the_packages_refuse_before_they_are_unpacked(installed: str, refused: bool) -> None:
    done = subprocess.run(["sh", ROOT / "packaging/debian/preinst", "upgrade", installed],
                          capture_output=True, text=True)
    assert (done.returncode, "Upgrade to 0.3.0 first" in done.stderr) == (int(refused), refused)

"""Rollout, rollback and upgrades under the main job's load, judged by the drill."""
import os
import shlex
import shutil
from pathlib import Path

import pytest

import drilling
from drilling import Drill, assert_all_survive, broken, fault, main_job

CONFIG = '"$(dirname "$DRILL_STORE")/holdfast.toml"'
HOLDFAST = '"$DRILL_BIN/holdfast"'


@pytest.fixture
def drill(tmp_path):
    return Drill(tmp_path)


def run(at_s, *commands):
    return fault(at_s, "run", command="\n".join(commands))


def expect(condition):
    """A command that fails unless the status `s` and the service `g` meet a Python condition."""
    script = f"import json, sys; s = json.load(sys.stdin); g = s['services'][0]; assert {condition}"
    return f"{HOLDFAST} status --json | /usr/bin/python3 -c {shlex.quote(script + ', s')}"


def serving(condition):
    return f"until {expect(condition)} 2>/dev/null; do sleep 0.5; done"


def assert_nobody_dropped(result):
    """Unprotected sessions are acknowledged early, as plain TCP is, and that is all."""
    assert result["sessions_lost"] == 0 and result["last_answers"] == result["sessions"]
    assert broken(result) <= {1} and result["problems"] == []


def test_upgrade_resize_and_downgrade(drill, tmp_path, monkeypatch):
    # The drill runs the `holdfast` beside it, so this one starts whichever daemon is installed.
    built, beside = drilling.BIN, tmp_path / "bin"
    beside.mkdir()
    for name in ("holdfast-drill", "holdfast-gateway"):
        shutil.copy(built / name, beside)
    os.symlink(built.parent / "lib", tmp_path / "lib")
    os.symlink(built / "holdfast", beside / "installed")
    (beside / "holdfast").write_text(
        f'#!/bin/sh\n[ "$1" = daemon ] && exec {beside}/installed "$@"\n'
        f'exec {built}/holdfast "$@"\n')
    (beside / "holdfast").chmod(0o755)
    monkeypatch.setattr(drilling, "BIN", beside)

    def install(at_s, name):
        return (run(at_s, f"ln -sf {built / name} {beside}/installed")
                + fault(at_s + 1, "daemon-restart"))

    assert_all_survive(drill.run(
        main_job(34)
        + install(1, "holdfast-next-version")
        + run(7, serving("s['table']['layout'] > 1000"))
        + fault(9, "kill", outage_s=1)
        + run(14, f"sed -i '1i max_sessions = 500000' {CONFIG}", f"{HOLDFAST} reload",
              expect("s['table']['capacity'] == 500000"))
        + install(20, "holdfast")
        + run(27, serving("s['table']['layout'] < 1000 and s['counters']['rebuilt'] == 0"))
        + fault(29, "kill"), "--fit"))


def install_release(version, tmp_path, monkeypatch):
    """Has the drill run that release. Returns the command that installs this build in its place."""
    built, beside = drilling.BIN, tmp_path / "bin"
    beside.mkdir()
    shutil.copy(built / "holdfast-drill", beside)
    os.symlink(built.parent / "lib", tmp_path / "lib")
    os.symlink(built.parent / f"release-{version}/build/bin", beside / "installed")
    for name in ("holdfast", "holdfast-gateway"):
        (beside / name).write_text(f'#!/bin/sh\nexec {beside}/installed/{name} "$@"\n')
        (beside / name).chmod(0o755)
    monkeypatch.setattr(drilling, "BIN", beside)
    return f"ln -sfn {built} {beside}/installed"


def test_the_upgrade_from_0_3_0(drill, tmp_path, monkeypatch):
    install = install_release("0.3.0", tmp_path, monkeypatch)
    assert_all_survive(drill.run(
        main_job(20)
        + run(1, expect("s['version'] == '0.3.0'"), install)
        + fault(2, "daemon-restart")
        + run(8, serving("s['version'] != '0.3.0'"))
        + fault(10, "upgrade")
        + fault(15, "kill", outage_s=1, drop_state=True), "--fit"))


def test_the_upgrade_from_0_6_0(drill, tmp_path, monkeypatch):
    install = install_release("0.6.0", tmp_path, monkeypatch)
    assert_all_survive(drill.run(
        main_job(16)
        + run(1, expect("s['version'] == '0.6.0'"), install)
        + fault(2, "daemon-restart")
        + run(7, serving("g['live'] > 0"))
        + fault(8, "upgrade")
        + fault(12, "kill", outage_s=1, drop_state=True), "--fit"))


def test_install_and_remove_on_a_host_of_ordinary_sessions(drill):
    config = ('socket = "$HOLDFAST_SOCKET"\nstate_dir = "$DRILL_STORE.state"\n'
              '[[service]]\nname = "gateway"\nport = 7000')
    assert_nobody_dropped(drill.run(main_job(12) + run(
        2, f"cat > {CONFIG} <<END\n{config}\nEND", f"{HOLDFAST} daemon --config {CONFIG} &",
        f"until {HOLDFAST} status >/dev/null 2>&1; do sleep 0.1; done", "sleep 3",
        expect("g['live'] == 0 and g['unprotected'] > 100"), f"{HOLDFAST} detach", "wait"),
        "--system", "plain", "--fit"))


def test_canary_and_drain(drill):
    def change(setting):
        return [f"sed -i '/^canary\\|^drain/d' {CONFIG}", f"echo '{setting}' >> {CONFIG}",
                f"{HOLDFAST} reload", "sleep 5"]

    assert_nobody_dropped(drill.run(main_job(20) + run(
        1, expect("g['unprotected'] == 0"),
        *change('canary = ["198.19.0.0/24"]'), expect("g['live'] > g['unprotected'] > 0"),
        *change("drain = true"),
        expect("g['mode'] == 'drain' and g['live'] > g['unprotected'] > 0"),
        *change(""), expect("g['mode'] == 'protect'")), "--fit"))


def detaching(direction):
    """After a kill, so that the sockets' numbers differ from those on the wire."""
    folders = [str(Path(__file__).parents[1] / name) for name in ("daemon", "harness")]
    script = f"from operating import *; Hook(None, {direction}).detach_first()"
    return fault(1, "kill") + run(
        5, f"PYTHONPATH={shlex.quote(':'.join(folders))} /usr/bin/python3 -Bc '{script}'")


def test_the_ingress_hook_is_deleted(drill):
    assert_all_survive(drill.run(main_job(10) + detaching("INGRESS"), "--fit"))


def test_the_egress_hook_is_deleted(drill):
    assert_all_survive(drill.run(main_job(10) + detaching("EGRESS"), "--fit"))

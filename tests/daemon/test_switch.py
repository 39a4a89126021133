"""gateway-switch, with real gateways. The test plays systemctl; tests/qemu has the real one."""
import os
import select
from pathlib import Path

import pytest

from harness import HOST6, TERMINAL6, wait_until
from harness.rig import program
from operating import as_user

SCRIPT = Path(__file__).parents[2] / "packaging/gateway-switch"


class Host:
    def __init__(self, rig):
        self.rig, self.running, self.enabled = rig, {}, set()
        for name in "asked", "answer":
            os.mkfifo(rig.dir / name)
        self.asked = os.open(rig.dir / "asked", os.O_RDWR)
        rig.cleanup.callback(os.close, self.asked)
        self.write("systemctl", f'echo "$*" >{rig.dir}/asked; exit "$(cat {rig.dir}/answer)"')
        self.write("sound", f'exec {program("holdfast-gateway")} "$@"')
        self.write("idle", "echo standing by; exec sleep 600")

    def write(self, name, commands):
        (self.rig.dir / name).write_text(f"#!/bin/sh\n{commands}\n")
        (self.rig.dir / name).chmod(0o755)

    def start(self, unit):
        if unit == "gateway" and (self.rig.dir / "single").exists():
            self.running[unit] = self.rig.spawn(self.rig.dir / "single")
            self.running[unit].wait()
            return
        if unit == "gateway":
            self.running[unit] = self.rig.start_gateway(address="::", workers=1)
            return
        gateway = self.running[unit] = self.rig.spawn(
            self.rig.dir / "links" / unit / "gateway", "--standby", "--listen", "[::]:7000",
            "--dir", self.rig.dir / "store", "--workers", "1")
        wait_until(lambda: "serving with" in gateway.output() or "standing by" in gateway.output()
                   or not gateway.running())

    def systemctl(self, verb, *units):
        if verb == "is-enabled":
            return int(not self.enabled.issuperset(units))
        if verb == "is-active":
            return int(not self.running.keys() >= set(units))
        if verb == "enable":
            self.enabled.update(units)
        if verb == "disable":
            self.enabled.difference_update(units)
        for unit in units:
            if verb in ("stop", "restart", "disable") and unit in self.running:
                self.running.pop(unit).terminate()
            if verb in ("start", "restart") and unit not in self.running:
                self.start(unit)
                if not self.running[unit].running():
                    del self.running[unit]
                    return 1
        return 0

    def switch(self, name, patience=30, watch=0, interrupt_when=lambda: False):
        self.write("switch", SCRIPT.read_text().replace("/etc/gateway", f"{self.rig.dir}/links")
                   .replace("patience=30", f"patience={patience}"))
        path = f"{self.rig.dir}:{Path(program('holdfast')).parent}:{os.environ['PATH']}"
        argument = name if name == "--back" else self.rig.dir / name
        script = self.rig.spawn(self.rig.dir / "switch", "--watch", str(watch), argument,
                                env={"PATH": path})
        while script.running():
            if select.select([self.asked], [], [], 0.05)[0]:
                words = os.read(self.asked, 4096).decode().replace("gateway@", "").split()
                status = self.systemctl(*(each for each in words if not each.startswith("--")))
                (self.rig.dir / "answer").write_text(str(status))
                if interrupt_when():
                    script.kill()
        return script.wait()

    def programs(self):
        return {(self.rig.dir / "links" / each / "gateway").resolve().name for each in self.running}


@pytest.fixture
def host(rig):
    return Host(rig)


def test_another_user_cannot_hold_up_a_switch(rig, host):
    rig.start_daemon()
    assert host.switch("sound") == 0
    for path in rig.dir / "links", *(rig.dir / "links").iterdir():
        holder = rig.spawn("flock", path, "sh", "-c", "echo locked; exec sleep 600",
                           **as_user("nobody"))
        wait_until(holder.output, "the lock or its refusal")
    host.write("flock", 'exec /usr/bin/flock --nonblock "$@"')  # A wait fails at once.
    assert host.switch("sound") == 0


def test_a_terminal_that_cannot_be_reached_does_not_undo_a_switch(rig, host):
    rig.start_daemon()
    assert host.switch("sound") == 0
    present, absent = rig.terminal(), rig.terminal(HOST6)
    for each in present, absent:
        each.exchange()
    rig.net.host.ip(f"route add throw {TERMINAL6}")
    assert host.switch("sound") == 0
    present.exchange()


def test_a_terminal_that_cannot_be_reached_does_not_undo_the_way_back(rig, host):
    rig.start_daemon()
    host.write("old", f"exec {rig.dir}/sound \"$@\"")
    assert host.switch("old") == 0
    present, absent = rig.terminal(), rig.terminal(HOST6)
    for each in present, absent:
        each.exchange()
    rig.net.host.ip(f"route add throw {TERMINAL6}")
    holdfast = program("holdfast")  # The release loses every session that it has resumed.
    host.write("holdfast", f'[ "$1" != verify ] && exec {holdfast} "$@"\n'
                           f"{holdfast} reset --state live; exit 1")
    assert host.switch("sound", patience=10) == 1
    assert host.programs() == {"old"}


def test_a_bad_release_is_taken_back_if_the_daemon_does_not_say_what_is_being_resumed(rig, host):
    """As that of 0.3.0 does not."""
    host.write("holdfast", f'{program("holdfast")} "$@" | sed s/resuming/other/g')
    rig.start_daemon()
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", patience=1) == 1
    terminal.exchange()


def test_a_short_hold_lasts_until_a_bad_release_has_been_taken_back(rig, host):
    rig.start_daemon(hold_seconds=10)
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", patience=13) == 1
    terminal.exchange()


def test_an_interrupted_switch_can_be_taken_back(rig, host):
    rig.start_daemon()
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", interrupt_when=lambda: host.programs() == {"idle"}) < 0
    assert host.switch("--back", interrupt_when=lambda: host.programs() == {"sound"}) < 0
    assert host.switch("--back") == 0
    assert host.programs() == {"sound"}
    terminal.exchange()


def test_an_interrupted_switch_that_is_run_again_is_taken_back_to_the_sound_release(rig, host):
    rig.start_daemon()
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", interrupt_when=lambda: host.programs() == {"idle"}) < 0
    assert host.switch("idle", patience=1) == 1
    assert host.programs() == {"sound"}
    terminal.exchange()


@pytest.mark.parametrize("history", ["interrupted", "down"])
def test_sessions_that_were_held_before_a_switch_must_be_resumed_too(rig, host, history):
    rig.start_daemon()
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    host.write("holdfast", f'[ "$1" = verify ] || exec {program("holdfast")} "$@"')
    if history == "down":
        host.systemctl("stop", "blue-1", "blue-2")
    else:
        assert host.switch("idle", interrupt_when=lambda: host.programs() == {"idle"}) < 0
    rig.wait_status(held=1)
    assert host.switch("idle", patience=1) == 1
    assert host.programs() == {"sound"}
    terminal.exchange()


def test_an_interrupted_switch_is_taken_back_if_its_release_no_longer_starts(rig, host):
    rig.start_daemon()
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", interrupt_when=lambda: host.programs() == {"idle"}) < 0
    host.write("idle", "exit 1")
    assert host.switch("idle", patience=1) == 1
    assert host.programs() == {"sound"} and host.enabled == host.running.keys()
    terminal.exchange()


def test_an_interrupted_switch_whose_release_serves_is_not_undone_by_a_failed_start(rig, host):
    rig.start_daemon()
    host.write("new", f"exec {rig.dir}/sound \"$@\"")
    assert host.switch("sound") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("new", interrupt_when=lambda: host.programs() == {"new"}) < 0
    terminal.exchange()
    host.write("sound", "exit 1")
    serving = dict(host.running)
    assert host.switch("new") == 1
    assert host.running == serving
    terminal.exchange()


@pytest.mark.parametrize("old, commands", [
    ("old", "exit 1"), ("old", "echo standing by; exec sleep 600"), ("single", "exit 1")])
def test_a_release_stays_if_the_one_before_it_cannot_serve_again(rig, host, old, commands):
    rig.start_daemon()
    if old == "single":
        host.systemctl("enable", "gateway")
        host.systemctl("start", "gateway")
    else:
        host.write(old, f"exec {rig.dir}/sound \"$@\"")
        assert host.switch(old) == 0
    terminal = rig.terminal()
    terminal.exchange()
    host.write(old, commands)
    host.write("holdfast", f'[ "$1" != verify ] && exec {program("holdfast")} "$@"')
    assert host.switch("sound", patience=10) == 1
    assert len(host.running) == 2 and host.enabled == host.running.keys()
    assert host.programs() == {"sound"}
    terminal.exchange()


def test_a_failed_switch_goes_back_to_the_release_that_an_interrupted_one_left_serving(rig, host):
    rig.start_daemon()
    host.write("old", f"exec {rig.dir}/sound \"$@\"")
    assert host.switch("old") == 0
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("sound", interrupt_when=lambda: host.programs() == {"sound"}) < 0
    host.write("old", "exit 1")
    terminal.exchange()
    assert host.switch("idle", patience=1) == 1
    assert host.programs() == {"sound"}
    terminal.exchange()


def test_an_interrupted_first_switch_can_be_taken_back_to_the_single_unit(rig, host):
    rig.start_daemon()
    host.systemctl("enable", "gateway")
    host.systemctl("start", "gateway")
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", interrupt_when=lambda: "gateway" not in host.running) < 0
    assert "gateway" not in host.enabled
    assert host.switch("--back") == 0
    assert host.running.keys() == host.enabled == {"gateway"}
    terminal.exchange()


def test_a_single_unit_is_replaced_only_by_a_release_that_resumes_its_sessions(rig, host):
    rig.start_daemon()
    host.systemctl("enable", "gateway")
    host.systemctl("start", "gateway")
    terminal = rig.terminal()
    terminal.exchange()
    assert host.switch("idle", patience=1) == 1
    assert host.running.keys() == host.enabled == {"gateway"}
    terminal.exchange()
    assert host.switch("sound") == 0
    assert host.running.keys() == host.enabled == {"blue-1", "blue-2"}
    terminal.exchange()
    assert host.switch("--back") == 1  # The unit may have been removed since.
    assert host.running.keys() == {"blue-1", "blue-2"}

"""Reloading the configuration."""
import os
import re
import signal
from pathlib import Path

import pytest

from harness import HOST, wait_until
from harness.rig import program
from operating import SMALL, ask, reasons, refusal, reload


def test_a_file_saved_on_windows_reloads(rig, stage):
    text = rig.write_config(top=SMALL, hold_seconds=77).read_text()
    rig.config_path.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())
    os.kill(stage.daemon.pid, signal.SIGHUP)
    rig.wait_status(hold_seconds=77)


@pytest.mark.parametrize("old, new, cause", [
    ("hold_seconds", "hold_secs", 'holdfast.toml:10: unknown key "hold_secs"'),
    ("7000", "7001", "would strand 1 sessions"),
    ('"gateway"', '"renamed"', "would strand 1 sessions"),
    ("control.sock", "other.sock", "only when the daemon restarts"),
    ("max_handshakes", "mark", None),
])
def test_a_refused_reload_changes_nothing(rig, stage, old, new, cause):
    talk = stage.open()
    talk.exchange()
    text = rig.write_config(top=SMALL.replace("shakes = 4096", "shakes = 2048"),
                            hold_seconds=5).read_text()
    rig.config_path.write_text(text.replace(old, new))
    said = refusal(rig, "reload")
    assert (cause or "mark cannot change") in said and "running configuration stays" in said
    os.kill(stage.daemon.pid, signal.SIGHUP)
    wait_until(lambda: "running configuration stays" in stage.daemon.output())
    assert rig.status()["hold_seconds"] == 60
    stage.suffer()
    talk.verify()


def test_services_come_and_go_around_one_that_has_sessions(rig, stage):
    talk = stage.open()
    talk.exchange()
    first = '[[service]]\nname = "first"\nport = 7001\n'
    reload(rig, top=SMALL + first)
    other = rig.start_puppet(listen=None, service="first")
    other.listen(f"{HOST}:7001")
    peer = rig.connect(port=7001)
    session = other.accept()
    stage.daemon.kill()
    stage.daemon = rig.start_daemon(top=SMALL, service=first)
    assert [(each["name"], each["live"]) for each in ask(rig, "status")["services"]] == [
        ("gateway", 1), ("first", 1)]
    session.abort()
    peer.close()
    reload(rig)
    wait_until(lambda: other.state()["fenced"])
    stage.suffer()
    talk.verify()


def test_a_daemon_that_would_strand_sessions_does_not_start(rig, stage):
    talk = stage.open()
    stage.daemon.terminate()
    rig.config_path.write_text(rig.config_path.read_text().replace("7000", "7001"))
    assert "would strand" in refusal(rig, "daemon", "--config", rig.config_path)
    talk.verify()


def test_a_service_may_return_while_its_fenced_owner_still_runs(rig, stage):
    second = '[[service]]\nname = "second"\nport = 7001\n'
    reload(rig, service=second)
    former = rig.start_puppet(listen=None, service="second")
    reload(rig)
    wait_until(lambda: former.state()["fenced"])
    reload(rig, service=second)
    rig.start_puppet(listen=None, service="second").listen(f"{HOST}:7001")


def test_a_new_service_inherits_no_figures_from_one_that_has_gone(rig, stage):
    reload(rig, service='[[service]]\nname = "old"\nport = 7001\n')
    app = rig.start_puppet(listen=None, service="old")
    app.listen(f"{HOST}:7001")
    peer = rig.connect(port=7001)
    ticket = app.accept().ticket
    app.kill()
    wait_until(lambda: rig.status("old")["held"] == 1)
    session = rig.start_puppet(listen=None, service="old").resume(ticket, input=0)
    wait_until(lambda: rig.status("old")["recoveries"] == 1)
    session.abort()
    assert reasons(rig, peer) == ["aborted"]
    reload(rig)
    reload(rig, service='[[service]]\nname = "new"\nport = 7001\n')
    assert (rig.status("new")["recoveries"], rig.status("new")["last_recovery"]) == (0, None)


@pytest.mark.parametrize("parts, cause", [(16_000, "unknown key"), (400_000, "dots")])
@pytest.mark.parametrize("form", ["{} = 1", "[{}]", "b = {{ {} = 1 }}"])
def test_a_key_of_very_many_parts_is_refused(rig, form, parts, cause):
    rig.start_daemon(top=SMALL)
    rig.config_path.write_text(form.format(".".join("a" * parts)))
    assert cause in refusal(rig, "reload")
    assert rig.status()["hold_seconds"] == 60


def test_the_units_reload_finds_a_socket_that_has_been_moved(rig):
    rig.start_daemon()
    unit = (Path(__file__).parents[2] / "packaging/holdfast.service").read_text()
    command = re.search(r"(?m)^ExecReload=(.*)", unit)[1]
    # In a /run of its own, where no other daemon can be.
    script = "mount -t tmpfs none /run; unset HOLDFAST_SOCKET; " + command.replace(
        "/etc/holdfast/holdfast.toml", str(rig.config_path))
    reload = rig.spawn("unshare", "--mount", "sh", "-ec", script,
                       env={"PATH": program(".") + ":/usr/bin:/bin"})
    assert reload.wait() == 0

"""The operator's commands."""
import json
import os
import subprocess
import time

import pytest

from harness import Stage, expect_reset, wait_until
from harness.rig import program
from operating import SMALL, ask, peer_of, reasons, refusal


def test_sessions_shows_offsets_and_filters(rig, address):
    stage = Stage(rig, address, top=SMALL)
    assert ask(rig, "sessions") == []
    talk, held = stage.open(), stage.open()
    talk.exchange(up=300, down=200)
    talk.peer_sends(50)
    talk.app_reads(50)
    held.session.drop()
    rig.wait_status(live=1, held=1, uncommitted_bytes=50)

    [shown] = ask(rig, "sessions", "--peer", peer_of(talk.peer))
    assert {"state": "live", "input_committed": 300, "uncommitted_bytes": 50, "output_sent": 200,
            "output_acknowledged": 200, "id": f"{talk.session.id:016x}"}.items() <= shown.items()
    [waiting] = ask(rig, "sessions", "--state", "held")
    assert waiting["peer"] == peer_of(held.peer) and 0 < waiting["deadline_seconds"] <= 60
    host = talk.peer.getsockname()[0]
    for selector, count in [(("--peer", host), 2), (("--peer", "::/0"), 2 * (":" in host)),
                            (("--peer", "0.0.0.0/0"), 2 * (":" not in host)),
                            (("--peer", "198.19.0.0/16"), 0), (("--id", shown["id"]), 1),
                            (("--service", "gateway", "--state", "live"), 1)]:
        assert len(ask(rig, "sessions", *selector)) == count, selector
    heading, row = rig.cli("sessions", "--state", "live").stdout.splitlines()
    assert dict(zip(heading.split(), row.split()))["UNCOMMITTED"] == "50"
    assert "1 live, 1 held, 0 unprotected" in rig.cli("status").stdout


@pytest.mark.parametrize("arguments, cause", [
    (["sessions", "--peer", "terminal-7"], "not an IP address"),
    (["sessions", "--service", "gatewya"], 'no service "gatewya"'),
    (["sessions", "--state", "sleepy"], "sleepy"),
    (["reset"], "--all"),
    (["reset", "--peer", ""], '"" is not an IP address'),
    (["reset", "--service", ""], "service"),
    (["reset", "--id", "xyz"], "hexadecimal"),
    (["reset", "--all", "--rate", "0"], "--rate"),
    (["hold"], "--seconds"),
    (["drop-state"], "--yes"),
    (["frobnicate"], "frobnicate"),
])
def test_a_mistaken_command_is_explained_and_harms_nothing(rig, stage, arguments, cause):
    talk = stage.open()
    assert cause in refusal(rig, *arguments)
    talk.verify()


def test_without_a_daemon_a_command_says_so(rig):
    assert str(rig.socket_path) in refusal(rig, "status")


def test_reset_tells_the_peer_the_application_and_the_next_daemon(rig, stage):
    chosen, spared = stage.open(), stage.open()
    chosen.exchange()
    assert rig.cli("reset", "--peer", peer_of(chosen.peer)).stdout == "sessions reset: 1\n"
    expect_reset(chosen.peer)
    assert chosen.session.end_reason() == "reset_by_operator"
    assert reasons(rig, chosen.peer) == ["reset_by_operator"]
    stage.daemon.kill()
    rig.start_daemon()
    rig.drop_state()
    assert reasons(rig, chosen.peer) == ["reset_by_operator"]
    assert "an operator reset the session" in rig.cli("resets", "--last", "1").stdout
    assert ask(rig, "resets", "--peer", peer_of(spared.peer)) == []
    spared.verify()


def test_reset_keeps_to_its_rate_and_stops_when_interrupted(rig, stage):
    for _ in range(30):
        stage.open()
    began = time.monotonic()
    command = rig.spawn(program("holdfast"), "reset", "--all", "--rate", "2")
    wait_until(lambda: rig.status()["live"] <= 27)
    command.kill()
    most = 1 + 2 * (time.monotonic() - began)
    time.sleep(2)
    assert 30 - rig.status()["live"] <= most


def test_hold_extends_only_the_chosen_sessions(rig):
    stage = Stage(rig, top=SMALL, hold_seconds=15)
    kept, lapsed = stage.open(), stage.open()
    kept.exchange()
    lapsed.exchange()
    stage.crash()
    rig.wait_status(held=2)
    assert rig.cli("hold", "--seconds", "90", "--peer", peer_of(kept.peer)).stdout.endswith(": 1\n")
    expect_reset(lapsed.peer)
    assert reasons(rig, lapsed.peer) == ["hold_expired"]
    stage.conversations.remove(lapsed)
    time.sleep(1)
    stage.restart()
    kept.verify()
    wait_until(lambda: "1 sessions resumed, 1 reset (1 hold_expired)" in stage.daemon.output())


def test_a_number_with_a_leading_zero_is_decimal(rig, stage):
    assert "at least 600 s" in rig.cli("hold", "--seconds", "0600").stdout
    assert "at least 90 s" in rig.cli("hold", "--seconds", "090").stdout
    assert "--seconds" in refusal(rig, "hold", "--seconds", "0x10")
    assert "--last" in refusal(rig, "resets", "--last", "-1")


def test_watch_follows_a_recovery_that_the_log_sums_up_in_one_line(rig):
    daemon, gateway = rig.start_daemon(top=SMALL), rig.start_gateway(workers=4)
    terminals = [rig.terminal() for _ in range(200)]
    for each in terminals:
        each.exchange()
    watch = rig.spawn(program("holdfast"), "watch", "--interval", "0.05")
    wait_until(lambda: "200 live, 0 held" in watch.output())
    quiet = daemon.wait_for("is serving")
    gateway.kill()
    wait_until(lambda: "0 live, 200 held, 0 unprotected  [....." in watch.output())
    rig.start_gateway(workers=4)
    wait_until(lambda: "last recovery: 200 resumed and 0 reset" in watch.output())
    [summary] = daemon.wait_for("recovery over").removeprefix(quiet).splitlines()
    assert "200 sessions resumed, 0 reset" in summary
    lines = rig.cli("watch", "--json", "--count", "2", "--interval", "0.01").stdout.splitlines()
    assert [json.loads(line)["services"][0]["live"] for line in lines] == [200, 200]


def test_watch_outlasts_a_daemon_that_dies_before_it_answers(rig):
    daemon = rig.start_daemon(top=SMALL)
    daemon.freeze()
    watch = rig.spawn(program("holdfast"), "watch", "--interval", "0.05")
    wait_until(lambda: f"pid={watch.pid}," in rig.net.host.run("ss", "-Hxp"), "its question")
    daemon.kill()
    rig.start_daemon()
    wait_until(lambda: "0 live" in watch.output() or not watch.running())
    assert watch.running() and "no daemon is running" in watch.output()


def test_check_finds_problems_and_says_how_to_fix_them(rig):
    def problems():
        done = rig.cli("check", "--config", rig.config_path, "--json", check=False)
        found = [each for each in json.loads(done.stdout) if each["level"] != "ok"]
        assert all(each["fix"] for each in found)
        assert (done.returncode != 0) == any(each["level"] == "error" for each in found)
        return {each["subject"]: each["level"] for each in found
                if each["subject"] not in ("files", "records")}  # Those two are this machine's.

    assert problems() == {"config": "error", "daemon": "warning"}
    rig.net.host.ip("link add br0 type bridge", "link set eth0 master br0")
    rig.net.host.sysctl("core.somaxconn", 128)
    rig.write_config(top=SMALL + 'interfaces = ["eth0", "eht1"]')
    assert problems() == {"interfaces": "error", "interface eht1": "warning",
                          "backlog": "warning", "daemon": "warning"}
    assert rig.net.host.run("nft", "list", "tables") == ""
    rig.net.host.sysctl("core.somaxconn", 4096)
    assert "sessions use br0" in refusal(rig, "daemon", "--config", rig.config_path)
    rig.start_daemon(top=SMALL)
    assert problems() == {}
    rig.net.host.nft("table inet f { chain in { type filter hook input priority 0; policy drop;"
                     " iif lo accept; ct state established,related accept; }; }")
    assert problems() == {"firewall": "warning"}
    rig.net.host.nft("insert rule inet f in tcp dport 7000 accept")
    assert problems() == {}
    rig.net.host.nft("table inet f { chain out { type filter hook output priority 0; policy drop;"
                     " oif lo accept; ct state established,related accept; }; }")
    assert problems() == {"firewall": "warning"}
    rig.net.host.nft("insert rule inet f out tcp sport 7000 accept")
    assert problems() == {}


def test_a_reader_that_stalls_delays_nobody(rig):
    rig.start_daemon(top=SMALL)
    gateway = rig.start_gateway()
    terminals = [rig.terminal() for _ in range(900)]
    rig.spawn(program("holdfast"), "sessions", "--json", stdout=subprocess.PIPE)
    for each in terminals:
        each.exchange()
    gateway.kill()
    rig.cli("reload")
    rig.start_gateway()
    for each in terminals:
        each.exchange()


def test_a_dry_run_counts_and_resets_nothing_and_the_log_says_who_asked(rig, stage):
    talks = [stage.open() for _ in range(3)]
    assert rig.cli("reset", "--all", "--dry-run").stdout == "sessions that would be reset: 3\n"
    asker = rig.processes[-1].pid
    for each in talks:
        each.verify()
    wait_until(lambda: f"process {asker} of user 0" in stage.daemon.output())
    assert '"dry_run":true' in stage.daemon.output()


def test_a_slow_reset_of_held_sessions_spares_those_that_are_live_again(rig, stage):
    talks = [stage.open() for _ in range(2)]
    for each in talks:
        each.exchange()
    stage.crash()
    rig.wait_status(held=2)
    app = rig.start_puppet(listen=None)
    names = {peer_of(each.peer): each for each in talks}
    resetting = rig.spawn(program("holdfast"), "reset", "--state", "held", "--rate", "0.25")
    first = wait_until(lambda: ask(rig, "resets"), "the first reset")[0]["peer"]
    spared = next(each for name, each in names.items() if name != first)
    spared.resume(app)
    assert resetting.wait() == 0
    spared.verify()
    stage.conversations = [spared]
    stage.app = app
    stage.suffer()
    spared.verify()


def test_check_names_a_file_that_the_packaged_daemon_could_not_read(rig):
    def subjects():
        done = rig.cli("check", "--config", rig.config_path, "--json", check=False)
        return [each["subject"] for each in json.loads(done.stdout) if each["level"] != "ok"]

    rig.write_config().chmod(0o600)
    assert "config" not in subjects()
    os.chown(rig.config_path, 1000, 1000)
    assert "config" in subjects()

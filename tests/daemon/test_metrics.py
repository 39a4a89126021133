"""Prometheus metrics and alert rules."""
import contextlib
import json
import re
import subprocess
import time
from pathlib import Path

import pytest

from harness import HOST, TERMINAL, expect_reset, wait_until
from operating import SMALL, ask, peer_of, refusal, reload

HERE = Path(__file__).parent
ALERTS = HERE.parents[1] / "packaging/alerts.yml"


def scrape(rig, address="127.0.0.1", port=9747, namespace=None):
    with rig.connect(address, port, namespace=namespace or rig.net.host) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
        head, body = connection.makefile("rb").read().split(b"\r\n\r\n", 1)
    assert head.startswith(b"HTTP/1.1 200")
    return body.decode()


def values(rig):
    pairs = (line.rsplit(" ", 1) for line in scrape(rig).splitlines() if line[0] != "#")
    return {name.removeprefix("holdfast_"): float(value) for name, value in pairs}


def promtool(*arguments, text=None):
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_metrics_follow_sessions_commits_recoveries_and_resets(rig, stage):
    talk = stage.open()
    talk.exchange()
    talk.peer_sends(70)
    talk.app_reads(70)
    wait_until(lambda: values(rig)['commit_lag_seconds{service="gateway"}'] > 0.3)
    assert values(rig)['uncommitted_bytes{service="gateway"}'] == 70
    assert values(rig)["input_copy_bytes"] > 0
    with stage.outage(seconds=1):
        wait_until(lambda: values(rig)['sessions{service="gateway",state="held"}'] == 1)
        promtool("check", "metrics", text=scrape(rig))
    assert wait_until(lambda: values(rig).get('last_recovery_seconds{service="gateway"}')) >= 1
    rig.cli("reset", "--peer", peer_of(talk.peer))
    expect_reset(talk.peer)
    wait_until(lambda: values(rig)['resets_total{service="gateway",reason="reset_by_operator"}'])


def test_metrics_show_drain_and_canary(rig, stage):
    for mode, setting in [("drain", "drain = true"), ("canary", "canary = []"), ("protect", "")]:
        reload(rig, service=setting)
        wanted = [f'service_mode{{service="gateway",mode="{mode}"}}']
        wait_until(lambda: wanted == [name for name, value in values(rig).items()
                                      if name.startswith("service_mode") and value])


def test_metrics_stay_on_loopback_unless_configured(rig, stage):
    with pytest.raises(ConnectionRefusedError):
        scrape(rig, HOST, namespace=rig.net.terminal)
    reload(rig, top=SMALL + f'metrics = "{HOST}:9800"')
    assert "holdfast_sessions" in scrape(rig, HOST, 9800, rig.net.terminal)
    reload(rig, top=SMALL + 'metrics = "off"')
    for place in [(HOST, 9800), ("127.0.0.1", 9747)]:
        with pytest.raises(ConnectionRefusedError):
            scrape(rig, *place)


def test_a_taken_metrics_port_does_not_stop_the_daemon(rig):
    taken = rig.net.host.open_socket()
    taken.bind(("127.0.0.1", 9747))
    taken.listen()
    rig.start_daemon(top=SMALL).wait_for("cannot listen for metrics")
    taken.close()
    rig.cli("reload")
    assert scrape(rig)


def test_a_reload_onto_a_taken_metrics_address_changes_nothing(rig, stage):
    with rig.net.host.open_socket() as taken:
        taken.bind(("127.0.0.1", 9800))
        taken.listen()
        rig.write_config(top=SMALL + 'metrics = "127.0.0.1:9800"', service="drain = true")
        assert "cannot listen for metrics on 127.0.0.1:9800" in refusal(rig, "reload")
    assert values(rig)['service_mode{service="gateway",mode="protect"}'] == 1
    rig.write_config(top=SMALL + 'metrics = "127.0.0.1:9800"\nmark = 1')
    assert "mark cannot change" in refusal(rig, "reload")
    assert scrape(rig)
    reload(rig, top=SMALL + 'metrics = "0.0.0.0:9747"')  # Our own listener is not in the way.
    assert scrape(rig, HOST, namespace=rig.net.terminal)


def test_no_client_of_the_metrics_port_holds_memory_descriptors_or_a_stop(rig):
    daemon = rig.start_daemon(top=SMALL)

    def visit():
        return rig.connect("127.0.0.1", 9747, namespace=rig.net.host)

    def descriptors():
        return len(list(Path(f"/proc/{daemon.pid}/fd").iterdir()))

    with pytest.raises(ConnectionError):
        visit().sendall(bytes(64 << 20))
    before = descriptors()
    for _ in range(300):
        visit().sendall(b"GET /metrics HTTP/1.1\r\n")
    assert "holdfast_sessions" in scrape(rig)
    assert descriptors() < before + 80
    slow = visit()
    slow.sendall(b"GET /metrics HTTP/1.1\r\n")
    daemon.popen.terminate()

    def has_ended():
        with contextlib.suppress(ConnectionError):
            slow.sendall(b"A: b\r\n")
        return not daemon.running()

    wait_until(has_ended, "the daemon's end", 8)


def test_an_odd_interface_name_stays_text(rig, stage):
    name = 'a"b\\c\x1b\udcff'
    rig.net.host.run("ip", "tuntap", "add", name, "mode", "tun")
    shown = name.replace("\udcff", "\ufffd")
    wait_until(lambda: shown in [each["name"] for each in ask(rig, "status")["interfaces"]])
    promtool("check", "metrics", text=wait_until(lambda: 'a\\"b' in (page := scrape(rig)) and page))
    assert "\x1b" not in rig.cli("status").stdout
    assert json.loads(rig.cli("check", "--config", rig.config_path, "--json").stdout)
    stage.open().verify()


def test_a_hand_over_of_all_stores_is_one_restart(rig):
    rig.start_daemon()
    for restarts in range(3):
        gateway = rig.start_gateway(workers=3)
        gateway.wait_for("serving with 3")
        assert rig.status()["totals"]["restarts"] == restarts
        gateway.kill()
    wait_until(lambda: values(rig)['restarts_total{service="gateway"}'] == 2)


def test_only_sessions_that_nobody_is_resuming_are_unattended(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    rig.terminal().exchange()
    gateway.kill()
    wait_until(lambda: values(rig)['unattended_sessions{service="gateway"}'] == 1)
    rig.net.host.ip(f"route add throw {TERMINAL}")
    rig.start_gateway(workers=1, wait=False)
    wait_until(lambda: values(rig)['unattended_sessions{service="gateway"}'] == 0)
    assert rig.status()["held"] == 1


def test_a_frozen_gateway_shows_after_a_restart_of_the_daemon(rig):
    daemon = rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    rig.terminal().exchange()
    gateway.freeze()
    daemon.terminate()
    rig.start_daemon()
    wait_until(lambda: values(rig)['disconnected_owners{service="gateway"}'] == 1)
    gateway.thaw()
    wait_until(lambda: values(rig)['disconnected_owners{service="gateway"}'] == 0)


def test_alert_rules_are_valid_and_fire():
    promtool("check", "rules", "--lint-fatal", ALERTS)
    promtool("test", "rules", HERE / "alerts_test.yml")


def test_alerts_and_the_manual_name_the_metrics_that_exist(rig, stage):
    served = set(re.findall(r"# TYPE (\w+)", scrape(rig)))
    assert set(re.findall(r"holdfast_\w+", ALERTS.read_text())) <= served
    manual = (HERE.parents[1] / "docs/metrics.md").read_text()
    assert set(re.findall(r"holdfast_\w+", manual)) == served


def test_a_recovery_that_spans_a_lost_table_is_summed_up_once(rig, stage):
    for _ in range(3):
        stage.open().exchange()
    stage.crash()
    wait_until(lambda: rig.status()["recovery"], "the recovery to begin")
    time.sleep(1)  # For the daemon to see the sessions held, and then to see them gone.
    rig.drop_state()
    time.sleep(1)
    stage.restart()
    for each in stage.conversations:
        each.verify()
    wait_until(lambda: "3 sessions resumed, 0 reset" in stage.daemon.output(), "the summary")
    assert stage.daemon.output().count("recovery over") == 1

"""Stored sessions that a start cannot judge, because of its options or the host's addresses."""
import re
import select
import shutil
import struct
import sys
import time

import pytest
from harness import HOST, expect_reset, wait_until
from harness.network import PORT, endpoint
from harness.rig import program
from python_programs import HERE, PYTHON
from terminals import connect_all, copy_store, wait_acknowledged
from test_lineage import leave_a_message, records_file, serve_once, served, start
from testbed import UPSTREAM, Bed, Client, listen_upstream

NEW_HOST = "198.18.1.3"


def change_address(rig, old, new):
    (line,) = [each for each in rig.net.host.run("ip", "-o", "address").splitlines()
               if f" {old}/" in each]
    _, device, _, prefix = line.split()[:4]
    routes = rig.net.host.run("ip", "route").splitlines()
    rig.net.host.run("ip", "address", "delete", prefix, "dev", device)
    rig.net.host.run("ip", "address", "add", prefix.replace(old, new), "dev", device)
    for route in routes:
        if " via " in route:
            rig.net.host.run("ip", "route", "replace", *route.split())


def reboot(rig, daemon):
    """As far as the library can tell. The peers hear nothing of it."""
    assert daemon.terminate() == 0
    records_file(rig).unlink()
    return rig.start_daemon()


def add_other_service(rig):
    rig.write_config()
    with rig.config_path.open("a") as file:
        file.write(f'\n[[service]]\nname = "other"\nport = {PORT + 1}\nuser = "root"\n')


def lengthen_hold(rig):
    """The store knows only the hold time of its last start."""
    rig.write_config(hold_seconds=600)
    rig.cli("reload")


def test_rows_wait_for_the_hold_time_and_a_session_that_they_then_miss_is_reset(rig):
    bed = Bed(rig, hold_seconds=2)
    lengthen_hold(rig)
    missed, other = bed.client(), bed.client()
    assert other.ask("count") == "1"
    assert missed.ask("row 0 throw", "echo set") == "set"  # It stays while it finds the session.
    bed.process.kill()
    bed.start(env={"FLAW": "plain"})
    assert bed.client().ask("row 3500 say") == "due"  # The stored row has had its turn by now.
    assert bed.process.terminate() == 0
    bed.start()
    assert other.ask("count") == "2"
    assert expect_reset(missed.socket) == b""


def test_a_connection_that_a_step_could_not_reach_is_reset(rig):
    rig.start_daemon(hold_seconds=1)
    steps = start(rig)
    served(rig)
    lengthen_hold(rig)
    missed, other = Client(rig.connect()), Client(rig.connect())
    assert other.ask("hello")
    connection = missed.ask("who")
    steps.kill()
    steps = start(rig, "store", "plain")
    served(rig)
    time.sleep(1)
    assert Client(rig.connect()).ask(f"tell {connection}")
    steps.kill()
    start(rig)
    assert other.ask("hello")
    assert expect_reset(missed.socket) == b""


def test_a_plain_start_doubts_records_that_may_not_have_been_acknowledged(rig):
    bed = Bed(rig, faulty=True)
    bed.process.kill()
    bed.start(env={"FAULT_TEXT": "the last one"})
    (rig.dir / "store.hold").touch()
    client = bed.client()
    assert client.ask("record confirmed", "echo ok") == "ok"
    assert [client.ask("count") for _ in range(3)] == ["1", "2", "3"]
    client.say("record the last one")
    assert bed.process.wait() != 0
    (rig.dir / "store.hold").unlink()
    bed.start(env={"FLAW": "plain"})
    wait_until(lambda: len(bed.records()) == 2, "the records")
    assert bed.records() == ["confirmed", "doubted the last one"]


def test_a_restored_store_stays_stale_for_the_sessions_that_it_could_not_judge(rig):
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = leave_a_message(rig)
    copy_store(rig, steps, "backup")
    served(rig)
    steps.kill()
    rig.cli("reset", "--service", "gateway")
    expect_reset(client.socket)
    reboot(rig, daemon)
    change_address(rig, HOST, NEW_HOST)
    steps = start(rig, "backup", address="0.0.0.0")
    served(rig, address=NEW_HOST)
    steps.kill()
    change_address(rig, NEW_HOST, HOST)
    steps = start(rig, "backup")
    served(rig)
    assert "MESSAGE slow" not in steps.output() and "1 messages of a stale" in steps.output()


def test_a_handler_hears_of_an_upstreams_end_first_after_a_change_of_address(rig):
    def serve():
        return rig.spawn(sys.executable, HERE / "slow_upstream.py", endpoint("0.0.0.0"),
                         rig.dir / "store", UPSTREAM, env=PYTHON)

    daemon = rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')
    listener = listen_upstream(rig)
    server = serve()
    old = Client(listener.accept()[0])
    old.socket.settimeout(20)
    old.say("stored")
    wait_acknowledged(old)
    server.kill()
    change_address(rig, HOST, NEW_HOST)
    reboot(rig, daemon)
    server = serve()
    wait_until(lambda: "opened" in server.output(), "the new connection")
    assert re.findall("opened|closed", server.output()) == ["closed", "opened"]
    rig.net.host.run("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    assert expect_reset(old.socket) == b""


def test_a_session_of_another_service_bars_no_standby(rig):
    def gateway(port, *flags):
        return rig.spawn(program("holdfast-gateway"), "--listen", endpoint(HOST, port), "--dir",
                         rig.dir / "store", *flags)

    rig.write_config()
    with rig.config_path.open("a") as config:
        config.write(f'\n[[service]]\nname = "other"\nport = {PORT + 1}\nuser = "root"\n')
    rig.start_daemon()
    wrong = gateway(PORT + 1)
    wait_until(lambda: "serving" in wrong.output(), "the mistaken start")
    stray = rig.terminal(port=PORT + 1)
    stray.exchange()
    wrong.kill()
    right = gateway(PORT)
    wait_until(lambda: "serving" in right.output(), "the rollback")
    terminal = rig.terminal()
    terminal.exchange()
    assert gateway(PORT + 1, "--standby").wait() == 1
    standby = gateway(PORT, "--standby")
    wait_until(lambda: "standing by" in standby.output(), "the standby")
    right.kill()
    terminal.exchange()


def test_restarts_for_another_service_do_not_shorten_the_wait(rig):
    rig.write_config(hold_seconds=600)
    with rig.config_path.open("a") as config:
        config.write(f'\n[[service]]\nname = "other"\nport = {PORT + 1}\nuser = "root"\n'
                     'hold_seconds = 1\n')
    rig.start_daemon()
    steps = start(rig)
    client = Client(rig.connect())
    connection = client.ask("who")
    for _ in range(2):
        assert steps.terminate() == 0
        steps = start(rig, port=PORT + 1)
        served(rig, port=PORT + 1)
    time.sleep(1)
    assert Client(rig.connect(port=PORT + 1)).ask(f"tell {connection}")
    steps.kill()
    start(rig)
    assert client.ask("hello")


def test_a_dry_run_names_an_old_copy(rig):
    def dry_run(store):
        process = rig.spawn(program("holdfast-gateway"), "--listen", endpoint(HOST), "--dir",
                            rig.dir / store, "--dry-run")
        assert process.wait() == 0
        return process.output()

    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    idle = rig.terminal()
    idle.exchange()
    copy_store(rig, gateway, "old")
    later = rig.terminal()
    later.exchange()
    assert "old copy" in dry_run("old")
    assert "old copy" not in dry_run("store")
    gateway.kill()
    rig.start_gateway(workers=1, store="old")
    idle.exchange()
    assert "was an old copy" in dry_run("old")
    assert "may be gone back to, at the cost of" in dry_run("store")


def test_a_handler_hears_of_an_upstreams_end_first_after_a_change_to_plain(rig):
    def serve(*flags):
        return rig.spawn(sys.executable, HERE / "slow_upstream.py", endpoint(HOST),
                         rig.dir / "store", UPSTREAM, *flags, env=PYTHON)

    rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]', hold_seconds=3)
    listener = listen_upstream(rig)
    server = serve()
    old = Client(listener.accept()[0])
    old.say("stored")
    wait_acknowledged(old)
    server.kill()
    server = serve("plain")
    wait_until(lambda: "opened" in server.output(), "the new connection")
    assert re.findall("opened|closed", server.output()) == ["closed", "opened"]


def test_a_handlers_upstream_outlasts_a_trial_with_plain(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    old = Client(listener.accept()[0])
    assert old.ask("count") == "1"
    bed.process.kill()
    bed.start(env={"FLAW": "plain"})
    assert bed.client().ask("row 300 say") == "due"
    bed.crash()
    assert old.ask("count") == "2"
    assert not select.select([listener], [], [], 0)[0], "it has dialled a second connection"


def test_a_start_for_another_service_does_not_hide_a_restore(rig):
    add_other_service(rig)
    rig.start_daemon()
    steps = start(rig)
    served(rig)
    copy_store(rig, steps, "backup")
    served(rig)
    steps.kill()
    for _ in range(2):
        steps = start(rig, "backup", port=PORT + 1)
        for _ in range(15):  # More batches than the real store has had.
            served(rig, port=PORT + 1)
        steps.kill()
    assert "old copy" in serve_once(rig, "backup")


@pytest.mark.parametrize("store", ["store", "backup"])
def test_starts_for_two_other_services_change_no_verdict(rig, store):
    add_other_service(rig)
    with rig.config_path.open("a") as file:
        file.write(f'\n[[service]]\nname = "third"\nport = {PORT + 2}\nuser = "root"\n')
    rig.start_daemon()
    steps = start(rig)
    served(rig)
    copy_store(rig, steps, "backup")
    served(rig)
    steps.kill()
    for port in (PORT + 1, PORT + 2, PORT + 1):
        steps = start(rig, store, port=port)
        for _ in range(10):  # More batches than the real store has had.
            served(rig, port=port)
        steps.kill()
        assert "old copy" not in steps.output()
    assert ("old copy" in serve_once(rig, store)) == (store == "backup")
    assert "old copy" not in serve_once(rig, store)


def test_a_store_stays_current_from_service_to_service(rig):
    add_other_service(rig)
    rig.start_daemon()
    for port in (PORT, PORT + 1, PORT + 1, PORT, PORT, PORT + 1):
        steps = start(rig, port=port)
        served(rig, port=port)
        steps.kill()
        assert "old copy" not in steps.output()


@pytest.mark.xfail(reason="V20: a plain server cannot move a mark", strict=True)
def test_a_backup_from_before_a_plain_start_is_an_old_copy(rig):
    rig.start_daemon()
    steps = start(rig)
    served(rig)
    assert steps.terminate() == 0
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    serve_once(rig, "store", "plain")
    assert "old copy" in serve_once(rig, "backup")


def test_sessions_that_a_plain_server_keeps_take_none_of_its_open_files(rig):
    def serve(*flags):
        gateway = rig.spawn("prlimit", "--nofile=164", program("holdfast-gateway"), "--listen",
                            endpoint(HOST), "--dir", rig.dir / "store", "--workers", "1", *flags)
        wait_until(lambda: "serving with" in gateway.output(), "the gateway")
        return gateway

    rig.start_daemon()
    gateway = serve()
    connect_all(rig, 80)
    gateway.kill()
    serve("--plain")
    connect_all(rig, 80)


def test_a_mistaken_starts_long_hold_time_delays_rows_for_a_minute_at_most(rig):
    """It reads the wait from the session's note in the store, which saves waiting that minute."""
    def waits():
        logs = b"".join(log.read_bytes() for log in rig.dir.glob("store/log-*"))
        notes = logs.split(struct.pack("<IIQ", 259, 48, 0))[1:]
        return {struct.unpack_from("<24xQ", note)[0] for note in notes}

    rig.write_config(hold_seconds=5)
    with rig.config_path.open("a") as config:
        config.write(f'\n[[service]]\nname = "other"\nport = {PORT + 1}\nuser = "root"\n'
                     'hold_seconds = 3600\n')
    rig.start_daemon()
    wrong = start(rig, port=PORT + 1)
    stray = Client(rig.connect(port=PORT + 1))
    assert stray.ask("hello")
    wrong.kill()
    start(rig)
    served(rig)
    assert waits() == {60}

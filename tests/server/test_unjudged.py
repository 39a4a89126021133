"""Stored sessions that a start cannot judge, because of its options or the host's addresses."""
import re
import select
import shutil
import sys

import pytest
from harness import HOST, expect_reset, wait_until
from harness.network import PORT, endpoint
from python_programs import HERE, PYTHON
from refusals import accept_loss
from terminals import copy_store, wait_acknowledged
from test_lineage import (leave_a_message, records_file, refused, serve_once, served, start,
                          start_accepted, stop_with_no_session)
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
    accept_loss(rig.dir / "store")
    bed.start(env={"FLAW": "plain"})
    wait_until(lambda: len(bed.records()) == 3, "the records, and that of on_close")
    assert bed.records()[:2] == ["confirmed", "doubted the last one"]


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
    steps = start_accepted(rig, "backup", address="0.0.0.0")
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


def test_a_handler_hears_of_an_upstreams_end_first_after_a_change_to_plain(rig):
    def serve(*flags):
        return rig.spawn(sys.executable, HERE / "slow_upstream.py", endpoint(HOST),
                         rig.dir / "store", UPSTREAM, *flags, env=PYTHON)

    rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')
    listener = listen_upstream(rig)
    server = serve()
    old = Client(listener.accept()[0])
    old.socket.settimeout(20)
    old.say("stored")
    wait_acknowledged(old)
    server.kill()
    accept_loss(rig.dir / "store")
    server = serve("plain")
    assert expect_reset(old.socket) == b""
    wait_until(lambda: "opened" in server.output(), "the new connection")
    assert re.findall("opened|closed", server.output()) == ["closed", "opened"]


def test_a_handlers_upstream_outlasts_a_trial_with_plain(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    old = Client(listener.accept()[0])
    assert old.ask("count") == "1"
    bed.process.kill()
    bed.spawn(env={"FLAW": "plain"})
    assert bed.process.wait() == 1 and "protected sessions" in bed.process.output()
    bed.start()
    assert old.ask("count") == "2"
    assert not select.select([listener], [], [], 0)[0], "it has dialled a second connection"


@pytest.mark.parametrize("rebooted", [False, True])
def test_another_services_store_is_refused_although_it_has_no_session(rig, rebooted):
    add_other_service(rig)
    daemon = rig.start_daemon()
    stop_with_no_session(rig)
    if rebooted:
        reboot(rig, daemon)
    refused(rig, "store", cause="another service", port=PORT + 1)
    serve_once(rig, "store")


def test_a_store_goes_to_another_service_only_for_good(rig):
    add_other_service(rig)
    rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = Client(rig.connect())
    assert client.ask("hello")
    steps.kill()
    refused(rig, "store", cause="another service", port=PORT + 1)
    steps = start(rig, "store", "stall")
    leave_a_message(rig, client)
    steps.kill()
    steps = start_accepted(rig, "store", cause="another service", port=PORT + 1)
    assert "MESSAGE slow" in steps.wait_for("CLOSED")
    served(rig, port=PORT + 1)
    steps.kill()
    refused(rig, "store", cause="another service")
    start(rig, port=PORT + 1)


def test_a_backup_from_before_a_plain_start_is_an_old_copy(rig):
    rig.start_daemon()
    stop_with_no_session(rig)
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    for _ in range(2):
        serve_once(rig, "store", "plain")
    refused(rig, "backup")
    refused(rig, "backup", "plain")
    serve_once(rig, "store")

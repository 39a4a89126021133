"""A loop that hangs or is frozen is replaced, and one that only waits is not."""
import os
import resource
import select
import signal
import socket
import sys
import time

from harness import HOST, wait_until
from harness.network import endpoint
from python_programs import PYTHON
from terminals import connect_all, exchange_all, start_faulty_gateway
from test_standby import start, start_standby
from testbed import Bed, Client

LONE_SERVER = """
import holdfast, sys, time
class Echo(holdfast.Handler):
    def on_start(self, server):
        print("started", flush=True)
    def on_input(self, connection, data):
        if data == sys.argv[3].encode() + b"\\n":
            time.sleep(1000)
        connection.send(data)
        return len(data)
holdfast.Server(holdfast.ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                                       if_taken=holdfast.IfTaken.STAND_BY), Echo()).run()
"""


def start_lone_server(rig, hangs_on, env={}):
    return rig.spawn(sys.executable, "-c", LONE_SERVER, endpoint(HOST), rig.dir / "store", hangs_on,
                     env=PYTHON | env)


def test_a_request_that_hangs_is_set_aside_after_two_deaths_and_a_rollback_saves_it(rig):
    bed, cause = Bed(rig), rig.dir / "cause"
    sender, other = bed.client(), bed.client()
    assert (sender.ask("count"), other.ask("count")) == ("1", "1")
    cause.touch()
    sender.say(f"linger {cause}")
    wait_until((rig.dir / "cause.begun").exists, "the hang")
    assert other.ask("count") == "2"
    assert bed.process.wait_for("waits a minute").count("hangs, and is replaced") == 2
    assert other.ask("count") == "3"
    assert bed.process.terminate() == 0
    cause.unlink()
    bed.start()
    assert sender.hear() == "done"


def test_a_supervisor_replaces_a_frozen_worker(rig):
    rig.start_daemon()
    gateway = start(rig, line="serving", workers=1)
    terminals = connect_all(rig, 3)
    os.kill(gateway.children()[0], signal.SIGSTOP)
    gateway.wait_for("worker 0 is frozen")
    exchange_all(terminals)


def test_a_standby_serves_for_a_frozen_gateway_and_restarts_its_own_worker(rig):
    rig.start_daemon()
    active = start(rig, line="serving", workers=1)
    terminals = connect_all(rig, 3)
    standby = start_standby(rig, workers=1)
    active.freeze()
    standby.wait_for("has taken over")
    exchange_all(terminals)
    os.kill(standby.children()[0], signal.SIGKILL)
    standby.wait_for("was killed")
    exchange_all(terminals)
    active.thaw()
    active.wait_for("exited with status 1")
    exchange_all(terminals)


def test_systemd_is_told_of_a_lone_server_that_hangs_and_a_standby_ends_it(rig):
    rig.start_daemon()
    systemd = rig.cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    systemd.bind(str(rig.dir / "notify"))
    systemd.settimeout(20)
    active = start_lone_server(rig, "hang", {"NOTIFY_SOCKET": systemd.getsockname(),
                                             "WATCHDOG_USEC": "2000000"})
    wait_until(lambda: systemd.recv(100) == b"READY=1", "its start")
    assert systemd.recv(100) == b"WATCHDOG=1"
    client = Client(rig.connect())
    client.say("hang")
    wait_until(lambda: systemd.recv(100) == b"WATCHDOG=trigger", "its alarm")
    start_lone_server(rig, "nothing")
    assert client.hear() == "hang"
    assert active.wait() == -signal.SIGKILL


def test_a_program_at_its_limit_on_open_files_still_feeds_systemd(rig):
    rig.start_daemon()
    systemd = rig.cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    systemd.bind(str(rig.dir / "notify"))
    systemd.settimeout(20)
    owner = rig.start_puppet(env={"NOTIFY_SOCKET": systemd.getsockname(), "HOLDFAST_NOTIFY": "1",
                                  "WATCHDOG_USEC": "200000"})
    wait_until(lambda: systemd.recv(100) == b"WATCHDOG=1", "its first sign")
    resource.prlimit(owner.process.pid, resource.RLIMIT_NOFILE, (3, 3))
    while select.select([systemd], [], [], 0)[0]:
        systemd.recv(100)
    for _ in range(3):
        assert systemd.recv(100) == b"WATCHDOG=1"


def test_a_stalled_disk_a_frozen_daemon_and_a_freeze_of_everything_get_nothing_killed(rig):
    daemon = rig.start_daemon()
    gateway = start_faulty_gateway(rig, "--hang-limit", "1000")
    gateway.wait_for("serving")
    terminals, workers = connect_all(rig, 3), gateway.children()
    (rig.dir / "stalled").touch()
    daemon.freeze()
    for terminal in terminals:
        terminal.send()
    time.sleep(2)
    gateway.freeze()
    time.sleep(2)
    gateway.thaw()
    daemon.thaw()
    (rig.dir / "stalled").unlink()
    exchange_all(terminals)
    assert gateway.children() == workers

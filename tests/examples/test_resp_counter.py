"""examples/resp-counter against redis-benchmark and redis-cli."""
import contextlib
import os
import signal
import socket
import sqlite3
import subprocess
from pathlib import Path

import pytest

from harness import HOST, PORT, expect_reset, wait_until
from harness.convictions import age_convictions
from victim import Victim

ROOT = Path(__file__).resolve().parents[2]
SERVER = ["-h", HOST, "-p", str(PORT)]
PING = b"*1\r\n$4\r\nPING\r\n"
# Runs the counter with all but 60 of its descriptors in use.
CROWDED = """
import contextlib, os, sys
used = []
with contextlib.suppress(OSError):
    while len(used) < 100_000:
        used.append(os.dup(0))
for each in used[:-60]:
    os.set_inheritable(each, True)
os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
"""
# Runs the counter with a bug: any command makes it follow a null pointer.
FLAWED = """
import ctypes, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
sys.path.insert(0, os.path.dirname(sys.argv[1]))
import counter
counter.execute = lambda *_: ctypes.string_at(0)
counter.Counter(*sys.argv[2:]).run()
"""


@pytest.fixture
def counter(rig):
    library = Path(os.environ["HOLDFAST_BUILD_DIR"], "lib").resolve()
    return Victim(rig, "/usr/bin/python3", ROOT / "examples/resp-counter/counter.py",
                  f"{HOST}:{PORT}", rig.dir / "counters.db",
                  env={"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(library)})


def value(rig):
    return int(rig.net.terminal.run("redis-cli", *SERVER, "GET", "hits").strip() or 0)


def opened(rig):
    """Both clients would reconnect without a word, so the kernel has to say that they did not."""
    counters = rig.net.terminal.counters()
    assert counters["TcpEstabResets"] == 0
    return counters["TcpActiveOpens"]


@pytest.mark.parametrize("pipeline", [1, 16])
def test_benchmark_counts_exactly(rig, counter, pipeline):
    clients, total = 20, 64_000 * (1 if pipeline == 1 else 4)
    watcher = rig.connect().makefile("rwb", buffering=0)

    def count():
        watcher.write(b"*2\r\n$3\r\nGET\r\n$4\r\nhits\r\n")
        return 0 if watcher.readline() == b"$-1\r\n" else int(watcher.readline())

    benchmark = rig.spawn("redis-benchmark", *SERVER, "-q", "-c", str(clients), "-n", str(total),
                          "-P", str(pipeline), "INCR", "hits", namespace=rig.net.terminal)
    wait_until(count, "the first increment")
    connections = opened(rig)
    for kill in range(1, 11):
        wait_until(lambda: count() >= total * kill // 20, "more increments", 120)
        assert benchmark.running()
        counter.crash()
    assert benchmark.wait(300) == 0, benchmark.output()
    assert rig.net.terminal.counters()["TcpActiveOpens"] == connections
    assert value(rig) == total


def test_cli_sees_each_value_once(rig, counter):
    cli = rig.spawn("redis-cli", *SERVER, namespace=rig.net.terminal, stdin=subprocess.PIPE,
                    bufsize=0)
    for kill in range(10):
        cli.popen.stdin.write(b"INCR hits\n" * 200)
        wait_until(lambda: cli.output().count("\n") > kill * 200, "a reply")
        counter.crash()
    assert opened(rig) == 1
    cli.popen.stdin.close()
    assert cli.wait(120) == 0
    assert cli.output().split() == [str(number) for number in range(1, 2001)]
    assert opened(rig) == 1


def test_nonsense_resets_that_client_alone(rig, counter):
    peer = rig.connect()
    peer.sendall(b"*1\r\n$-5\r\n")
    assert expect_reset(peer) == b""
    assert value(rig) == 0


def test_a_damaged_row_costs_only_its_session(rig, counter):
    peers = [rig.connect() for _ in range(2)]
    for peer in peers:
        peer.sendall(PING)
        assert peer.recv(100) == b"+PONG\r\n"
    with contextlib.closing(sqlite3.connect(rig.dir / "counters.db")) as database, database:
        database.execute("UPDATE sessions SET snapshot = substr(snapshot, 2)"
                         " WHERE rowid = (SELECT min(rowid) FROM sessions)")
    counter.crash()
    assert expect_reset(peers[0]) == b""
    peers[1].sendall(PING)
    assert peers[1].recv(100) == b"+PONG\r\n"


def test_clients_past_the_limit_on_files_only_wait(rig, counter):
    counter.process.kill()
    crowded = rig.spawn(*counter.argv[:1], "-c", CROWDED, *counter.argv[1:], **counter.options)
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peers = [rig.connect() for _ in range(100)]
    for peer in peers:
        peer.sendall(PING)
    for peer in peers:  # Each one that leaves makes room for another.
        assert peer.recv(100) == b"+PONG\r\n"
        peer.close()
    assert crowded.running()


def test_a_client_that_leaves_in_mid_command_is_finished(rig, counter):
    peer = rig.connect()
    peer.sendall(PING + PING[:5])
    peer.shutdown(socket.SHUT_WR)
    assert peer.makefile("rb").read() == b"+PONG\r\n"
    rig.wait_status(live=0, held=0)


def test_a_command_that_crashes_the_counter_costs_only_its_session(rig, counter):
    good, bad = rig.connect(), rig.connect()
    for peer in (good, bad):
        peer.sendall(PING)
        assert peer.recv(100) == b"+PONG\r\n"
    counter.process.kill()
    bad.sendall(b"*1\r\n$6\r\npoison\r\n")
    for _ in range(3 + 2):  # One try begins its time, and one follows that.
        assert rig.spawn(*counter.argv[:1], "-c", FLAWED, *counter.argv[1:],
                         **counter.options).wait() == -signal.SIGSEGV
        age_convictions(rig, 16)
    counter.start()
    assert expect_reset(bad) == b""
    good.sendall(PING)
    assert good.recv(100) == b"+PONG\r\n"

"""A standby that follows the stores: what it takes over, and what it must never disturb."""
import contextlib
import os
import random
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import PORT, wait_until
from terminals import connect_all, exchange_all


def start(rig, *extra, line, **options):
    gateway = rig.start_gateway(*extra, wait=False, **options)
    wait_until(lambda: re.search(line, gateway.output()), line)
    return gateway


def start_standby(rig, *extra, **options):
    return start(rig, "--standby", *extra, line="standing by", **options)


def listening_pids(rig):
    listeners = rig.net.host.run("ss", "-Hltnp", f"sport = {PORT}")
    return sorted(map(int, re.findall(r"pid=(\d+),", listeners)))


def wait_until_served_by(rig, gateway):
    wait_until(lambda: listening_pids(rig) == sorted(gateway.children()) != [], "its listeners")


@pytest.fixture
def serving(rig):
    rig.start_daemon()
    return start(rig, line="serving"), connect_all(rig, 10)


def test_one_that_starts_while_the_daemon_is_away_waits_for_it(rig):
    daemon = rig.start_daemon()
    gateway, terminals = start(rig, line="serving"), connect_all(rig, 2)
    daemon.terminate()
    standby = start(rig, "--standby", line="daemon")
    assert "waiting for the daemon" in standby.output()
    rig.start_daemon()
    standby.wait_for("standing by")
    gateway.terminate()
    exchange_all(terminals)


@pytest.mark.parametrize("ending", ["terminate", "kill"])
def test_it_follows_an_encrypted_store_through_checkpoints(rig, ending):
    (rig.dir / "key").write_bytes(bytes(range(32)))
    key = ("--store-key", rig.dir / "key")
    rig.start_daemon()
    old = start(rig, *key, line="serving", workers=1)
    terminals = connect_all(rig, 40)
    standby = start_standby(rig, *key, workers=1)
    exchange_all(terminals, size=1_000_000)  # More than both logs hold.
    for terminal in terminals:
        terminal.send(reply=100_000)
    getattr(old, ending)()
    exchange_all(terminals)
    assert "damaged" not in standby.output()


def test_a_frozen_standby_holds_up_neither_a_worker_nor_a_restart(rig, serving):
    old, terminals = serving
    standby = start_standby(rig)
    standby.freeze()
    for worker in old.children():
        os.kill(worker, signal.SIGKILL)
    exchange_all(terminals)
    old.kill()
    new = start(rig, line="serving with 2 of 2")
    exchange_all(terminals + connect_all(rig, 10))

    standby.thaw()
    exchange_all(terminals)
    assert "taken over" not in standby.output()
    new.kill()
    exchange_all(terminals)


def test_a_killed_standby_is_not_noticed(rig, serving):
    old, terminals = serving
    before = old.output()
    start_standby(rig).kill()
    exchange_all(terminals)
    assert old.output() == before


def test_it_outwaits_a_restart_of_the_daemon(rig):
    daemon = rig.start_daemon()
    old, terminals = start(rig, line="serving"), connect_all(rig, 10)
    standby = start_standby(rig)
    daemon.kill()
    old.kill()
    wait_until(lambda: "waiting for the daemon" in standby.output())
    rig.start_daemon()
    exchange_all(terminals)
    assert "exited" not in standby.output()


def test_it_covers_for_a_worker_that_crashes_and_gives_the_store_back(rig, serving):
    old, terminals = serving
    standby = start_standby(rig)
    # Only a worker that has lived for a second is taken to have crashed by mishap.
    worker = old.children()[0]
    born = int(Path(f"/proc/{worker}/stat").read_text().split()[21]) / os.sysconf("SC_CLK_TCK")
    wait_until(lambda: float(Path("/proc/uptime").read_text().split()[0]) > born + 1.1)
    os.kill(old.pid, signal.SIGSTOP)
    os.kill(worker, signal.SIGKILL)
    wait_until(lambda: "has taken over" in standby.output())
    exchange_all(terminals + connect_all(rig, 10))
    os.kill(old.pid, signal.SIGCONT)
    wait_until_served_by(rig, old)
    exchange_all(terminals)


def test_a_predecessor_that_is_slow_to_end_gets_its_processors_back(rig, serving):
    old, terminals = serving
    standby = start_standby(rig)
    os.kill(old.pid, signal.SIGSTOP)  # Its dead workers stay, as zombies.
    workers = old.children()
    for worker in workers:
        os.kill(worker, signal.SIGKILL)
    wait_until(lambda: standby.output().count("has taken over") == len(workers))
    assert all(os.sched_getaffinity(worker) == os.sched_getaffinity(0) for worker in workers)
    exchange_all(terminals)


def test_a_frozen_predecessors_listeners_draw_no_more_connections(rig, serving):
    old, terminals = serving
    old.freeze()
    new = start(rig, "--take-over", line="serving")
    wait_until_served_by(rig, new)
    exchange_all(terminals + connect_all(rig, 20))


def test_any_order_of_crashes_upgrades_and_mishaps_of_standbys_loses_nothing(rig):
    """Each reply has the CRC of all input so far, and a nonce that shows if it was made twice."""
    rig.start_daemon()
    active = start(rig, line="serving")
    terminals = connect_all(rig, 24)
    draw, done = random.Random(1), threading.Event()

    def load(own):
        while not done.is_set():
            exchange_all(own, size=3000, reply=3000)

    def crash(standby):
        active.kill()
        return standby

    def upgrade(standby):
        active.terminate()
        return standby

    def kill_standby(standby):
        standby.kill()
        return active

    def crash_both(standby):
        active.signal_group(signal.SIGKILL)
        standby.kill()
        active.kill()
        return start(rig, line="serving")

    def crash_beside_a_frozen_standby(standby):
        standby.freeze()
        active.kill()
        new = start(rig, line="serving")
        standby.thaw()
        new.kill()
        return standby

    def crash_with_two_standbys(standby):
        rival = start_standby(rig)
        active.kill()
        rival.terminate()
        return standby

    def take_over_from_a_frozen_gateway(standby):
        active.freeze()
        new = start(rig, "--take-over", line="serving")
        active.thaw()
        assert active.wait() == 1
        standby.terminate()
        return new

    def kill_a_worker_of_each(standby):
        for gateway in (standby, active):
            with contextlib.suppress(ProcessLookupError):
                os.kill(draw.choice(gateway.children()), signal.SIGKILL)
        return crash(standby)

    faults = 2 * [crash, upgrade, kill_standby, crash_both, crash_beside_a_frozen_standby,
                  crash_with_two_standbys, take_over_from_a_frozen_gateway, kill_a_worker_of_each]
    draw.shuffle(faults)
    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(load, terminals[i::2]) for i in range(2)]
        try:
            for fault in faults:
                active = fault(start_standby(rig))
                wait_until(lambda: "serving with" in active.output(), fault.__name__)
                wait_until_served_by(rig, active)
        finally:
            done.set()
        for each in loads:
            each.result()
    exchange_all(terminals)
    rig.wait_status(live=len(terminals), held=0)

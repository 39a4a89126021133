"""The PostgreSQL gateway under load, through its own failures and its database's."""
import random
import time

import pytest

from harness import wait_until
from payments import THREADS
from postgres import CommitCutter


def start(site):
    gateway = site.start_gateway()
    wait_until(lambda: site.postgres.count("sessions") == THREADS, "the links")
    site.start_terminals()
    site.round()
    return gateway


def cutter_for(site):
    cutter = CommitCutter(site.postgres)
    site.conninfo = cutter.conninfo
    return cutter


def test_repeated_kills(site):
    gateway = start(site)
    for _ in range(15):
        gateway.kill()
        gateway = site.start_gateway()
        site.round()
    site.audit()


def test_kills_during_recovery(site):
    gateway, chance = start(site), random.Random(1)
    for _ in range(40):
        gateway.kill()
        gateway = site.spawn_gateway()
        time.sleep(chance.uniform(0, 0.08))
    site.audit()


def test_kills_while_terminals_connect(site):
    gateway = start(site)
    for _ in range(5):
        site.start_terminals(500, pause_ms=100)
        time.sleep(0.01)
        gateway.kill()
        gateway = site.start_gateway()
    site.audit()


def test_fewer_and_more_threads_after_a_restart(site):
    start(site).kill()
    gateway = site.start_gateway(threads=1)
    site.round()
    gateway.kill()
    site.start_gateway(threads=THREADS + 2)
    wait_until(lambda: site.upstream.output().count("opened") == THREADS + 2, "two more links")
    site.audit(links=THREADS + 2)


@pytest.mark.parametrize("killed", [False, True], ids=["alive", "killed"])
def test_database_stall(site, killed):
    gateway = start(site)
    with site.postgres.stalled():
        site.postgres.wait_for_stalled_batch()
        time.sleep(5)
        if killed:
            gateway.kill()
            site.spawn_gateway()
            time.sleep(1)
    site.audit()


@pytest.mark.parametrize("killed", [False, True], ids=["alive", "killed"])
def test_database_restart(site, killed):
    gateway = start(site)
    for _ in range(3):
        site.postgres.crash()
        site.wait_for(gateway, "waiting for the database")
        if killed:
            gateway.kill()
            gateway = site.spawn_gateway()
        site.postgres.start()
        site.round()
    site.audit()


@pytest.mark.parametrize("fate", ["lost", "done"])
def test_commit_of_unknown_outcome(site, fate):
    cutter = cutter_for(site)
    gateway = start(site)
    for _ in range(5):
        cutter.cut(fate)
        site.round()
    assert gateway.output().count("had succeeded") == (5 if fate == "done" else 0)
    site.audit()


def test_commit_that_lands_after_the_retry_began(site):
    cutter = cutter_for(site)
    gateway = start(site)
    cutter.cut("late")
    site.postgres.wait_for_stalled_batch()
    cutter.deliver()
    site.wait_for(gateway, "had succeeded")
    site.audit()


def test_commit_that_arrives_while_the_successor_recovers(site):
    cutter = cutter_for(site)
    gateway = start(site)
    cutter.cut("late")
    gateway.kill()
    successor = site.spawn_gateway()
    wait_until(lambda: successor.output().count("serving") == THREADS
               or site.postgres.count("pg_locks WHERE NOT granted"), "the successor to get going")
    cutter.deliver()
    site.audit()


def test_commit_that_arrives_after_the_successor_started(site):
    cutter = cutter_for(site)
    gateway = start(site)
    cutter.cut("late")
    gateway.kill()
    site.start_gateway()
    cutter.deliver()
    site.audit()


def test_planned_upgrades_through_a_standby(site):
    gateway = start(site)
    for _ in range(3):
        standby = site.wait_for(site.spawn_gateway("--standby"), "standing by")
        site.round()
        assert "serving" not in standby.output()
        assert gateway.terminate() == 0
        gateway = site.wait_for(standby, "serving", THREADS)
        site.round()
    site.audit()


def test_standby_follows_a_crash(site):
    gateway = start(site)
    site.wait_for(site.spawn_gateway("--standby"), "standing by")
    gateway.kill()
    site.audit()


def test_unannounced_second_gateway_is_refused(site):
    gateway = start(site)
    assert site.spawn_gateway().wait() == 1
    undecided = site.spawn_gateway("--standby", "--take-over")
    assert undecided.wait() != 0
    assert "excludes" in undecided.output()
    site.audit()
    assert gateway.running()


def test_takeover_from_a_running_gateway(site):
    gateway = start(site)
    for _ in range(3):
        successor = site.start_gateway("--take-over")
        assert gateway.wait() == 1
        assert "fenced" in gateway.output()
        gateway = successor
        site.round()
    site.audit()


def test_takeover_from_a_gateway_frozen_in_mid_transaction(site):
    gateway = start(site)
    with site.postgres.stalled():
        # With every thread in a transaction, it is the database that has to stop the old process.
        wait_until(lambda: site.postgres.count("pg_locks WHERE NOT granted") == THREADS)
        gateway.freeze()
    site.start_gateway("--take-over")
    site.round()
    gateway.thaw()
    assert gateway.wait() == 1
    assert "fenced at the database" in gateway.output()
    site.audit()


def test_dry_run_under_load_changes_nothing(site):
    gateway = start(site)
    everything = f"{100 + THREADS} of {100 + THREADS} sessions could be resumed\n"
    for _ in range(2):
        writers = site.postgres.sql("SELECT id FROM writers ORDER BY id")
        dry = site.spawn_gateway("--dry-run")
        assert (dry.wait(), dry.output()) == (0, everything)
        assert site.postgres.sql("SELECT id FROM writers ORDER BY id") == writers
        gateway.kill()
    site.start_gateway()
    site.audit()


def test_daemon_restart_and_lost_table(site):
    gateway = start(site)
    site.daemon.kill()
    site.round()
    site.start_daemon()
    site.rig.drop_state()
    site.round()
    gateway.kill()
    site.start_gateway()
    site.audit()

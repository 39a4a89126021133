"""What the filter and the library do by themselves while the daemon is away."""
import time

import pytest

from harness import wait_until
from harness.rig import MODEST_TABLES

TINY = "max_sessions = 64\ninput_copy_mib = 1\n"


def serve_and_finish(rig, count):
    terminals = [rig.terminal() for _ in range(count)]
    for each in terminals:
        each.exchange()
    for each in terminals:
        each.finish()


def expect_closed_port(rig):
    wait_until(lambda: not rig.net.host.run("ss", "-Hltn"), "the workers' listeners to go")
    with pytest.raises(ConnectionRefusedError):
        rig.connect()


@pytest.mark.parametrize("drain, rounds", [(False, 8), (True, 3)], ids=["protected", "drained"])
def test_ended_sessions_make_room(rig, drain, rounds):
    """Eight rounds are more than the 256 version records hold."""
    daemon = rig.start_daemon(top=TINY, hold_seconds=1, service=f"drain = {str(drain).lower()}")
    rig.start_gateway(workers=1)
    lasting = rig.terminal()
    daemon.kill()
    for _ in range(rounds):
        serve_and_finish(rig, 40)
        time.sleep(1.5)  # Their hold time.
    lasting.exchange()


def test_sessions_that_ended_before_a_resize_make_room(rig):
    daemon = rig.start_daemon(top=TINY.replace("64", "65"), hold_seconds=8)
    rig.start_gateway(workers=1)
    serve_and_finish(rig, 60)
    ended_at = time.monotonic()
    rig.write_config(top=TINY, hold_seconds=8)
    rig.cli("reload")
    daemon.kill()
    time.sleep(max(0, ended_at + 9 - time.monotonic()))
    serve_and_finish(rig, 60)


def test_a_tombstone_is_kept_for_its_hold_time_in_a_full_table(rig):
    daemon = rig.start_daemon(top=TINY)
    rig.start_gateway(workers=1)
    daemon.kill()
    serve_and_finish(rig, 60)
    with pytest.raises(ConnectionError):
        serve_and_finish(rig, 5)


def test_a_gateway_whose_sessions_have_ended_leaves_a_closed_port(rig):
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    serve_and_finish(rig, 1)
    rig.wait_status(live=0)
    daemon.kill()
    gateway.kill()
    expect_closed_port(rig)


@pytest.mark.parametrize("change", ["resize", "table-lost"])
def test_the_port_stays_open_until_the_last_session_of_an_earlier_table_ends(rig, change):
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    if change == "resize":
        rig.write_config(top=MODEST_TABLES.replace("32768", "30000"))
        rig.cli("reload")
    else:
        rig.drop_state()
    terminal.exchange()
    daemon.kill()
    gateway.kill()
    newcomer = rig.terminal()
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    for each in terminal, newcomer:
        each.exchange()
        each.finish()
    wait_until(lambda: rig.status()["live"] == 0, "the sessions' ends")
    daemon.kill()
    gateway.kill()
    expect_closed_port(rig)

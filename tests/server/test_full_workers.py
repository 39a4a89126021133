"""Workers that have reached their limit on open files, and sessions whose peers have vanished."""
import contextlib
import resource
import socket

from harness import PORT, expect_reset, wait_until
from terminals import connect_all, exchange_all

TCP_REPAIR = 19
ROOM = 64


def start_small(rig, **options):
    """A gateway whose one worker has room for ROOM sessions."""
    def few_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (ROOM + 64, ROOM + 64))

    return rig.start_gateway(workers=1, preexec_fn=few_descriptors, **options)


def lose_power(terminals):
    """A socket in repair mode closes without a word, and its host answers a probe with a RST."""
    for terminal in terminals:
        terminal.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        terminal.socket.close()


def test_a_full_worker_leaves_new_terminals_to_one_with_room(rig):
    rig.start_daemon()
    small = start_small(rig)
    early = connect_all(rig, ROOM)
    small.wait_for("descriptor limit")
    rig.start_gateway(workers=1, store="other")
    exchange_all(early + connect_all(rig, 20))


def test_connections_from_an_outage_wait_for_a_worker_that_starts_late(rig):
    rig.start_daemon()
    small = start_small(rig)
    stored = connect_all(rig, ROOM - 4)
    small.kill()
    rig.wait_status(live=0)
    late = [rig.terminal() for _ in range(20)]
    for terminal in late:
        terminal.send()
    for _ in range(2):
        small.kill()
        small = start_small(rig, wait=False)
        small.wait_for("descriptor limit")
        rig.wait_status(live=ROOM, held=16)
        exchange_all(stored + late[:4])  # Later ones of this address would wait for these.
    rig.start_gateway(workers=1, store="other")
    exchange_all(stored + late)


def test_sessions_of_terminals_that_lost_power_make_room_for_their_redials(rig):
    rig.start_daemon()
    start_small(rig)
    silent, *rebooted = connect_all(rig, ROOM - 1)
    lose_power(rebooted)
    first = connect_all(rig, 1)
    rig.wait_status(live=2)
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    exchange_all([silent, *first, *connect_all(rig, 20)])


def test_restarts_do_not_put_off_the_probe_of_a_silent_terminal(rig):
    """No one socket lives for as long as the idle time."""
    rig.net.host.sysctl("ipv4.tcp_keepalive_time", 7)
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    silent, rebooted = connect_all(rig, 2)
    lose_power([rebooted])
    for _ in range(8):
        gateway.kill()
        gateway = rig.start_gateway(workers=1)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: "reset_by_peer" in rig.cli("resets", "--json").stdout, timeout=4)
            break
    assert "reset_by_peer" in rig.cli("resets", "--json").stdout
    silent.exchange()


def dial_a_full_host(rig):
    """The stored terminals, and one with a request whose SYN the filter has answered. It does that
    only until the daemon sees that nobody listens, so the last place may have to be filled anew."""
    def listens():
        return rig.net.host.run("ss", "-Hltn", f"sport = {PORT}")

    def fill_and_dial():
        wait_until(listens, "the listener")
        stored.extend(connect_all(rig, 1))
        wait_until(lambda: not listens(), "the listener's end")
        try:
            return rig.terminal()
        except ConnectionRefusedError:
            stored.pop().finish()
            return None

    start_small(rig)
    stored = connect_all(rig, ROOM - 1)
    late = wait_until(fill_and_dial, "an answered dial", 120)
    late.send()
    return stored, late


def test_a_dial_that_a_full_host_has_answered_is_served_once_there_is_room(rig):
    rig.start_daemon()
    stored, late = dial_a_full_host(rig)
    rig.wait_status(live=ROOM, held=1)
    stored.pop().finish()
    late.receive()
    exchange_all([*stored, late])


def test_or_else_it_is_reset_unacknowledged_at_the_end_of_its_hold(rig):
    rig.start_daemon(hold_seconds=3)
    capture = rig.capture()
    stored, late = dial_a_full_host(rig)
    assert expect_reset(late.socket) == b""
    capture.trace(late.socket).assert_no_ack_past(0)
    exchange_all(stored)

"""holdfast-gateway never deadlocks against a peer, and resets those that it cannot take back."""
import socket
import time

import pytest

from harness import expect_reset
from support import SMALL_RECEIVE_BUFFER, TCP_OPTIONS, set_tcp_options

pytestmark = pytest.mark.parametrize("options", [TCP_OPTIONS, ()], ids=["modern", "legacy"])


@pytest.fixture(autouse=True)
def peers_options(rig, options):
    set_tcp_options(rig.net.terminal, options)


@pytest.fixture
def gateway(rig):
    rig.start_daemon()
    return rig.start_gateway()


def test_split_frames_under_nagle(rig, gateway):
    terminal = rig.terminal()
    for cut in (1, 8, 15, 16, 17, 100):
        frame = terminal.frame(size=208)
        terminal.socket.sendall(frame[:cut])
        terminal.socket.sendall(frame[cut:])
        terminal.receive()
    terminal.finish()


def test_1_mib_frames_through_a_2_kb_send_buffer(rig, gateway):
    terminal = rig.terminal(options=[(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024)], timeout=200)
    terminal.exchange(size=1 << 20)
    frame = terminal.frame(size=1 << 20)
    terminal.socket.sendall(frame[:500_000])
    gateway.kill()
    rig.start_gateway()
    terminal.socket.sendall(frame[500_000:])
    terminal.finish()


def test_a_reader_that_stops_for_a_minute(rig, gateway):
    rig.net.terminal.sysctl("ipv4.tcp_retries2", 5)
    capture = rig.capture()
    stopped, other = rig.terminal(options=[SMALL_RECEIVE_BUFFER]), rig.terminal()
    for _ in range(20):
        stopped.send(size=1000, reply=1 << 20)
    for second in range(60):
        time.sleep(1)
        other.exchange()
        if second == 30:
            stopped.send()
    stopped.receive_all()
    capture.trace(stopped.socket).assert_only_stalled()
    stopped.finish()


@pytest.mark.parametrize("successor", ["none", "empty-directory", "none-and-table-lost"])
def test_sessions_that_nobody_claims_are_reset_when_the_hold_ends(rig, successor):
    rig.start_daemon(hold_seconds=60 if successor == "none-and-table-lost" else 12)
    gateway, capture = rig.start_gateway(), rig.capture()
    idle, sending, receiving = (rig.terminal(options=[SMALL_RECEIVE_BUFFER], timeout=60)
                                for _ in range(3))
    receiving.send(reply=1 << 20)
    for terminal in (idle, sending):
        terminal.exchange()
    killed_at = time.time()
    gateway.kill()
    rig.wait_status(held=3)
    sending.send()
    if successor == "empty-directory":
        rig.start_gateway("--accept-loss", store="empty")
        rig.terminal().exchange()
    if successor == "none-and-table-lost":  # Only a peer that speaks can be found.
        rig.set_hold(12)
        rig.drop_state()
        idle.send()
        receiving.send()
    for terminal in (idle, sending, receiving):
        expect_reset(terminal.socket)
        trace = capture.trace(terminal.socket)
        trace.assert_no_ack_past(64)
        assert min(each.time for each in trace.to_peer if "R" in each.flags) > killed_at + 11.9
    rig.wait_status(held=0)

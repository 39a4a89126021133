"""Sessions that survive a fault, and then wait longer than they should."""
import os
import shutil
import signal
import socket
import sys
import time

import pytest

from harness import HOST, PORT, Stage, receive, wait_until
from harness.network import endpoint
from known import PROMPTLY, PYTHON, ROOT, known_issue, served


def backed_off(rig, **options):
    """A Linux peer without timestamps, whose request has just waited through an outage."""
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", 0)
    stage = Stage(rig)
    talk = stage.open(**options)
    talk.exchange(100, 100)
    with stage.outage("crash", 8):
        talk.peer_sends(100)
    talk.exchange(0, 100)
    return talk


@known_issue("K33", "a Linux peer without timestamps keeps its backed-off timer", timing=True)
def test_a_request_that_is_lost_after_an_outage_comes_again_promptly(rig):
    talk = backed_off(rig)
    with rig.net.dropping("iifname to-terminal"):
        talk.peer_sends(100)
        time.sleep(0.5)  # Its tail loss probe is lost too.
    talk.session.read(100, timeout=PROMPTLY)


@known_issue("K34", "a corked Linux peer sends on its backed-off timer", timing=True)
def test_a_corked_request_comes_promptly_after_an_outage(rig):
    talk = backed_off(rig, options=[(socket.IPPROTO_TCP, socket.TCP_CORK, 1)])
    talk.peer_sends(100)
    talk.session.read(100, timeout=PROMPTLY)


@known_issue("A7", "a new socket takes the round trip to be zero, and slows down", timing=True)
def test_a_download_without_timestamps_keeps_its_pace_through_a_crash(rig):
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", 0)
    rig.detour().delay = 0.15
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    undisturbed, disturbed = served(rig, 2)
    started = time.monotonic()
    undisturbed.exchange(reply=3_000_000)
    usual = time.monotonic() - started
    disturbed.send(reply=3_000_000)
    time.sleep(1.08)  # The fourth flight is on its way.
    os.kill(gateway.children()[0], signal.SIGKILL)
    started = time.monotonic()
    disturbed.receive_all()
    assert time.monotonic() - started < usual + PROMPTLY


@known_issue("N13", "the peer takes a late commit for a round trip, and sets its timer by it",
             timing=True)
def test_late_commits_do_not_slow_the_recovery_from_a_table_loss(stage):
    talk = stage.open(options=[(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")])
    talk.exchange(100_000, 0)
    talk.peer_sends(60_000)
    talk.app_reads(60_000)
    for step in range(1, 31):  # Each ACK restarts the peer's timer, and gives it an older sample.
        talk.app_commits(talk.committed + 1500)
        time.sleep(step * 0.015)
    stage.suffer("table-lost-then-crash")
    talk.exchange(0, 0, timeout=PROMPTLY)


@known_issue("AH1", "a session that its store lacks holds its address back for the hold time")
@pytest.mark.parametrize("loss", ["rows", "table"])
def test_a_session_that_its_store_lacks_holds_no_new_connection_back(rig, loss):
    incr = b"*2\r\n$4\r\nINCR\r\n$4\r\nhits\r\n"

    def start(folder):
        counter = rig.spawn(sys.executable, ROOT / "examples/resp-counter/counter.py",
                            endpoint(HOST), rig.dir / folder / "counters.db", env=PYTHON)
        wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
        return counter

    rig.start_daemon()
    (rig.dir / "store").mkdir()
    start("store").kill()
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    counter, lost = start("store"), rig.connect()
    lost.sendall(incr)
    assert receive(lost, 4) == b":1\r\n"
    counter.kill()
    if loss == "table":
        rig.drop_state()
    else:
        lost.sendall(incr)
    start("backup")
    newcomer = rig.connect(timeout=PROMPTLY)
    newcomer.sendall(incr)
    assert receive(newcomer, 4) == b":1\r\n"


@known_issue("AH2", "an adopted socket gets none of the input that its refilled entry saw",
             timing=True)
def test_a_request_that_follows_a_table_loss_under_a_frozen_gateway_is_answered_promptly(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminal, = served(rig, 1)
    gateway.freeze()
    rig.drop_state()
    terminal.send()
    time.sleep(7.5)  # Just past its fifth retransmission.
    gateway.thaw()
    terminal.socket.settimeout(PROMPTLY)
    terminal.receive_all()

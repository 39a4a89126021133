"""The host has no route to a peer for longer than the hold time, and the gateway restarts."""
import threading
import time

from harness import TERMINAL, Stage, wait_until
from harness.stage import Conversation

HOLD = 6


def remove_route(rig, daemon):
    """`ip` can take seconds on a busy machine, and the daemon's absence uses up no hold."""
    daemon.freeze()
    rig.net.host.ip(f"route add throw {TERMINAL}")
    daemon.thaw()


def test_idle_peers_are_served_after_an_unreachable_route_has_lasted_two_hold_times(rig):
    """connect() then fails with another error than it does with no route."""
    rig.start_daemon(hold_seconds=HOLD)
    gateway = rig.start_gateway(workers=1)
    terminals = [rig.terminal() for _ in range(3)]
    for each in terminals:
        each.exchange()
    standby = rig.start_gateway("--standby", workers=1, wait=False)  # A start can be slow.
    wait_until(lambda: "standing by" in standby.output(), "the standby")
    rig.net.host.ip(f"route add unreachable {TERMINAL}")
    gateway.kill()
    time.sleep(2 * HOLD)
    rig.net.host.ip(f"route del unreachable {TERMINAL}")
    for each in terminals:
        each.exchange()


def test_a_peer_that_connected_in_the_outage_is_served_later(rig):
    daemon = rig.start_daemon(hold_seconds=HOLD)
    gateway = rig.start_gateway(workers=1)
    older = rig.terminal()
    older.exchange()
    gateway.kill()
    newer = rig.terminal()
    rig.wait_status(held=2)
    remove_route(rig, daemon)
    rig.start_gateway(workers=1)
    time.sleep(HOLD + 2)
    rig.net.host.ip(f"route del throw {TERMINAL}")
    older.exchange()
    newer.exchange()


def test_an_upstream_is_resumed_later(rig):
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 9000))
    upstream.listen()
    stage = Stage(rig, service=f'upstreams = ["{TERMINAL}:9000"]', hold_seconds=HOLD)
    session = stage.app.connect(f"{TERMINAL}:9000")
    peer, (_, port) = upstream.accept()
    talk = Conversation(peer, session, lambda: stage.capture.trace(9000, port))
    talk.exchange()
    stage.crash()
    remove_route(rig, stage.daemon)
    app = stage.restart()
    route_returns = threading.Timer(HOLD + 2, rig.net.host.ip, [f"route del throw {TERMINAL}"])
    route_returns.start()
    talk.resume(app)
    route_returns.join()
    talk.verify()

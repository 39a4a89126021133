"""No nonce is used twice, wherever the gateway dies. Its replies are random, so one that was made
and encrypted again would show."""
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HOST, PORT, expect_reset, wait_until
from harness.network import endpoint
from harness.rig import program
from wire import ALERT, DATA, Tap, check_nonces


def port_of(terminal):
    return terminal.socket.tcp.getsockname()[1]


def check(site, tap, terminal):
    stream, repeated = tap.stream_to(port_of(terminal))
    return check_nonces(stream, site.key_log), repeated


def sent(tap, terminal):
    return len(tap.stream_to(port_of(terminal))[0])


def test_output_that_was_lost_is_sent_again_as_it_was(rig, site, version):
    tap, gateway = Tap(rig), site.start_gateway()
    terminal = site.terminal(version)
    for _ in range(3):
        before = sent(tap, terminal)
        with rig.net.dropping(f"tcp sport {PORT}"):
            terminal.send(reply=1000)
            wait_until(lambda: sent(tap, terminal) > before, "the reply")
            gateway.kill()
        gateway = site.start_gateway()
        terminal.exchange()
    terminal.finish()
    kinds, repeated = check(site, tap, terminal)
    assert kinds == [DATA] * (len(kinds) - 1) + [ALERT] and repeated >= 3000


@pytest.mark.parametrize("call", ["pwritev", "fdatasync", "send"])
def test_killed_around_each_call_that_saves_or_sends(rig, site, version, call):
    tap, gateway = Tap(rig), site.start_gateway()
    terminal = site.terminal(version)
    gateway.kill()
    for step in range(6):
        gateway = rig.spawn(program("holdfast-gateway-faulty"), "--listen", endpoint(HOST), "--dir",
                            rig.dir / "store", *site.flags(),
                            env={"FAULT_CALL": call, "FAULT_STEP": str(step)})

        def keep_busy(dying=gateway):
            while dying.running():
                terminal.exchange(reply=3000)

        with ThreadPoolExecutor() as pool:
            busy = pool.submit(keep_busy)
            assert gateway.wait() == -signal.SIGKILL
            gateway = site.start_gateway()
            busy.result()
        terminal.exchange()
        gateway.kill()
    site.start_gateway()
    terminal.finish()
    assert check(site, tap, terminal)[0].count(ALERT) == 1


def test_replies_after_the_peers_close_notify_go_on_through_crashes(rig, site, version):
    tap, gateway = Tap(rig), site.start_gateway()
    terminal = site.terminal(version, options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)])
    for _ in range(4):
        terminal.send(reply=1_500_000)
    terminal.socket.close_notify()
    terminal.socket.wait_acknowledged()
    for _ in range(3):
        terminal.receive()
        gateway.kill()
        gateway = site.start_gateway()
    terminal.receive()
    assert terminal.socket.recv(1) == b""
    assert check(site, tap, terminal)[0].count(ALERT) == 1


def test_a_stale_store_sends_nothing_but_a_reset(rig, site, version):
    tap, gateway = Tap(rig), site.start_gateway()
    terminal = site.terminal(version)
    gateway.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "copy")
    gateway = site.start_gateway()
    terminal.exchange()
    gateway.kill()
    before = sent(tap, terminal)
    terminal.send()
    (rig.dir / "copy/accept-loss").touch()
    site.start_gateway(store="copy")
    assert expect_reset(terminal.socket.tcp) == b""
    assert sent(tap, terminal) == before and check(site, tap, terminal)[0] == [DATA, DATA]

"""The gateway killed at each step of its work. Every terminal must see only a stall."""
import contextlib
import os
import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HOST, PORT, wait_until
from terminals import connect_all, exchange_all, start_faulty_gateway, wait_acknowledged


def at_each_step(**steps):
    """Takes, for each call, how many steps (before it, after it) the test is sure to reach."""
    cases = [(call, step) for call, count in steps.items() for step in range(count)]
    return pytest.mark.parametrize("call,step", cases)


def lifetime(terminal):
    """Every stage of a session: a split request, a long reply, and the close."""
    terminal.exchange()
    frame = terminal.frame(size=3000, reply=300_000)
    terminal.socket.sendall(frame[:1000])
    time.sleep(0.02)
    terminal.socket.sendall(frame[1000:])
    terminal.receive_all()
    terminal.send()
    terminal.finish()


def restart_when_dead(rig, gateway, timeout=20):
    assert gateway.wait(timeout) == -signal.SIGKILL
    return rig.start_gateway(workers=1)


@at_each_step(accept4=4, recv=8, pwritev=8, fdatasync=8, send=8, sendmsg=12, shutdown=2)
def test_killed_at_a_step_of_a_sessions_life(rig, call, step):
    rig.start_daemon()
    capture = rig.capture()
    gateway = start_faulty_gateway(rig, call=call, step=step)
    wait_until(lambda: "serving" in gateway.output() or not gateway.running())
    with ThreadPoolExecutor() as pool:
        restarted = pool.submit(restart_when_dead, rig, gateway)
        try:
            terminal = rig.terminal()
        except ConnectionRefusedError:
            # The step came in the store's opening, so there was no session to hold the port for.
            assert not any(each.flags == "S." for each in capture.segments())
            restarted.result()
            terminal = rig.terminal()
        lifetime(terminal)
        restarted.result()
    capture.trace(terminal.socket).assert_no_flags("RS")
    rig.wait_status(live=0, held=0)


@at_each_step(pwritev=2, fdatasync=2, connect=10, sendmsg=6, send=4)
def test_killed_at_a_step_of_resuming(rig, call, step):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    capture = rig.capture()
    terminals = connect_all(rig, 5)
    terminals[0].send(reply=3_000_000)
    gateway.kill()
    for terminal in terminals:
        terminal.send()
    restart_when_dead(rig, start_faulty_gateway(rig, call=call, step=step))
    exchange_all(terminals)
    for terminal in terminals:
        capture.trace(terminal.socket).assert_only_stalled()


@pytest.mark.parametrize("call,step", [("pwritev", s) for s in range(2, 10)]
                         + [("pwrite", s) for s in range(2)])
def test_killed_at_a_step_of_a_checkpoint(rig, call, step):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 12)
    frames = [terminal.frame(size=100_000) for terminal in terminals]
    for terminal, frame in zip(terminals, frames):
        terminal.socket.sendall(frame[:-1])  # Enough saved input for a checkpoint of many batches.
    for terminal in terminals:
        wait_acknowledged(terminal)
    gateway.terminate()
    # With nothing else to do, what it writes is its checkpoint, and then zeros over the old log.
    restart_when_dead(rig, start_faulty_gateway(rig, call=call, step=step))
    for terminal, frame in zip(terminals, frames):
        terminal.socket.sendall(frame[-1:])
    exchange_all(terminals)


def test_sessions_that_are_put_off_for_first_replies_go_on(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 600)  # More than two steps of a resume.
    gateway.kill()
    # A backlog that takes more than one turn, with no later event to ask for the next.
    for terminal in terminals[:300]:
        terminal.socket.sendall(b"".join(terminal.frame(size=1000) for _ in range(18)))
    rig.start_gateway(workers=1)
    for terminal in terminals[:300]:
        terminal.receive_all()
    exchange_all(terminals)


def test_crash_loop_under_traffic(rig):
    rig.start_daemon()
    gateway = rig.start_gateway()
    terminals = connect_all(rig, 12)
    crashing = True

    def work(seed):
        shapes = random.Random(seed)
        while crashing:
            terminals[seed].exchange(shapes.choice([16, 300, 200_000]),
                                     shapes.choice([16, 300, 200_000]))
        terminals[seed].finish()

    lives = random.Random(0)
    with ThreadPoolExecutor(len(terminals)) as pool:
        results = pool.map(work, range(len(terminals)))
        try:
            for _ in range(60):
                gateway.signal_group(signal.SIGKILL)  # The next starts without waiting for it.
                gateway = rig.start_gateway(wait=False)
                time.sleep(lives.uniform(0, 0.12))
        finally:
            crashing = False
        list(results)


def test_one_worker_killed_is_restarted(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=4)
    terminals = connect_all(rig, 40)
    for worker in gateway.children():
        os.kill(worker, signal.SIGKILL)
        exchange_all(terminals)
        wait_until(lambda: len(set(gateway.children()) - {worker}) == 4, "a new worker")


def test_workers_do_not_outlive_their_supervisor(rig):
    rig.start_daemon()
    gateway = rig.start_gateway()
    terminals = connect_all(rig, 8)
    gateway.kill_leader()
    rig.wait_status(live=0, held=8)
    rig.start_gateway()
    exchange_all(terminals)


def test_restart_with_other_numbers_of_workers(rig):
    rig.start_daemon()
    terminals, most = [], 0
    for workers in (4, 1, 3, 7, 2):
        most = max(most, workers)  # Every store goes on serving.
        gateway = rig.start_gateway(workers=workers)
        wait_until(lambda: "serving" in gateway.output())
        terminals += connect_all(rig, 100)  # Enough to leave no store empty.
        exchange_all(terminals)
        listeners = rig.net.host.run("ss", "-Hlt", f"sport = {PORT}")
        assert len(listeners.splitlines()) == most
        assert len(gateway.children()) == workers
        gateway.kill()


def test_long_reply_and_the_close_behind_it_continue_after_a_crash(rig):
    rig.start_daemon()
    gateway = rig.start_gateway()
    terminal = rig.terminal()
    terminal.send(reply=30_000_000)
    terminal.send()
    terminal.socket.shutdown(socket.SHUT_WR)
    terminal.socket.recv(1, socket.MSG_PEEK)
    gateway.kill()
    rig.start_gateway()
    terminal.receive_all()
    assert terminal.socket.recv(1) == b""


def test_gateway_that_returns_before_the_daemon_waits_for_it(rig):
    daemon = rig.start_daemon()
    gateway = rig.start_gateway()
    terminals = connect_all(rig, 20)
    daemon.kill()
    gateway.kill()
    gateway = rig.start_gateway(wait=False)
    wait_until(lambda: "waiting for the daemon" in gateway.output())
    rig.start_daemon()
    exchange_all(terminals)


def test_sessions_resume_while_someone_else_has_the_port(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 5)
    gateway.kill()
    squatter = rig.net.host.open_socket(socket.AF_INET)
    squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)

    def squat():
        with contextlib.suppress(OSError):  # The old listener takes a moment to go.
            squatter.bind((HOST, PORT))
            squatter.listen()
            return True

    wait_until(squat)
    gateway = rig.start_gateway(workers=1, wait=False)
    wait_until(lambda: "cannot take new sessions" in gateway.output())
    squatter.close()
    exchange_all(terminals + connect_all(rig, 2))
    assert "exited" not in gateway.output()

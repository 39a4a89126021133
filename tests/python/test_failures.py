"""Failures of a Python program that are no session's fault."""
import errno
import os
import signal
import sys

import holdfast
import pytest
from harness import PORT, expect_reset, receive, wait_until

PROGRAM = """
import holdfast, os, signal, sys
def fail(*_):
    raise FileNotFoundError("settings")
signal.signal(signal.SIGHUP, fail)
class Echo(holdfast.Handler):
    def on_start(self, server):
        print("worker", os.getpid(), flush=True)
    def on_message(self, connection, frame):
        if os.path.exists(once := sys.argv[1] + ".fail"):
            os.unlink(once)
            raise getattr(__builtins__, frame.body.decode().strip())
        connection.send(frame.message)
framing = (holdfast.Framing.function(lambda data: data.find(b"\\n") + 1)
           if sys.argv[2] == "function" else holdfast.Framing.delimiter(b"\\n"))
sys.exit(holdfast.serve(holdfast.ServerOptions(
    listen="198.18.1.2:7000", directory=sys.argv[1], framing=framing), Echo()))
"""


def start(host, framing="delimiter"):
    server = host.spawn(sys.executable, "-c", PROGRAM, host.dir / "store", framing)
    wait_until(lambda: host.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = host.connect()
    echo(peer, b"first\n")
    return server, peer


def echo(peer, line):
    peer.sendall(line)
    assert receive(peer, len(line)) == line


@pytest.mark.parametrize("framing", ["delimiter", "function"])
def test_a_signal_handler_that_raises_between_callbacks_drops_no_message(host, framing):
    server, peer = start(host, framing)
    os.kill(int(server.output().split("worker ")[1].split()[0]), signal.SIGHUP)
    echo(peer, b"second\n")
    echo(peer, b"third\n")


@pytest.mark.parametrize("raised", ["SystemExit", "MemoryError"])
def test_a_failure_of_the_process_costs_no_session(host, raised):
    _, peer = start(host)
    (host.dir / "store.fail").touch()
    echo(peer, raised.encode() + b"\n")


FORKS = """
import holdfast, os, sys, threading, time
steps = holdfast.Steps(holdfast.ServerOptions(
    listen="198.18.1.2:7000", directory=sys.argv[1], framing=holdfast.Framing.delimiter(b"x")))
threading.Thread(target=steps.next, daemon=True).start()
while not steps._users:
    time.sleep(0.01)
if (child := os.fork()) == 0:
    sys.exit(5)
print("the child gave", os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
"""


def test_a_forked_child_can_exit_while_its_parent_waits_for_a_step(host):
    parent = host.spawn(sys.executable, "-c", FORKS, host.dir / "store")
    assert parent.wait(20) == 0 and "the child gave 5" in parent.output()


FORKS_IN_A_STEP = """
import holdfast, os, sys, threading
steps = holdfast.Steps(holdfast.ServerOptions(
    listen="198.18.1.2:7000", directory=sys.argv[1], framing=holdfast.Framing.delimiter(b"x")))
def keep_busy():
    while not steps.stopped:
        steps.next(0.0001)
for _ in range(3):
    threading.Thread(target=keep_busy, daemon=True).start()
for turn in range(40):
    with steps.begin() as step:
        if (child := os.fork()) == 0:
            sys.exit(5 if turn % 2 or not step.commit() else 6)
        assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 5
"""


def test_a_step_of_the_parents_does_nothing_in_a_forked_child(host):
    parent = host.spawn(sys.executable, "-c", FORKS_IN_A_STEP, host.dir / "store")
    assert parent.wait(60) == 0, parent.output()


def test_a_handler_whose_call_would_run_nothing_is_refused(host):
    class Awaited(holdfast.Handler):
        async def on_message(self, connection, frame):
            connection.send(frame.message)

    options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=host.dir / "store",
                                     framing=holdfast.Framing.delimiter(b"\n"))
    with pytest.raises(TypeError, match="plain function"):
        holdfast.Server(options, Awaited())


DECORATED = """
import holdfast, sys
class Deferred(holdfast.Handler):
    async def answer(self, connection, frame):
        connection.send(frame.message)
    def on_message(self, connection, frame):
        return self.answer(connection, frame)
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                        framing=holdfast.Framing.delimiter(b"\\n")), Deferred()))
"""


def test_a_callback_that_returns_its_work_undone_has_failed(host):
    server = host.spawn(sys.executable, "-c", DECORATED, host.dir / "store")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = host.connect()
    peer.sendall(b"pay\n")
    wait_until(lambda: "must be a plain function" in server.output(), "the complaint")
    expect_reset(peer)


def test_a_block_whose_begun_step_takes_no_effect_raises(host):
    options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=host.dir / "store",
                                     framing=holdfast.Framing.delimiter(b"\n"))
    with holdfast.Steps(options) as steps:
        with pytest.raises(holdfast.Error) as race, steps.begin() as loser:
            loser.put(b"n", (loser.get(b"n") or b"") + b"loser")
            with steps.begin() as winner:
                winner.put(b"n", b"winner")
        assert race.value.errno == errno.EAGAIN
        with pytest.raises(holdfast.Error) as stop, steps.begin() as late:
            assert late.take(b"n") == b"winner"
            steps.stop()
            wait_until(lambda: steps.next(0) or steps.stopped)
        assert stop.value.errno == errno.ESHUTDOWN


CROWDED = """
import contextlib, holdfast, os, threading, time
owner = holdfast.Owner("gateway", 1, without_versions=True)
listener, sessions = owner.listen("198.18.1.2:7000"), []
print("listening", flush=True)
while len(sessions) < 2:
    sessions += owner.accept(listener)
    time.sleep(0.01)
number, theirs = (each.fileno() for each in sessions)
own = os.dup(number)
with contextlib.suppress(OSError):
    for _ in range(100_000):
        os.dup(0)
done = threading.Event()
def reuse():
    while not done.is_set():
        os.dup2(theirs, number)
        os.dup2(own, number)
reuser = threading.Thread(target=reuse)
reuser.start()
for _ in range(20_000):
    with contextlib.suppress(OSError):
        sessions[0].write(b"x")
done.set()
reuser.join()
sessions[0].write(b"!")
sessions[1].write(b"yours")
time.sleep(600)
"""


def test_a_write_follows_no_reused_number_in_a_process_that_is_out_of_files(host):
    program = host.spawn(sys.executable, "-c", CROWDED)
    wait_until(lambda: "listening" in program.output(), "the listener")
    peers = [host.connect() for _ in range(2)]
    assert receive(peers[1], 5) == b"yours"
    assert receive(peers[0], 1) in (b"x", b"!")


def test_no_step_commits_once_a_stop_has_been_asked_for(host):
    """free() hides the upstream at once, and a step that saw none must not take effect."""
    for attempt in range(20):
        options = holdfast.ServerOptions(directory=host.dir / f"store-{attempt}", plain=True,
                                         listen=f"198.18.1.2:{PORT + 1}",
                                         framing=holdfast.Framing.delimiter(b"\n"))
        with holdfast.Steps(options) as steps:
            step = steps.begin()
            step.put(b"declined", b"")
            steps.stop()
            assert not step.commit()

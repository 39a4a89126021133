"""What ends a Python callback without being its session's fault."""
import os
import signal
import sys

import holdfast
import pytest
from harness import PORT, receive, wait_until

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


def test_a_handler_whose_call_would_run_nothing_is_refused(host):
    class Awaited(holdfast.Handler):
        async def on_message(self, connection, frame):
            connection.send(frame.message)

    options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=host.dir / "store",
                                     framing=holdfast.Framing.delimiter(b"\n"))
    with pytest.raises(TypeError, match="plain function"):
        holdfast.Server(options, Awaited())

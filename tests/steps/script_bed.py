"""Runs script.cpp or one of its translations, and holds the conversation that all must pass."""
import fcntl
import socket
import struct
import sys
import termios
from pathlib import Path

from harness import HOST, TERMINAL, expect_reset, wait_until
from harness.network import endpoint
from harness.rig import program

sys.path.append(str(Path(__file__).parents[1] / "engine"))
from blame_file import skip_time_for_rollback  # noqa: E402

UPSTREAM = endpoint(TERMINAL, 9000)
FINISHED, RESET_BY_PEER, ABORTED, MESSAGE_TOO_LONG, CRASHES_APPLICATION = 64, 66, 67, 79, 80
INPUT_BEHIND = 70
SMALL_WINDOW = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)]
PYTHON = {"PYTHONPATH": str(Path(__file__).parents[2] / "python"),
          "LD_LIBRARY_PATH": program("../lib")}


class Lines:
    def __init__(self, connection):
        self.socket, self.buffer = connection, b""

    def say(self, *lines):
        self.socket.sendall("".join(line + "\n" for line in lines).encode())

    def hear(self):
        """None after the FIN."""
        while b"\n" not in self.buffer:
            if not (more := self.socket.recv(65536)):
                return None
            self.buffer += more
        line, self.buffer = self.buffer.split(b"\n", 1)
        return line.decode()

    def ask(self, line):
        self.say(line)
        return self.hear()

    def reset(self):
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.socket.close()


def listen_upstream(rig):
    listener = rig.net.terminal.open_socket(socket.AF_INET)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind((TERMINAL, 9000))
    listener.listen()
    listener.settimeout(20)
    return rig.cleanup.enter_context(listener)


def accept_lines(listener):
    connection = listener.accept()[0]
    connection.settimeout(20)
    return Lines(connection)


class ScriptBed:
    """`spawn` takes the program's arguments, and starts it. It is to print "ready"."""

    def __init__(self, rig, *options, spawn=None):
        self.rig, self.options = rig, options
        self._spawn = spawn or (lambda *rest: rig.spawn(program("steps-script-cpp"), *rest))
        self.daemon = rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')
        self.start()

    def spawn(self, *options):
        store = self.rig.dir / "store"
        return self._spawn(endpoint(HOST), store, UPSTREAM, *self.options, *options)

    def start(self):
        self.process = self.spawn()
        wait_until(lambda: "ready" in self.process.output(), "the script's server", 60)

    def crash(self):
        self.process.kill()
        self.start()

    def skip_time_for_rollback(self):
        skip_time_for_rollback(self.rig.dir / "store")

    def client(self, **options):
        """It has its connection's `id`."""
        client = Lines(self.rig.connect(**options))
        assert client.hear() == "hello -1"
        client.id = client.ask("id")
        return client


def faulty_bed(rig, *options):
    """Its disk obeys the files that tests/server/faults.cpp lists."""
    return ScriptBed(rig, *options, spawn=lambda *rest: rig.spawn(
        program("steps-script-faulty"), *rest, env={"FAULT_DIR": str(rig.dir)}))


class Gate:
    """Holds a step at one of its commands."""

    def __init__(self, bed, name="gate"):
        self.bed, self.path = bed, bed.rig.dir / name

    def __str__(self):
        return f"await {self.path}"

    def wait_reached(self):
        wait_until(lambda: f"awaiting {self.path}" in self.bed.process.output(), "the step")

    def open(self):
        self.path.touch()


def wait_acknowledged(peer):
    wait_until(lambda: fcntl.ioctl(peer.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4),
               "the acknowledgment")


def closed_step_of(client, witness):
    return wait_until(lambda: (row := witness.ask(f"get closed-{client.id}")) != "none" and row,
                      "the closed step")


def undelivered(client, witness):
    """The lines that have been kept for that connection."""
    witness.say(f"rows holdfast/undelivered/{client.id}/;echo end")
    lines = [witness.hear()]
    while not lines[-1].endswith(";end"):
        lines.append(witness.hear())
    return [line.partition("=")[2] for line in lines[:-1]]


def converse(rig, spawn):
    """Every call that steps offer, on both sides of a crash."""
    listener = listen_upstream(rig)
    bed = ScriptBed(rig, spawn=spawn)
    issuer = accept_lines(listener)
    assert issuer.hear() == "hello 0"
    assert issuer.ask("about") == "1 1 0 6 5"
    one, two = bed.client(), bed.client()
    assert one.ask("about;connections") == "2 1 -1 18 17;3"
    assert one.ask("peer") == endpoint(*one.socket.getsockname())
    assert one.ask("rollback 2;about") == "ok;4 3 -1 17 16"
    assert 0 <= int(one.ask("age")) < 60_000
    assert one.ask("reply first mine") == "first"
    assert two.ask("setstate before;state") == "ok;"
    assert (one.ask(f"begin yours {two.id}"), one.hear()) == ("before", "ok")
    assert one.ask(f"send {two.id} across;send up onward;send 1 nowhere") == "1;1;0"
    assert (two.hear(), issuer.hear()) == ("across", "onward")
    assert (one.ask("begin unprompted"), one.hear()) == ("unprompted", "ok")
    assert one.ask("put a1 x -1;put a2 y -1;put b z -1;get a1;rows a") == "ok;ok;ok;x;a1=x,a2=y,"
    assert two.ask("take a2;take a2;rows a") == "y;none;a1=x,"
    number = int(one.ask("number"))

    bed.process.kill()
    one.say("state;rows a;get b")
    bed.start()
    assert one.hear() == "mine;a1=x,;z"
    assert two.ask("state;about") == "yours;4 1 -1 12 11"
    assert int(one.ask("number")) > number
    assert one.ask(f"put soon {two.id} 10;send up again") == "ok;1"
    assert (two.hear(), issuer.hear()) == ("due soon 0", "again")
    assert one.ask("get soon") == "none"

    ended, closed, aborted = bed.client(), bed.client(), bed.client()
    assert one.ask(f"end {ended.id};close {closed.id};abort {aborted.id}") == "ok;ok;ok"
    assert (ended.hear(), closed.hear()) == (None, None)
    expect_reset(aborted.socket)
    ended.say("put after-end x -1")
    wait_until(lambda: one.ask("get after-end") == "x")
    assert closed_step_of(closed, one) == f"{FINISHED}|"
    assert closed_step_of(aborted, one).startswith(f"{ABORTED}|")
    two.say("x" * 1000)
    expect_reset(two.socket)
    assert closed_step_of(two, one).startswith(f"{MESSAGE_TOO_LONG}|yours")

    deaf = bed.client(options=SMALL_WINDOW)
    for _ in range(100):
        assert one.ask(f"send {deaf.id} {'m' * 899}") == "1"
    assert one.ask(f"send {deaf.id} last") == "1"
    deaf.reset()
    reason, _, *lost = closed_step_of(deaf, one).split("|")
    assert (reason, set(lost[:-1]), lost[-1]) == (str(RESET_BY_PEER), {"900:m"}, "5:l")

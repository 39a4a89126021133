"""What a session or a store still owes is shown, kept or refused, and never dropped."""
import fcntl
import socket
import struct
import sys
import termios

import pytest
from harness import wait_until

PROGRAM = """
import os, sys, time
from holdfast import *
def say(*words): os.write(1, (" ".join(map(str, words)) + "\\n").encode())
def measure(data):
    if data.startswith(b"block") and sys.argv[2] == "blocking": time.sleep(600)
    return data.find(b"\\n") + 1
options = ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1], if_taken=IfTaken.STAND_BY,
                        framing=Framing.function(measure))
class Teller(Handler):
    def on_message(self, connection, frame):
        word = frame.message.strip()
        if word == b"timer": connection.set_timer(600)
        if word == b"own timer": connection.set_own_timer(600)
        if word == b"record": connection.append_record(word)
        if word == b"long": connection.send(b"x" * 20_000_000)
        connection.send(frame.message)
        say("handled", word.decode())
    def on_records(self, records): return 0
    def on_close(self, connection, reason):
        say("closed", len(connection.unacknowledged), connection.unacknowledged[-6:], "end")
if sys.argv[2] == "handler":
    Server(options, Teller()).run()
else:
    for step in Steps(options):
        if step.data == b"own timer\\n": step.set_own_timer(2)
        if step.kind == StepKind.TIMER: step.send(step.connection, b"rang\\n")
        step.reply(step.data) if step.kind == StepKind.MESSAGE else step.commit()
"""


def spawn(host, style):
    return host.spawn(sys.executable, "-c", PROGRAM, host.dir / "store", style)


def start(host, style="handler"):
    server = spawn(host, style)
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    return server, host.connect()


def ask(peer, line):
    peer.sendall(line)
    return peer.recv(len(line), socket.MSG_WAITALL)


def test_on_close_has_the_output_that_the_peer_never_got(host):
    server, peer = start(host)
    assert ask(peer, b"hello\n") == b"hello\n"
    peer.sendall(b"long\n")
    assert peer.recv(1) == b"x"
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()
    server.wait_for(r"b'xlong\n' end")
    assert 0 < int(server.output().split("closed ")[1].split()[0]) <= 20_000_004


def test_a_request_behind_the_fin_of_a_cancelled_drain_is_handled(host):
    server, peer = start(host)
    assert ask(peer, b"hello\n") == b"hello\n"
    host.cli("drain", "--rate", "200", "--patience", "1", check=False)
    assert peer.recv(1) == b""
    host.cli("drain", "--cancel")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    peer.sendall(b"late\n")
    server.wait_for("handled late")
    peer.close()
    server.wait_for(r"closed 5 b'late\n' end")
    wait_until(lambda: host.status()["health"]["undelivered"] == 1, "the answer's row")


@pytest.mark.parametrize("what", ["timer", "record"])
def test_steps_are_refused_a_store_with_work_for_a_handler(host, what):
    server, peer = start(host)
    line = f"{what}\n".encode()
    assert ask(peer, line) == line
    standby = spawn(host, "steps")
    assert standby.wait(60) == 1 and f"{what}s" in standby.output().splitlines()[-1]
    server.kill()
    successor = spawn(host, "steps")
    assert successor.wait(60) == 1 and f"{what}s" in successor.output().splitlines()[-1]
    spawn(host, "handler")
    assert ask(peer, b"hello\n") == b"hello\n"


def test_steps_are_refused_a_handlers_own_timer_too(host):
    server, peer = start(host)
    assert ask(peer, b"own timer\n") == b"own timer\n"
    server.kill()
    refused = spawn(host, "steps")
    assert refused.wait(60) == 1 and "timers" in refused.output()


def test_a_timer_of_steps_outlasts_their_process(host):
    server, peer = start(host, "steps")
    assert ask(peer, b"own timer\n") == b"own timer\n"
    server.kill()
    spawn(host, "steps")
    assert peer.recv(5, socket.MSG_WAITALL) == b"rang\n"


def test_a_standby_replaces_a_loop_whose_framing_blocks(host):
    _, peer = start(host, "blocking")
    spawn(host, "steps").wait_for("standing by")
    assert ask(peer, b"block\n") == b"block\n"


REFUSER = """
import sys
from holdfast import *
class Refuser(Handler):
    def on_message(self, connection, frame):
        for number in range(17 if frame.body == b"fill" else 0):
            connection.server.put(b"holdfast/undelivered/1/%d" % number, bytes(1 << 20))
        connection.send(b"no\\n")
        connection.close()
Server(ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                     framing=Framing.delimiter(b"\\n")), Refuser()).run()
"""


def test_input_behind_a_close_is_not_acknowledged_once_such_rows_take_much_room(host):
    host.spawn(sys.executable, "-c", REFUSER, host.dir / "store")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    with host.connect() as peer:
        assert ask(peer, b"fill\n") == b"no\n"
    peers = [host.connect() for _ in range(3)]
    for peer in peers:
        assert ask(peer, b"bad\n" + b"more\n" * 200) == b"no\n"
    wait_until(lambda: host.status()["live"] == 0, "the resets")
    for peer in peers:
        (unacknowledged,) = struct.unpack("i", fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)))
        assert unacknowledged == 1000
    assert host.status()["health"]["undelivered"] == 17

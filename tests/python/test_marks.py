"""The limit on waits, the marks, and time-outs that stop, through the C interface."""
import sys
import time

import pytest
from harness import wait_until

START = """
import os, sys
from holdfast import *
def say(*words): os.write(1, (" ".join(map(str, words)) + "\\n").encode())
options = ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1], order_limit_ms=200,
                        framing=Framing.delimiter(b"\\n"))
"""
HANDLER = """
class Marks(Handler):
    def on_message(self, connection, frame):
        say(frame.body.decode(), connection.may_overtake, connection.overtaken)
        if frame.body == b"hold":
            self.held = connection.id
            connection.pause_input(True)
            connection.server.put(b"row", b"", due=0)
        if frame.body == b"release": connection.server.find(self.held).pause_input(False)
    def on_due(self, server, row): say("time-out", row.may_overtake, False)
Server(options, Marks()).run()
"""
STEPS = """
steps = Steps(options)
for step in steps:
    body = step.body
    say(body.decode(), step.may_overtake, step.overtaken)
    if body == b"hold":
        held = step
        with steps.begin() as other: other.put(b"row", b"time-out", 0)
        continue
    if body == b"release": held.commit()
    step.commit()
"""
TIME_OUTS = """
def put(table):
    table.put_time_out(b"stops", b"", 2.9)
    table.put(b"runs", b"", 3)
    table.put(b"exit", b"", 0)  # All are durable when it is due.
def due(key):
    say(key.decode())
    if key == b"exit" and sys.argv[3] == "first": os._exit(0)
class Rows(Handler):
    def on_message(self, connection, frame): put(connection.server)
    def on_due(self, server, row): due(row.key)
if sys.argv[2] == "handler": Server(options, Rows()).run()
for step in Steps(options):
    if step.kind == StepKind.DUE: due(step.key)
    if step.kind == StepKind.MESSAGE: put(step)
    step.commit()
"""


@pytest.mark.parametrize("kind", ["handler", "steps"])
def test_a_time_out_counts_no_outage(host, kind):
    def start(run):
        return host.spawn(sys.executable, "-c", START + TIME_OUTS, host.dir / "store", kind, run)

    server = start("first")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    host.connect().sendall(b"pay\n")
    assert server.wait(60) == 0
    time.sleep(1)
    (server := start("second")).wait_for("stops")
    assert "runs" in server.output().partition("stops")[0]


def check_marks(host, program):
    server = host.spawn(sys.executable, "-c", START + program, host.dir / "store")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    host.connect().sendall(b"hold\npayment\n")
    server.wait_for("time-out True False")
    host.connect().sendall(b"release\n")
    server.wait_for("payment False True")
    assert "hold False False" in server.output() and "release True False" in server.output()


def test_a_handler_sees_the_marks(host):
    check_marks(host, HANDLER)


def test_steps_have_the_marks(host):
    check_marks(host, STEPS)

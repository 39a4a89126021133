"""The limit on waits for earlier input, and the marks, through the C interface."""
import sys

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

"""A drain ends a session only once it is owed no answer."""
import sys

from harness import receive, wait_until

# One connection stands in for the issuer, whose every line approves a payment.
SWITCH = """
import sys
from holdfast import *
class Switch(Handler):
    waiting = []
    def on_message(self, connection, frame):
        if frame.body == b"echo":
            connection.send(b"echo\\n")
        elif frame.body == b"approve":
            connection.server.find(self.waiting.pop(0)).send(b"approved\\n")
        else:
            self.waiting.append(connection.id)
Server(ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                     framing=Framing.delimiter(b"\\n")), Switch()).run()
"""


def test_a_drain_waits_for_the_second_of_two_late_answers(host):
    host.spawn(sys.executable, "-c", SWITCH, host.dir / "store")
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    terminal, issuer, idle = host.connect(), host.connect(), host.connect()
    terminal.sendall(b"echo\npay 1\npay 2\n")
    assert receive(terminal, 5) == b"echo\n"
    issuer.sendall(b"approve\n")
    assert receive(terminal, 9) == b"approved\n"
    host.cli("drain", "--rate", "200", "--patience", "1", check=False)
    assert idle.recv(1) == b""
    issuer.sendall(b"approve\n")
    assert receive(terminal, 9) == b"approved\n"
    assert terminal.recv(1) == b""

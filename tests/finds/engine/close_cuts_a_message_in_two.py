"""close() drops the acknowledged start of a message that is on its way, and keeps only its end.

The program refuses a terminal's first request and closes. The terminal has pipelined a payment,
whose second segment is 30 ms behind its first on a path of 0.1 s. Every byte is acknowledged.
STYLE=handler uses a handler, which closes from a timer. With CONTROL=1 the payment is in one
segment, which comes with the first request for half of the terminals and 30 ms later for the rest.
"""
import os
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

STEPS = """
import sys
from holdfast import Framing, ServerOptions, StepKind, Steps
framing = Framing.delimiter(b"\\n")
for step in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing)):
    if step.kind == StepKind.MESSAGE:
        print("handled", step.data)
        step.send(step.connection, b"refused\\n")
        step.close(step.connection)
    elif step.kind == StepKind.CLOSED:
        print("closed", step.data)
    step.commit()
"""
HANDLER = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Till(Handler):
    def on_message(self, peer, *message):
        print("handled", message)
        peer.set_timer(0.002)
    def on_timer(self, peer):
        peer.send(b"refused\\n")
        peer.close()
    def on_close(self, peer, reason):
        print("closed", peer.input)
framing = Framing.delimiter(b"\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing), Till()))
"""
COUNT = 10


def case(host):
    kit.delay_link(0.1)
    host.start_daemon()
    host.start_python(HANDLER if os.environ.get("STYLE") == "handler" else STEPS)
    host.listening()
    acknowledged = []
    for number in range(COUNT):
        head, tail = f"pay-account-{number}-", f"amount-{number}\n"
        first, second = head, tail
        if kit.CONTROL:
            first, second = (head + tail, "") if number % 2 else ("", head + tail)
        with rig.connect() as terminal:
            terminal.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            time.sleep(0.2)
            terminal.sendall(f"hello\n{first}".encode())
            time.sleep(0.03)
            terminal.sendall(second.encode())
            if kit.wait(lambda: rig.unacknowledged(terminal) == 0, 2):
                if rig.listen_to([terminal], 2) == ([b"refused\n"], ["closed"]):
                    acknowledged.append((head, tail.strip()))
    rig.until(lambda: len(kit.lines(host, "closed")) == COUNT, "the closes")
    time.sleep(1)
    rows = host.cli("store", "undelivered", host.store, "--payload")
    if rows is None or len(acknowledged) < COUNT // 2:
        raise rig.Unstaged(f"{len(acknowledged)} payments were acknowledged; rows: {rows}")
    seen = host.log("app") + rows
    heads = sum(head not in seen for head, _ in acknowledged)
    tails = sum(tail not in seen for _, tail in acknowledged)
    return heads + tails == 0, (
        f"of {len(acknowledged)} wholly acknowledged payments, the start of {heads} and the end of "
        f"{tails} are in no event and no row; the first close had {kit.lines(host, 'closed')[0]}"
    )


kit.run(case)

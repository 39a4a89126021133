"""What a framing function in Python is shown, and what may happen while it runs."""
import sys
from concurrent.futures import ThreadPoolExecutor

import holdfast
from harness import receive, wait_until
from holdfast.framing import _by_prefixes

DROPS = """
import sys, holdfast
held = []

def measure(data):
    held.clear()  # As the collector may do at any time.
    return data.find(b"\\n") + 1

options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 framing=holdfast.Framing.function(measure))
steps = holdfast.Steps(options)
print("started", flush=True)
for step in steps:
    if step.kind != holdfast.StepKind.MESSAGE:
        step.commit()
    elif step.data == b"drop\\n" and step.deliveries == 1:
        held.append(step)
        step = None
        print("holding", flush=True)
    else:
        step.reply(step.data)
"""


def test_a_step_that_is_dropped_inside_the_function_comes_again(host):
    server = host.spawn(sys.executable, "-c", DROPS, host.dir / "store")
    wait_until(lambda: "started" in server.output(), "the start", 60)
    peer = host.connect()
    peer.sendall(b"drop\n")
    wait_until(lambda: "holding" in server.output(), "the step", 60)
    peer.sendall(b"next\n")
    assert receive(peer, 10) == b"drop\nnext\n"


def test_a_short_message_costs_no_copy_of_the_input_behind_it(host):
    shown = []

    def measure(data):
        shown.append(len(data))
        return data.find(b"\n") + 1

    class Echo(holdfast.Handler):
        def on_message(self, connection, frame):
            connection.send(frame.message)
            if frame.message == b"last\n":
                server.stop()

    options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=host.dir / "store",
                                     framing=holdfast.Framing.function(measure))
    with holdfast.Server(options, Echo()) as server, ThreadPoolExecutor(1) as pool:
        running = pool.submit(server.run)
        wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener", 60)
        host.connect().sendall(b"short\n" * 2000 + b"last\n")
        running.result(60)
    assert len(shown) > 2000 and max(shown) <= 1024


def test_no_verdict_depends_on_where_the_input_was_cut():
    data = bytes(5000) + b"\n" + bytes(90_000)
    for measure, size in [(lambda seen: seen.index(b"\n") + 1, 5001), (len, len(data)),
                          (lambda seen: seen.find(b"\n"), 5000), (lambda _: 2000, 2000)]:
        assert _by_prefixes(measure, lambda most: data[:most]) == size

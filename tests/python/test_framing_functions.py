"""What a framing function in Python is shown, and what may happen while it runs."""
import select
import socket
import sys
import types
from concurrent.futures import ThreadPoolExecutor

import holdfast
from harness import expect_reset, receive, wait_until
from holdfast import Framing, Owner, Status, Stream
from holdfast.framing import _by_prefixes
from test_blame import save
from test_client import accept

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


def stored_with_input(host, text):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        with Stream(session) as stream:
            blob = save(stream)
    peer.sendall(text)
    return peer, blob


def resumed(owner, blob, text):
    stream = Stream(blob)
    Stream.resume(owner, [stream])
    wait_until(lambda: stream.pump() or stream.input == text)
    return stream


def test_a_release_whose_function_always_raises_costs_no_stored_session(host):
    peer, blob = stored_with_input(host, b"3ab")
    peer.shutdown(socket.SHUT_WR)
    with Owner("gateway", 1) as owner, resumed(owner, blob, b"3ab") as stream:
        wait_until(lambda: stream.pump() or stream.input_ended)
        assert stream.message(Framing.function(lambda data: data.no_such_method())) is None
        assert stream.error is None and not stream.input_ended
        blob = save(stream)
    with Owner("gateway", 1) as owner, resumed(owner, blob, b"3ab") as stream:
        assert stream.message(Framing.function(lambda data: int(data[:1]))).body == b"3ab"


def test_garbage_on_a_stored_session_is_blamed_once_the_function_has_worked(host):
    framing = Framing.function(lambda data: int(data[:1]))
    peer, blob = stored_with_input(host, b"GET")
    with Owner("gateway", 1) as owner, resumed(owner, blob, b"GET") as stream:
        assert stream.message(framing) is None and stream.error is None
        other, session = accept(host, owner)
        other.sendall(b"3ab")
        with Stream(session) as sound:
            sound.set_order_limit(1)
            wait_until(lambda: sound.pump() or sound.message(framing))
        stream.event_fd()
        stream.pump()
        assert select.select([stream.event_fd()], [], [], 60)[0]
        stream.pump()
        assert stream.message(framing) is None and stream.error.status is Status.BAD_MESSAGE
        expect_reset(peer)


def test_a_function_that_is_wrapped_for_each_call_has_worked_all_the_same(host):
    def message():
        return stream.message(Framing.function(lambda data: int(data[:1])))

    peer, blob = stored_with_input(host, b"3abGET")
    with Owner("gateway", 1) as owner, resumed(owner, blob, b"3abGET") as stream:
        stream.consume(len(message().message))
        assert message() is None and stream.error.status is Status.BAD_MESSAGE
        expect_reset(peer)


def test_many_streams_wait_an_hour_although_each_has_its_own_framing(host, monkeypatch):
    def errors():
        for each in streams:
            assert each.message(Framing.function(lambda data: data.no_such_method())) is None
        return [each.error and each.error.status for each in streams]

    now = 0
    monkeypatch.setattr(holdfast.framing, "time", types.SimpleNamespace(monotonic=lambda: now))
    rows = []
    with Owner("gateway", 1) as owner:
        for peer, session in [accept(host, owner) for _ in range(4)]:
            with Stream(session) as stream:
                stream.set_order_limit(1)
                peer.sendall(b"3ab")
                wait_until(lambda: stream.pump() or stream.input)
                rows.append((peer, save(stream)))
    with Owner("gateway", 1) as owner:
        streams = [resumed(owner, blob, b"3ab") for _, blob in rows]
        for now, expected in (0, None), (3599, None), (3601, Status.BAD_MESSAGE):
            assert errors() == [expected] * 4, now

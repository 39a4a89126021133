"""Each upstream has one connection that can serve, and keeps its own across a restart."""
import contextlib
import re
import select
import socket
import struct
import sys
import time

import pytest
from harness import HOST, TERMINAL, wait_until
from harness.network import endpoint
from python_programs import HERE, PYTHON, start_relay, start_steps
from testbed import UPSTREAM, Client, listen_upstream

OTHER = endpoint(TERMINAL, 9001)


@pytest.fixture
def daemon(rig):
    return rig.start_daemon(service=f'upstreams = ["{UPSTREAM}", "{OTHER}"]')


def accept(listener):
    connection = listener.accept()[0]
    connection.settimeout(20)
    return Client(connection)


def accept_in_order(listener, count):
    accepted = [accept(listener) for _ in range(count)]
    by_greeting = {each.hear(): each for each in accepted}
    return [by_greeting[f"you are {index}"] for index in range(count)]


def reset(client):
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.lines.close()
    client.socket.close()


def test_upstreams_with_one_address_keep_their_places(rig, daemon):
    listener = listen_upstream(rig)
    server = start_steps(rig, upstreams=[UPSTREAM] * 8)
    links, terminal = accept_in_order(listener, 8), Client(rig.connect())
    # The second time, another upstream has been put ahead of them.
    for upstreams in [UPSTREAM] * 8, [OTHER] + [UPSTREAM] * 8:
        server.kill()
        server = start_steps(rig, upstreams=upstreams)
        indexes = range(len(upstreams) - 8, len(upstreams))
        assert [each.ask("who") for each in links] == [f"you are {index}" for index in indexes]
        terminal.say("order")
        assert [each.hear() for each in links] == [f"order {index}" for index in indexes]


def test_an_upstream_is_dialled_while_its_closed_step_waits(rig, daemon):
    listener = listen_upstream(rig)
    start_steps(rig, upstreams=[UPSTREAM] * 2)
    _, second = accept_in_order(listener, 2)
    reset(second)
    second = accept(listener)
    assert {second.hear(), second.hear()} == {"you are 1", "again 1"}


def test_a_handler_hears_of_an_upstreams_end_before_its_next_connection(rig, daemon):
    listener = listen_upstream(rig)
    server = rig.spawn(sys.executable, HERE / "slow_upstream.py", endpoint(HOST), rig.dir / "store",
                       UPSTREAM, env=PYTHON)
    upstream = accept(listener)
    upstream.socket.setblocking(False)
    for _ in range(40):  # Most of it has to wait, since the records are at their limit.
        with contextlib.suppress(BlockingIOError):
            upstream.socket.send((b"x" * 99 + b"\n") * 200)
        time.sleep(0.07)
    reset(upstream)
    wait_until(lambda: server.output().count("opened") == 2, "the second connection")
    assert re.findall("opened|closed", server.output()) == ["opened", "closed", "opened"]


def test_an_upstream_that_is_no_longer_listed_does_not_pass_for_a_terminal(rig, daemon):
    listener = listen_upstream(rig)
    server = start_steps(rig)
    (former,) = accept_in_order(listener, 1)
    server.kill()
    start_steps(rig, upstreams=[OTHER], line="no upstream's any more")
    assert former.ask("who") == "you are 1"


def test_a_plain_server_dials_an_upstream_that_was_protected(rig, daemon):
    listener = listen_upstream(rig)
    server = start_steps(rig)
    accept_in_order(listener, 1)
    server.kill()
    start_steps(rig, plain=True, accept_loss=True)
    accept_in_order(listener, 1)


def test_a_silent_upstream_gets_new_attempts(rig, daemon):
    capture = rig.capture()
    listener = listen_upstream(rig)
    with rig.net.dropping("tcp dport 9000"):
        start_steps(rig)
        wait_until(lambda: len({each.source for each in capture.segments()}) > 1,
                   "a SYN from a second port")
    accept_in_order(listener, 1)


def test_each_store_of_one_worker_dials_its_upstream_and_delivers_its_records(rig, daemon):
    server = start_relay(rig, 2)
    workers, payments = set(), set()
    while len(workers) < 2:
        terminal, payment = Client(rig.connect()), str(len(payments))
        workers.add(terminal.ask(payment))
        payments.add(payment)
        terminal.socket.shutdown(socket.SHUT_WR)
        assert terminal.lines.read() == ""
    rig.wait_status(live=0)
    server.terminate()
    server = start_relay(rig, 1)
    wait_until(lambda: server.output().count("cannot reach") == 2, "both stores' first attempts")
    listener = listen_upstream(rig)
    links = [accept(listener), accept(listener)]
    wait_until(lambda: set(re.findall(r"delivered (\d+)", server.output())) == payments, "records")
    assert (len(links), len(server.children())) == (2, 1)


FORWARDS = """
import holdfast, os, sys
class Switch(holdfast.Handler):
    def on_input(self, connection, data):
        if connection.outbound:
            os.write(1, b"answer\\n" * len(data))
        else:
            connection.server.upstream().send(data)
            connection.send(data)
        return len(data)
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 upstreams=["198.18.0.2:9000"])
sys.exit(holdfast.serve(options, Switch(), int(sys.argv[2])))
"""


def test_late_answers_reach_a_gateway_that_now_has_fewer_workers(rig, daemon):
    def start(workers):
        server = rig.spawn(sys.executable, "-c", FORWARDS, rig.dir / "store", workers, env=PYTHON)
        wait_until(lambda: "serving with" in server.output(), "the workers")
        return server

    listener = listen_upstream(rig)
    old = start("2")
    links = [accept(listener).socket for _ in range(2)]
    rig.wait_status(live=2)
    peers = [rig.connect() for _ in range(30)]
    old.terminate()
    new = start("1")
    for each in peers:
        each.sendall(b"p")
        assert each.recv(1) == b"p"
        each.close()
    time.sleep(8)
    for link in links:
        requests = link.recv(100)
        assert not select.select([link], [], [], 0)[0], "a FIN has come ahead of the answers"
        link.sendall(requests)
    wait_until(lambda: new.output().count("answer\n") == 30, "every answer")

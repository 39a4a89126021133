"""Framing and the table as a handler has them, through Python and so through C."""
import sys
from pathlib import Path

import pytest
from harness import HOST, PORT, expect_reset, wait_until
from harness.network import endpoint
from script_bed import PYTHON, Lines


def start(rig, *more):
    server = rig.spawn(sys.executable, Path(__file__).with_name("handler.py"), endpoint(HOST),
                       rig.dir / "store", *more, env=PYTHON)
    wait_until(lambda: "serving" in server.output(), "the handler")
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    return server


class Client(Lines):
    def say(self, *commands):
        self.socket.sendall("".join(f"{len(each):02}{each}" for each in commands).encode())


def test_a_handlers_rows_and_half_a_message_survive_a_kill(rig):
    rig.start_daemon()
    server, client = start(rig), Client(rig.connect())
    assert list(map(client.ask, ["put a2 A2", "put a1 A1", "put b B"])) == ["09", "09", "07"]
    assert client.ask("take b") == "B"
    client.socket.sendall(b"06ro")
    server.kill()
    client.socket.sendall(b"ws a")
    start(rig)
    assert client.hear() == "a1=A1,a2=A2"
    assert client.ask("get b") == "none"


def test_on_close_has_half_a_message_that_a_fin_has_cut_off(rig):
    rig.start_daemon()
    start(rig)
    client, witness = rig.connect(), Client(rig.connect())
    client.sendall(b"06ro")
    client.close()
    wait_until(lambda: witness.ask("get rest") == "06ro", "on_close")


def test_a_callback_that_raises_leaves_the_table_as_it_was(rig):
    rig.start_daemon()
    server, client, buggy = start(rig), Client(rig.connect()), Client(rig.connect())
    client.ask("put a1 one")
    client.ask("put a2 two")
    buggy.say("spoil a1 a2")
    expect_reset(buggy.socket)
    assert client.ask("rows a") == "a1=one,a2=two"
    server.kill()
    start(rig)
    assert client.ask("rows a") == "a1=one,a2=two"


def test_a_due_row_is_removed_by_the_first_callback_that_succeeds(rig):
    rig.start_daemon()
    start(rig)
    client = Client(rig.connect())
    client.ask("soon sound")
    assert client.hear() == "due sound 0"
    client.ask("soon failing")
    assert client.hear() == "due failing 1"
    assert [client.ask("get sound"), client.ask("get failing")] == ["none", "none"]


@pytest.mark.parametrize("header,reason", [(b"39", "longer than the limit"),
                                           (b"x1", "breaks the rule of its framing")])
def test_a_bad_header_resets_its_own_session_with_a_reason(rig, header, reason):
    rig.start_daemon()
    server, good, bad = start(rig), Client(rig.connect()), rig.connect()
    bad.sendall(header)
    expect_reset(bad)
    wait_until(lambda: reason in server.output(), "the reason")
    assert good.ask("get " + "k" * 34) == "none"


def test_one_server_takes_several_ports_through_a_kill(rig):
    config = rig.write_config()
    config.write_text(config.read_text().replace(f"port = {PORT}", f"port = [{PORT}, 7001]"))
    rig.start_daemon()
    server = start(rig, endpoint(HOST, 7001))
    first, second = Client(rig.connect()), Client(rig.connect(port=7001))
    first.ask("put shared x")
    assert second.ask("get shared") == "x"
    server.kill()
    start(rig, endpoint(HOST, 7001))
    third = Client(rig.connect(port=7001))
    assert [each.ask("get shared") for each in (first, second, third)] == ["x"] * 3

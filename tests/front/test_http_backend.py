"""The front in front of an HTTP server. http_simulation.cpp has the rules for repeats."""
import http.client

import pytest
from backend_bed import HTTP, LINES, TCP, BackendBed, Exchange
from harness.rig import program
from script_bed import wait_acknowledged


def test_a_message_is_a_post_and_has_one_key_through_kills_of_either_side(rig):
    bed = BackendBed(rig, HTTP, listens=False)
    terminal = bed.connect()
    terminal.say("pay", "note", "pay")
    wait_acknowledged(terminal)
    bed.front.wait_for("cannot be reached")
    bed.start_server()
    first = bed.exchange()
    assert (first.line, first.body) == ("POST /message HTTP/1.1", b"pay")
    first.connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\ncut")
    bed.kill_server()
    bed.start_server()
    assert bed.exchange().key == first.key
    bed.front.kill()
    bed.start()
    again = bed.exchange()
    assert (again.key, again.body) == (first.key, b"pay")
    again.respond(b"paid", keep_alive=True)
    note = Exchange(again.connection)
    note.respond(status=204, keep_alive=True)
    last = Exchange(again.connection)
    last.respond(b"paid again")
    assert (terminal.hear(), terminal.hear()) == ("paid", "paid again")
    assert len({first.key, note.key, last.key}) == 3


def test_what_is_given_up_is_kept_and_its_terminal_goes_on(rig):
    bed = BackendBed(rig, HTTP + 'tries = 2\nfallback_reply = "sorry\\n"')
    terminal = bed.connect()
    terminal.say("malformed", "deadly", "unfit", "sound")
    bed.exchange().respond(status=400)
    for _ in range(2):
        bed.exchange().connection.close()
    bed.exchange().respond(b"two\nlines")
    bed.exchange().respond(status=503)
    bed.exchange().respond(b"fine")
    assert [terminal.hear() for _ in range(4)] == ["sorry"] * 3 + ["fine"]
    assert bed.kept(4) == [("failed", b"deadly\n"), ("failed", b"malformed\n"),
                           ("handled", b"unfit\n"), ("unfit", b"two\nlines")]


def test_the_server_hears_of_opens_and_closes_and_can_push(rig):
    bed = BackendBed(rig, HTTP + 'opened = "/in"\nclosed = "/out"\npush_listen = "127.0.0.1:8001"')
    terminal = bed.connect()
    opened = bed.exchange()
    assert opened.line == "POST /in HTTP/1.1"
    assert opened.fields["Holdfast-Peer"] == "{}:{}".format(*terminal.socket.getsockname())
    opened.respond(b"welcome")
    assert terminal.hear() == "welcome"
    client = http.client.HTTPConnection("127.0.0.1", 8001, timeout=20)
    with rig.net.host.entered():
        client.connect()

    def push(to, body):
        client.request("POST", f"/terminals/{to}", body)
        with client.getresponse() as response:
            return response.status

    name = opened.fields["Holdfast-Terminal"]
    assert [push(name, b"a\nb"), push("x", b""), push(1, b""), push(name, b"news")] == [
        422, 404, 404, 202]
    assert terminal.hear() == "news"
    client.close()
    terminal.socket.close()
    closed = bed.exchange()
    assert (closed.line, closed.fields["Holdfast-Terminal"]) == ("POST /out HTTP/1.1", name)
    assert closed.key != opened.key


@pytest.mark.parametrize("top, backend, complaint", [
    (LINES, HTTP + TCP, "give either http or tcp"),
    (LINES, HTTP + 'in_doubt = "repeat"', "in_doubt: unknown key"),
    (LINES, HTTP.replace("http:", "https:"), "http: expected a URL"),
    (LINES, HTTP + 'push_listen = "0.0.0.0:8001"', "must be a loopback address"),
    (LINES, TCP + 'in_doubt = "drop"', 'expected "keep" or "repeat"'),
    (LINES + 'workers.socket = "steps"', TCP, "workers: this cannot be combined"),
    ('protocol = "redis"', HTTP, "a reply could not be framed"),
], ids=["both", "key", "https", "push", "doubt", "workers", "framing"])
def test_a_mistake_in_the_back_end_is_named(rig, top, backend, complaint):
    (file := rig.dir / "front.toml").write_text(
        f'listen = "127.0.0.1:7000"\nstore.directory = "store"\n{top}\n[backend]\n{backend}')
    front = rig.spawn(program("holdfast-front"), "--config", file)
    assert front.wait() == 1
    assert complaint in front.output()

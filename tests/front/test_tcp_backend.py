"""The front in front of a TCP server. tcp_simulation.cpp has the rules for doubt and links."""
import fcntl
import re
import resource
import signal
import socket
import subprocess
import termios
import time

import pytest
from backend_bed import HTTP, LINES, TCP, BackendBed, Lines
from front_bed import ROOT
from harness import wait_until
from script_bed import wait_acknowledged

SIGNS_ON = TCP + 'greeting = 1\nsign_on = ["login *"]\npidfile = "server.pid"\n'


def serve_sign_on(bed):
    link = Lines(bed.accept())
    assert link.ask("hello") == "login me"
    link.say("welcome")
    return link


def signed_on(bed):
    terminal = bed.connect()
    terminal.say("login me")
    link = serve_sign_on(bed)
    assert (terminal.hear(), terminal.hear()) == ("hello", "welcome")
    return terminal, link


def test_only_a_request_that_was_sent_is_in_doubt_and_it_is_kept(rig):
    bed = BackendBed(rig, SIGNS_ON)
    terminal, link = signed_on(bed)
    terminal.say("pay 1", "pay 2")
    assert link.hear() == "pay 1"
    wait_acknowledged(terminal)
    bed.kill_server()
    assert bed.kept(1) == [("doubtful", b"pay 1\n")]
    bed.front.wait_for("cannot be reached")
    bed.front.kill()
    bed.start()
    bed.start_server()
    link = serve_sign_on(bed)
    assert link.hear() == "pay 2"
    bed.front.kill()
    bed.start()
    link = serve_sign_on(bed)
    link.say("news")
    assert terminal.hear() == "news"
    terminal.say("pay 3")
    assert link.hear() == "pay 3"
    assert bed.kept(2) == [("doubtful", b"pay 1\n"), ("doubtful", b"pay 2\n")]


def test_a_request_in_doubt_is_repeated_if_the_file_says_so(rig):
    bed = BackendBed(rig, TCP + 'in_doubt = "repeat"')
    terminal = bed.connect()
    terminal.say("pay")
    assert Lines(bed.accept()).hear() == "pay"
    bed.kill_server()
    bed.start_server()
    link = Lines(bed.accept())
    assert link.hear() == "pay"
    link.say("paid")
    assert terminal.hear() == "paid"
    assert bed.kept(1) == [("repeated", b"pay\n")]
    terminal.socket.close()
    assert link.hear() is None


def test_a_live_servers_hang_up_reaches_the_terminal(rig):
    bed = BackendBed(rig, SIGNS_ON + "hang_up_ms = 0")
    terminal, link = signed_on(bed)
    link.say("bye")
    link.socket.close()
    assert (terminal.hear(), terminal.hear()) == ("bye", None)


def test_an_upgrade_of_either_side_waits_for_the_replies_in_flight(rig):
    bed = BackendBed(rig, SIGNS_ON + "stop_wait_ms = 60_000")
    terminal, link = signed_on(bed)
    terminal.say("pay 1", "pay 2", "pay 3")
    assert link.hear() == "pay 1"
    bed.front.signal_group(signal.SIGUSR1)
    bed.front.wait_for("holding new requests back")
    link.say("paid 1")
    bed.front.wait_for("no request is in flight")
    bed.kill_server()
    bed.start_server()
    link = serve_sign_on(bed)
    bed.front.signal_group(signal.SIGUSR2)
    assert link.hear() == "pay 2"
    bed.spawn("--standby").wait_for("standing by")
    bed.front.signal_group(signal.SIGTERM)
    bed.front.wait_for("stopping once")
    link.say("paid 2")
    link = serve_sign_on(bed)
    assert link.hear() == "pay 3"
    link.say("paid 3")
    assert [terminal.hear() for _ in range(3)] == ["paid 1", "paid 2", "paid 3"]
    assert bed.front.wait() == 0


def test_terminals_leave_half_of_the_descriptors_to_their_links(rig):
    def few_files():
        resource.setrlimit(resource.RLIMIT_NOFILE, (300, 300))

    bed = BackendBed(rig, TCP, preexec_fn=few_files)
    bed.listener.listen(socket.SOMAXCONN)
    count = 300 // 2 - 64 - 2  # The store and the gateway have the rest.
    for _ in range(count):
        rig.cleanup.enter_context(rig.connect() if bed.links else bed.connect().socket)
        bed.accept()
    bed.front.wait_for("the descriptor limit is reached")


def test_stock_redis_clients_count_on_through_kills_of_either_side():
    demo = subprocess.run([ROOT / "bench/demo-front"], capture_output=True, text=True)
    assert demo.returncode == 0, demo.stdout + demo.stderr
    assert demo.stdout.count("on the same connections") == 3


def test_a_redis_client_finds_its_link_as_it_left_it(rig):
    bed = BackendBed(rig, TCP, top='protocol = "redis"', listens=False)
    rig.spawn("redis-server", "--bind", "127.0.0.1", "--port", "8000", "--dir", rig.dir,
              "--save", "", "--requirepass", "pw").wait_for("Ready to accept")
    terminal = bed.connect()

    def ask(*commands):
        terminal.say(*commands)
        return [terminal.hear().strip() for command in commands if command]

    assert ask("AUTH pw", " select 1", "INCR n", "AUTH pw") == ["+OK", "+OK", ":1", "+OK"]
    assert ask("MULTI", "SELECT 2", "DISCARD") == ["+OK", "+QUEUED", "+OK"]
    assert ask("WATCH n", "UNWATCH", "", "INCR n") == ["+OK", "+OK", ":2"]
    bed.front.kill()
    bed.start()
    assert ask("INCR n", "CONFIG SET requirepass other") == [":3", "+OK"]
    bed.front.kill()
    bed.start()
    assert terminal.hear() is None


ASKS = TCP + 'no_reply = ["tell *"]\npushes = ["ask *"]\nsign_on = ["login *"]\n'


def test_a_server_may_ask_the_terminal_before_it_replies(rig):
    bed = BackendBed(rig, ASKS)
    terminal = bed.connect()
    terminal.say("login a", "login b", "pay 1")
    link = Lines(bed.accept())
    assert [link.hear(), link.ask("in"), link.ask("in")] == ["login a", "login b", "pay 1"]
    link.say("ask pin")
    assert [terminal.hear() for _ in range(3)] == ["in", "in", "ask pin"]
    terminal.say("tell 1234", "pay 2")
    assert [link.hear(), link.ask("paid 1")] == ["tell 1234", "pay 2"]
    terminal.say("pay 3")
    assert terminal.hear() == "paid 1"
    wait_acknowledged(terminal)
    bed.front.kill()
    bed.start()
    link = Lines(bed.accept())
    assert [link.hear(), link.ask("in"), link.ask("in")] == ["login a", "login b", "pay 3"]
    assert bed.kept(1) == [("doubtful", b"pay 2\n")]


@pytest.mark.parametrize("leaves", ["terminal", "front"])
def test_a_push_does_not_cut_off_the_last_messages_on_a_link(rig, leaves):
    def bytes_on_the_link():
        """Its Send-Q, and what was acknowledged after the SYN."""
        state = rig.net.host.run("ss", "-Htni", "state", "established", "dport = 8000")
        return int(state.split()[1]) + int(re.search(r"bytes_acked:(\d+)", state)[1]) - 1

    bed = BackendBed(rig, ASKS + "stop_wait_ms = 60_000")
    bed.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
    terminal = bed.connect()
    link = Lines(bed.accept())
    lines = [f"tell {number:0100}" for number in range(50)]
    terminal.say(*lines)
    if leaves == "terminal":
        terminal.socket.shutdown(socket.SHUT_WR)
        assert terminal.hear() is None
    else:
        wait_until(lambda: bytes_on_the_link() == sum(len(line) + 1 for line in lines), "them all")
        bed.front.signal_group(signal.SIGTERM)
    wait_until(lambda: rig.net.host.run("ss", "-Htn", "state", "fin-wait-1", "dport = 8000"))
    link.say("ask anything")
    assert list(iter(link.hear, None)) == lines


def test_a_terminal_that_does_not_read_closes_the_servers_window(rig):
    bed = BackendBed(rig, TCP)
    terminal, link = bed.connect(), bed.accept()
    line, count = b"x" * 65_535 + b"\n", 0
    link.settimeout(1)
    with pytest.raises(TimeoutError):
        while count < 100 << 20:
            count += link.send(line[count % len(line):])
    for _ in range(count // len(line)):
        assert len(terminal.hear()) == len(line) - 1


def test_a_request_that_went_to_another_kind_of_back_end_is_in_doubt(rig):
    bed = BackendBed(rig, TCP)
    terminal, file = bed.connect(), bed.config.read_text()
    link = Lines(bed.accept())
    terminal.say("hello")
    assert (link.hear(), link.say("welcome"), terminal.hear()) == ("hello", None, "welcome")
    bed.front.kill()
    bed.config.write_text(file.replace(TCP, HTTP))
    bed.start()
    terminal.say("pay")
    assert bed.exchange().body == b"pay"
    bed.front.kill()
    bed.config.write_text(file)
    bed.start()
    assert bed.kept(1) == [("doubtful", b"pay\n")]


def test_an_old_copy_of_the_log_of_sent_requests_repeats_nothing(rig):
    bed = BackendBed(rig, TCP)
    terminal, link = bed.connect(), Lines(bed.accept())
    terminal.say("hello")
    assert (link.hear(), link.say("welcome"), terminal.hear()) == ("hello", None, "welcome")
    file = rig.dir / "store/gateway/front-0-sent"
    copy = file.read_bytes()
    terminal.say("pay")
    assert link.hear() == "pay"
    file.write_bytes(copy)
    bed.front.kill()
    bed.start()
    terminal.say("next")
    assert Lines(bed.accept()).hear() == "next"
    assert bed.kept(1) == [("doubtful", b"pay\n")]


def test_a_crowds_acks_wait_for_the_replies_and_not_for_ever(rig):
    """Without that delay, an ACK has always left by the time that the server has the request."""
    bed, pairs = BackendBed(rig, TCP, LINES + "batch_interval_ms = 50"), []
    for _ in range(200):
        pairs.append((bed.connect() if not pairs else Lines(rig.connect()), Lines(bed.accept())))

    def is_unacknowledged(terminal):
        return fcntl.ioctl(terminal.socket, termios.TIOCOUTQ, bytes(4)) != bytes(4)

    def some_ack_waits():
        time.sleep(1)  # At least. A terminal counts only after a pause of twenty rounds.
        for terminal, _ in pairs:
            terminal.say("pay")
        waits = [link.hear() == "pay" and is_unacknowledged(terminal) for terminal, link in pairs]
        wait_until(lambda: not any(is_unacknowledged(each) for each, _ in pairs), "the ACKs")
        for _, link in pairs:
            link.say("paid")
        assert all(terminal.hear() == "paid" for terminal, _ in pairs)
        return any(waits)

    wait_until(some_ack_waits, "a delayed ACK", 120)


def test_a_binary_fallback_has_its_requests_transaction_number(rig):
    bed = BackendBed(rig, TCP + 'fallback_hex = "0000 0000 0003 01 83 0b"', 'protocol = "modbus"')
    terminal, request = bed.connect().socket, bytes.fromhex("1234 0000 0006 01 03 0000 0001")
    terminal.sendall(request)
    assert bed.accept().recv(100) == request
    bed.kill_server()
    assert terminal.recv(100) == bytes.fromhex("1234 0000 0003 01 83 0b")

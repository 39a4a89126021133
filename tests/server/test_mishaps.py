"""What goes wrong around one session, or around the server, costs no other session."""
import fcntl
import os
import re
import select
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PORT, expect_reset, wait_until
from testbed import UPSTREAM, Bed, Client, listen_upstream


@pytest.fixture
def bed(rig):
    return Bed(rig)


@pytest.fixture
def relay(rig):
    """A testbed, with the far end of its upstream's session in `far`."""
    listener = listen_upstream(rig)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        listener.setsockopt(socket.SOL_SOCKET, option, 32 << 10)
    made = Bed(rig, UPSTREAM, faulty=True)
    made.listener = listener
    made.far = Client(listener.accept()[0])
    made.far.socket.settimeout(20)
    assert made.far.ask("echo ready") == "ready"
    return made


def stored_clients(bed, count):
    clients = [bed.client() for _ in range(count)]
    assert [each.ask("count") for each in clients] == ["1"] * count
    return clients


def test_a_callback_that_throws_is_undone_whole(bed):
    other, thrower = bed.client(), bed.client()
    thrower.say("record before", f"spoil {other.ask('id')}")
    assert expect_reset(thrower.socket) == b""
    assert other.ask("record after", "count") == "1"
    bed.crash()
    assert other.ask("count") == "2"
    wait_until(lambda: "after" in bed.records(), "the records")
    assert [each.split(":")[0] for each in bed.records()] == ["before", "closed", "after"]


def test_an_abort_that_was_announced_holds_although_the_server_stops(bed):
    victim, operator = bed.client(), bed.client()
    assert operator.ask(f"evict {victim.ask('id')}") == "evicted"
    assert expect_reset(victim.socket) == b""
    wait_until(lambda: [each[:6] for each in bed.records()] == ["closed"], "on_close")
    bed.rig.wait_status(live=1, held=0)


def test_a_stopped_daemon_does_not_stall_terminals_when_the_upstream_hangs_up(relay):
    client, = stored_clients(relay, 1)
    relay.daemon.freeze()
    slowest = 0.0
    for _ in range(3):  # The first attempts to connect use up the sockets that were marked before.
        relay.far.socket.shutdown(socket.SHUT_WR)
        for _ in range(25):
            began = time.monotonic()
            assert client.ask("echo here") == "here"
            slowest = max(slowest, time.monotonic() - began)
            time.sleep(0.02)
        if not select.select([relay.listener], [], [], 0)[0]:
            break
        relay.far = Client(relay.listener.accept()[0])
    wait_until(lambda: "cannot reach" in relay.process.output(), "an attempt to connect")
    assert slowest < 2
    relay.daemon.thaw()
    assert Client(relay.listener.accept()[0]).ask("echo back") == "back"


def test_kills_from_outside_are_not_blamed_on_the_running_callback(bed):
    client, = stored_clients(bed, 1)
    busy, begun = bed.rig.dir / "busy", bed.rig.dir / "busy.begun"
    busy.touch()
    client.say(f"linger {busy}")
    for how in [signal.SIGKILL, signal.SIGTRAP] * 3:
        wait_until(begun.exists, "the callback")
        begun.unlink()
        os.kill(*bed.process.children(), how)
    busy.unlink()
    assert client.hear() == "done"


@pytest.mark.parametrize("away", ["killed", "frozen"])
def test_input_from_an_outage_comes_before_overdue_timers(rig, away):
    bed = Bed(rig, faulty=True)
    waiter, speaker, canceller = (bed.client() for _ in range(3))
    waiter_id = waiter.ask("id")
    assert speaker.ask("count") == "1"
    bed.halted_clock.touch()
    for each in (waiter, canceller):
        assert each.ask("timer 500", "echo set") == "set"
    bed.process.kill() if away == "killed" else bed.process.freeze()
    bed.halted_clock.unlink()
    canceller.say("cancel")
    # More than one turn takes, so that the last line is not reached at once.
    speaker.say(*["cancel " + "x" * 1000] * 40, f"tell {waiter_id} in time")
    time.sleep(1)
    bed.start() if away == "killed" else bed.process.thaw()
    assert [waiter.hear(), waiter.hear()] == ["in time", "tick"]
    assert canceller.ask("echo next") == "next"


def test_an_upstreams_long_backlog_comes_before_overdue_timers(relay):
    waiter = relay.client()
    waiter_id = waiter.ask("id")
    relay.halted_clock.touch()
    assert waiter.ask("timer 500", "echo set") == "set"
    relay.process.kill()
    relay.halted_clock.unlink()
    # SO_SNDBUFFORCE. A writer that is blocked, and gets no CPU, leaves its TCP with no backlog.
    relay.far.socket.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)
    relay.far.say(*["work " + "x" * 1000] * 1000, f"tell {waiter_id} approved")
    relay.start()
    assert [waiter.hear(), waiter.hear()] == ["approved", "tick"]


@pytest.mark.xfail(reason="CH2: a blocked writer that is very slow to wake shows no backlog",
                   raises=AssertionError, strict=False)
def test_so_does_one_that_has_blocked_its_writer(relay):
    waiter = relay.client()
    waiter_id = waiter.ask("id")
    relay.halted_clock.touch()
    assert waiter.ask("timer 500", "echo set") == "set"
    relay.process.kill()
    relay.halted_clock.unlink()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(relay.far.say, *["work " + "x" * 1000] * 1000, f"tell {waiter_id} approved")
        relay.start()
        assert [waiter.hear(), waiter.hear()] == ["approved", "tick"]


def test_an_upstream_that_writes_before_it_reads_on_does_not_deadlock(relay):
    count, padding = 3000, "x" * 1000
    client = relay.client()
    with ThreadPoolExecutor(2) as pool:
        pool.submit(client.say, *(f"forward {number} {padding}" for number in range(count)))
        heard = pool.submit(lambda: [client.hear().split()[0] for _ in range(count)])
        time.sleep(0.5)  # The requests pile up for the upstream.
        for _ in range(count):
            relay.far.say(relay.far.hear())
        assert heard.result() == [str(number) for number in range(count)]


def test_a_reply_for_a_terminal_that_has_hung_up_does_not_cost_the_upstream(relay):
    leaver, stayer = relay.client(), relay.client()
    leaver_id, stayer_id = leaver.ask("id"), stayer.ask("id")
    leaver.say("half-close")
    assert leaver.lines.read() == ""
    relay.far.say(f"tell {leaver_id} late", f"tell {stayer_id} approved")
    assert stayer.hear() == "approved"
    assert relay.far.ask("echo alive") == "alive"


def test_an_upstream_that_was_never_stored_is_not_dialled_again(rig):
    bed = Bed(rig, UPSTREAM)
    client, = stored_clients(bed, 1)
    bed.process.kill()
    listener = listen_upstream(rig)
    bed.spawn(env={"FLAW": "dies on connecting"})
    far = Client(listener.accept()[0])
    rig.wait_status(live=0, held=2)
    bed.crash()
    client.say("forward payment")
    assert far.hear().endswith(" payment")
    listener.setblocking(False)
    with pytest.raises(BlockingIOError):
        listener.accept()


def test_on_resume_finds_every_session_and_upstream(relay):
    clients = [relay.client() for _ in range(10)]
    ids = [each.ask("id") for each in clients]
    for client, partner in zip(clients, reversed(ids)):
        assert client.ask(f"pair {partner}", "echo paired") == "paired"
    relay.crash()
    assert [each.hear() for each in clients] == ["all here"] * 10


def test_socket_options_outlast_a_restart(bed):
    client, = stored_clients(bed, 1)
    for count in ("2", "3"):
        assert client.ask("count") == count
        shown = bed.rig.net.host.run("ss", "-Htno", "--tos", f"sport = {PORT}")
        assert "tos:0xb8" in shown
        bed.crash()


def test_a_terminal_that_vanishes_is_found_by_keep_alive(bed):
    host = bed.rig.net.host
    host.run("sysctl", "-w", *(f"net.ipv4.tcp_keepalive_{each}"
                               for each in ("time=1", "intvl=1", "probes=2")))
    vanishing, idle = stored_clients(bed, 2)
    bed.crash()
    assert vanishing.ask("count") == "2"
    wait_until(lambda: "keepalive" in host.run("ss", "-Htno", f"sport = {PORT}"))
    port = vanishing.socket.getsockname()[1]
    bed.rig.net.terminal.run("nft", f"table inet vanish {{ chain in {{ type filter hook input"
                             f" priority 0; tcp dport {port} drop; }}; }}")
    wait_until(bed.records, "on_close")
    bed.rig.wait_status(live=1, held=0)
    assert idle.ask("count") == "2"


@pytest.mark.parametrize("reader", ["stalls", "leaves"])
def test_the_logs_reader_holds_nobody_up(bed, reader):
    clients = stored_clients(bed, 3)
    bed.process.kill()
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)))
    if reader == "leaves":
        os.close(reading)
    bed.spawn(stderr=writing)
    os.close(writing)
    assert [each.ask("count") for each in clients] == ["2"] * 3
    if reader == "stalls":
        os.read(reading, 4096)
        clients[0].say("throw")
        assert re.search(rb"\d+ lines were dropped", os.read(reading, 4096))
        os.close(reading)


def test_each_store_of_one_worker_keeps_its_upstream_and_dials_it_again(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    kept = Client(listener.accept()[0])
    assert kept.ask("echo stored") == "stored"
    bed.process.kill()
    bed.start(env={"TWO_WORKERS": "1"})
    second = Client(listener.accept()[0])
    clients = stored_clients(bed, 20)
    bed.crash()
    assert [each.ask("count", "close") for each in clients] == ["2"] * 20
    assert second.ask("echo still here") == "still here"
    bed.crash()
    assert second.ask("echo a late answer") == "a late answer"
    second.socket.shutdown(socket.SHUT_WR)
    assert second.lines.read() == "bye \n"
    second = Client(listener.accept()[0])
    assert second.ask("echo dialled") == "dialled"
    bed.crash()
    assert second.ask("echo resumed") == "resumed" and len(bed.process.children()) == 1
    assert kept.ask("echo alive") == "alive"
    listener.setblocking(False)
    with pytest.raises(BlockingIOError):
        listener.accept()


def test_a_forked_child_does_not_keep_the_listener(bed):
    client = bed.client()
    os.kill(int(client.ask("fork")), signal.SIGKILL)
    assert client.ask("count") == "1"
    assert bed.client().ask("count") == "1"
    assert len(bed.rig.net.host.run("ss", "-Hlt", f"sport = {PORT}").splitlines()) == 1


@pytest.mark.parametrize("flaw", ["on_resume", "on_input", "on_message"])
def test_a_release_that_throws_for_everyone_leaves_the_sessions_for_a_rollback(bed, flaw):
    clients = stored_clients(bed, 10)
    bed.process.kill()
    for each in clients:
        each.say("count")
    bed.spawn(env={"FLAW": flaw})
    wait_until(lambda: "held for a rollback" in bed.process.output(), "the worker to give up")
    bed.crash()
    assert [each.hear() for each in clients] == ["2"] * 10


def test_a_release_that_is_plain_by_mistake_leaves_the_sessions_for_a_rollback(bed):
    clients = stored_clients(bed, 3)
    bed.process.kill()
    bed.spawn(env={"FLAW": "plain"})
    assert bed.process.wait() == 1 and "protected sessions" in bed.process.output()
    bed.start()
    assert [each.ask("count") for each in clients] == ["2"] * 3


def test_a_few_stored_sessions_that_make_the_handler_throw_are_reset(bed):
    throwers, others = stored_clients(bed, 4), stored_clients(bed, 10)
    bed.crash()
    for each in throwers:
        each.say("throw")
    assert [each.ask("count") for each in others] == ["2"] * 10
    assert [expect_reset(each.socket) for each in throwers] == [b""] * 4
    assert "exited" not in bed.process.output()

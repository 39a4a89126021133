"""What has been acknowledged is handled, and limits cost only those who pass them."""
import fcntl
import os
import shutil
import select
import signal
import socket
import termios
import time
from pathlib import Path

import pytest
from harness import expect_reset, wait_until
from terminals import connect_all, exchange_all, wait_acknowledged
from testbed import UPSTREAM, Bed, Client, listen_upstream


@pytest.mark.parametrize("outage", [False, True])
def test_input_that_waited_for_room_is_offered_although_the_peer_resets(rig, outage):
    bed = Bed(rig)
    client = Client(rig.connect(options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)]))
    client.say("fill 4000000", *(line for n in range(100) for line in (f"record {n}", "echo x")))
    wait_acknowledged(client)
    assert bed.records() == []
    if outage:
        bed.process.kill()
    client.reset()
    if outage:
        bed.start()
    wait_until(lambda: "closed" in "".join(bed.records()), "on_close")
    assert bed.records()[:-1] == [str(n) for n in range(100)]


def test_on_close_has_the_paused_input_of_a_session_that_ended_in_an_outage(rig):
    bed = Bed(rig, UPSTREAM)
    client = bed.client()
    client.say("forward payment")
    wait_acknowledged(client)
    bed.process.kill()
    client.reset()
    bed.start()
    wait_until(lambda: "closed" in "".join(bed.records()), "on_close")
    assert bed.records()[0] == "unsent: 16"


def test_no_input_is_offered_after_an_abort(rig):
    bed = Bed(rig)
    client = bed.client()
    client.say("abort", "record too late")
    expect_reset(client.socket)
    wait_until(bed.records, "on_close")
    assert bed.records()[0].startswith("closed")


def test_a_stop_offers_the_records_of_its_last_batches(rig):
    bed = Bed(rig)
    client, (worker,) = bed.client(), bed.process.children()
    bed.process.popen.send_signal(signal.SIGSTOP)  # So that no other worker starts.
    assert client.ask("record last", "stop") == "stopping"
    wait_until(lambda: Path(f"/proc/{worker}/stat").read_text().split()[2] == "Z", "the stop")
    assert bed.records() == ["last"]


def test_an_upstream_is_heard_while_the_backlog_is_full(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    far, client, hold = Client(listener.accept()[0]), bed.client(), rig.dir / "store.hold"
    far.socket.settimeout(20)
    hold.touch()
    client.say("record " + "x" * 800_000)
    wait_acknowledged(client)
    client.say("record " + "x" * 800_000)
    wait_until(lambda: "input waits" in bed.process.output(), "a full backlog")
    client.say("echo served")
    assert far.ask(f"release {hold}") == "released"
    assert client.hear() == "served"


def test_output_that_was_delivered_does_not_count_against_the_budget_after_a_kill(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = connect_all(rig, 12)
    for terminal in terminals:
        terminal.exchange(16, 70_000)
    gateway.kill()
    rig.start_gateway("--max-memory", "512KiB", workers=1)
    exchange_all(terminals)


def test_terminals_that_give_up_and_dial_again_do_not_pass_a_full_backlog(rig):
    bed, hold = Bed(rig), rig.dir / "store.hold"
    early, filler = bed.client(), bed.client()
    assert early.ask("count") == "1"
    hold.touch()
    for _ in range(2):
        filler.say("record " + "x" * 800_000)
        wait_acknowledged(filler)
    wait_until(lambda: "input waits" in bed.process.output(), "a full backlog")
    early.say("record acknowledged")
    wait_acknowledged(early)
    early.reset()
    impatient, patient = bed.client(), bed.client()
    for each in (impatient, patient):
        each.say("record " + ("patient" if each is patient else "given up"))
    time.sleep(0.5)
    assert fcntl.ioctl(impatient.socket, termios.TIOCOUTQ, bytes(4)) != bytes(4)
    impatient.reset()
    rig.wait_status(live=2)
    hold.unlink()
    wait_until(lambda: {"acknowledged", "patient"} <= set(bed.records()), "the records")
    assert "given up" not in bed.records()


def test_a_stale_sessions_waiting_input_is_kept_and_a_part_of_a_message_is_not(rig):
    bed = Bed(rig)
    partial, paused = bed.client(), bed.client()
    partial.socket.sendall(b"echo hal")
    paused.say("pause", "echo waiting")
    wait_acknowledged(partial)
    wait_acknowledged(paused)
    bed.process.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "copy")
    bed.start()
    assert (partial.ask("f"), paused.hear()) == ("half", "waiting")
    bed.process.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "copy").rename(rig.dir / "store")
    (rig.dir / "store/accept-loss").touch()
    bed.start()
    assert bed.client().ask("undelivered") == "1"
    assert "13 bytes from" in bed.process.output()


def test_every_stores_undelivered_input_can_be_settled_through_fewer_workers(rig):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env={"TWO_WORKERS": "1"})
    clients = [bed.client() for _ in range(30)]
    assert [each.ask(f"keep {row}", "count") for row, each in enumerate(clients)] == ["1"] * 30
    bed.process.kill()
    for each in clients:
        each.reset()
    bed.start()
    bed.process.wait_for("store-1: rows under holdfast/undelivered/ wait")

    taken = []

    def settle():
        client = bed.client()
        if client.ask("undelivered") != "0":
            client.say(*(f"settle {row}" for row in range(30)))
            taken.extend([row for row in range(30) if client.hear() == "taken"])
        client.reset()
        return len(taken) >= 30

    wait_until(settle, "a session with each store")
    assert sorted(taken) == list(range(30))
    assert len(bed.process.children()) == 1
    assert [bed.client().ask("count") for _ in range(10)] == ["1"] * 10


def fill_backlog(rig, bed):
    (rig.dir / "store.hold").touch()
    filler = bed.client()
    while "input waits" not in bed.process.output():
        filler.say("record " + "x" * 100_000)
        wait_acknowledged(filler)
    return filler


def test_the_timer_of_a_session_that_is_left_unread_waits(rig):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env={"FLAW": "is impatient"})
    filler = fill_backlog(rig, bed)
    client = bed.client()
    client.say("cancel", "echo heard")
    time.sleep(1.5)
    (rig.dir / "store.hold").unlink()
    assert client.hear() == "heard"
    filler.reset()


def test_a_session_that_is_reset_for_memory_frees_it_while_the_backlog_is_full(rig):
    bed = Bed(rig)
    bed.process.kill()
    bed.start(env={"FLAW": "has little memory"})
    senders = [bed.client() for _ in range(40)]
    assert [each.ask("count") for each in senders] == ["1"] * 40
    filler = fill_backlog(rig, bed)
    files = [rig.dir / f"waits-{number}" for number in range(40)]
    for each, file in zip(senders, files):
        file.touch()
        each.say(f"release {file}", "echo " + "x" * 100_000)
        wait_until(lambda: select.select([each.socket], [], [], 0)[0]
                   or fcntl.ioctl(each.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4), "the ACK")
    wait_until(lambda: sum(each.exists() for each in files) <= 15, "their input to be handled")
    filler.reset()


def test_a_stop_on_a_full_disk_fails(rig):
    bed = Bed(rig, faulty=True)
    client = bed.client()
    assert client.ask("count") == "1"
    (rig.dir / "full").touch()
    client.say("count")
    wait_until(lambda: "the disk is full" in bed.process.output(), "the full disk")
    assert bed.process.terminate() == 1
    (rig.dir / "full").unlink()
    bed.start()
    assert client.hear() == "2"


def test_a_stop_that_has_to_kill_a_worker_fails(rig):
    bed = Bed(rig)
    os.kill(bed.process.children()[0], signal.SIGSTOP)
    assert bed.process.terminate() == 1
    assert "not given up in time" in bed.process.output()

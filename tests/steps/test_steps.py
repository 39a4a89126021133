"""What steps promise, through script.cpp."""
import contextlib
import os
import shutil
import signal
import socket
import time

import pytest
from harness import HOST, expect_reset, wait_until
from harness.network import endpoint
from harness.rig import program
from script_bed import (CRASHES_APPLICATION, FINISHED, INPUT_BEHIND, RESET_BY_PEER, SMALL_WINDOW,
                        Gate, ScriptBed, accept_lines, closed_step_of, converse, listen_upstream,
                        undelivered, wait_acknowledged)


def stored_bytes(rig):
    return b"".join(each.read_bytes() for each in (rig.dir / "store").rglob("*") if each.is_file())


def test_every_call_works_on_both_sides_of_a_crash(rig):
    converse(rig, None)


def test_a_connections_messages_keep_their_order_while_others_go_on(rig):
    bed = ScriptBed(rig)
    slow, other, gate = bed.client(), bed.client(), Gate(bed)
    slow.say(f"{gate};setstate 0", *(f"state;setstate {n + 1}" for n in range(2000)))
    gate.wait_reached()
    assert other.ask("echo free") == "free"
    gate.open()
    assert [slow.hear() for _ in range(2001)] == ["ok;ok", *(f"{n};ok" for n in range(2000))]


def test_only_the_step_that_was_not_committed_comes_again(rig):
    bed = ScriptBed(rig, "per_connection=8")
    client, gate = bed.client(), Gate(bed)
    client.say(f"add count;{gate};about")
    gate.wait_reached()
    assert client.ask("add other;about") == "ok;3 1 -1 16 15"
    for _ in range(2):
        bed.crash()
        gate.wait_reached()
    gate.open()
    assert client.hear().startswith("ok;ok;2 3 -1")
    assert client.ask("get count;get other") == "1;1"


def test_a_message_that_was_never_durable_is_counted_too(rig):
    bed = ScriptBed(rig)
    client = bed.client()
    client.say("die 2;about")
    for _ in range(2):
        assert bed.process.wait(20) == -signal.SIGKILL
        bed.process = bed.spawn()
    assert client.hear() == "ok;2 3 -1 12 11"


def test_a_step_that_always_kills_the_process_costs_only_its_own_connection(rig):
    bed = ScriptBed(rig)
    guilty, innocent, gate = bed.client(), bed.client(), Gate(bed)
    innocent.say(f"{gate};echo spared")
    gate.wait_reached()
    guilty.say("die 1000", "put past-the-gap x -1")
    for death in range(12):
        assert bed.process.wait(20) == -signal.SIGKILL
        if death == 2:
            gate.open()
        bed.process = bed.spawn()
    bed.process.wait_for("waits a minute")
    assert innocent.hear() == "ok;spared"
    # Each restart by an operator, who may have mended the program, gives it another try.
    for is_last in (False, False, False, False, True):
        assert innocent.ask("echo served") == "served"
        bed.process.wait_for("keeps taking the process down, and waits")
        bed.process.kill()
        assert bed.spawn().wait(20) == -signal.SIGKILL
        if is_last:
            bed.skip_time_for_rollback()
        bed.start()
    expect_reset(guilty.socket)
    assert closed_step_of(guilty, innocent).startswith(f"{CRASHES_APPLICATION}|")
    assert innocent.ask("get past-the-gap") == "none"
    assert undelivered(guilty, innocent) == ["die 1000", "put past-the-gap x -1"]


@pytest.mark.parametrize("command, death", [("crash", signal.SIGABRT), ("await", signal.SIGKILL)])
def test_a_step_that_crashes_or_passes_its_limit_twice_waits_for_a_rollback(rig, command, death):
    bed, mended = ScriptBed(rig, *["step_limit=3000"] * (command == "await")), rig.dir / "mended"
    guilty, innocent = bed.client(), bed.client()
    guilty.say(f"{command} {mended};echo saved")
    assert bed.process.wait(20) == -death
    assert bed.spawn().wait(20) == -death
    if command == "crash":
        bed.start()
        bed.process.wait_for("waits a minute")
        assert innocent.ask("echo served") == "served"
        bed.process.kill()
    else:
        bed.options = ()  # Another program does not wait, even straight after such a death.
    mended.touch()
    bed.start()
    assert guilty.hear() == "ok;saved"


def test_of_two_steps_that_take_a_row_one_gets_it(rig):
    bed = ScriptBed(rig)
    first, second, gate = bed.client(), bed.client(), Gate(bed)
    first.ask("put row prize -1")
    first.say(f"take row;{gate}")
    gate.wait_reached()
    assert second.ask("take row") == "prize"
    gate.open()
    assert first.hear() == "none;ok"


def test_no_update_of_a_shared_row_is_lost(rig):
    bed = ScriptBed(rig, "per_connection=8")
    clients = [bed.client() for _ in range(4)]
    for client in clients:
        client.say(*["add count"] * 300)
    bed.crash()
    assert {client.hear() for client in clients for _ in range(300)} == {"ok"}
    assert clients[0].ask("get count") == "1200"


def test_a_message_from_an_outage_is_as_old_as_the_outage(rig):
    bed = ScriptBed(rig)
    waiting, idle = bed.client(), bed.client()
    bed.process.kill()
    waiting.say("age")
    time.sleep(2)
    bed.start()
    assert int(waiting.hear()) >= 2000
    began = time.monotonic()
    assert int(idle.ask("age")) <= 1000 * (time.monotonic() - began) + 1900


def test_input_from_an_outage_comes_before_a_row_that_fell_due_in_it(rig):
    listener = listen_upstream(rig)
    bed = ScriptBed(rig)
    issuer, client = accept_lines(listener), bed.client()
    assert issuer.hear() == "hello 0"
    assert client.ask(f"put answered {client.id} 4000;put unanswered {client.id} 4000") == "ok;ok"
    bed.process.kill()
    issuer.say(*["echo earlier"] * 300, "take answered")
    time.sleep(4)
    bed.start()
    assert [issuer.hear() for _ in range(301)][-1] == client.id
    assert client.hear() == "due unanswered 0"


def test_an_upstreams_steps_go_ahead_of_the_terminals_that_wait(rig):
    listener = listen_upstream(rig)
    bed = ScriptBed(rig, "per_connection=1000", "threads=1")
    issuer, client, gate = accept_lines(listener), bed.client(), Gate(bed)
    assert issuer.hear() == "hello 0"
    client.say(f"{gate}", *["add count"] * 200)
    gate.wait_reached()
    issuer.say("get count")
    wait_acknowledged(issuer)
    gate.open()
    assert issuer.hear() == "none"


def test_a_due_row_waits_for_an_answer_that_came_in_time(rig):
    listener = listen_upstream(rig)
    bed = ScriptBed(rig)
    issuer, client, gate = accept_lines(listener), bed.client(), Gate(bed)
    assert issuer.hear() == "hello 0"
    issuer.say(f"{gate}", "take row", "echo last")
    wait_acknowledged(issuer)
    assert client.ask(f"put row {client.id} 0") == "ok"
    assert [client.ask("echo no-time-out") for _ in range(3)] == ["no-time-out"] * 3
    gate.open()
    assert (issuer.hear(), issuer.hear()) == ("ok", client.id)


def test_a_row_outlives_every_session_and_is_due_once(rig):
    bed = ScriptBed(rig)
    leaving, staying = bed.client(), bed.client()
    assert leaving.ask(f"put later {staying.id} 3600000;put kept x -1") == "ok;ok"
    leaving.socket.close()
    assert closed_step_of(leaving, staying) == f"{FINISHED}|"
    bed.crash()
    assert staying.ask(f"get kept;put later {staying.id} 1") == "x;ok"
    assert staying.hear() == "due later 0"
    bed.crash()
    assert staying.ask("get later") == "none"


@pytest.mark.parametrize("crash", ["never", "before", "after"])
def test_a_closed_step_lists_whole_what_the_peer_lacks(rig, crash):
    bed = ScriptBed(rig)
    deaf, witness, gate = bed.client(options=SMALL_WINDOW), bed.client(), Gate(bed)
    deaf.say("fill 40000;echo tail", f"{gate};reply late kept")
    gate.wait_reached()
    assert deaf.socket.recv(1) == b"x"
    if crash == "before":
        bed.process.kill()
    deaf.reset()
    if crash == "before":
        bed.start()
    wait_until(lambda: witness.ask(f"send {deaf.id} probe") == "0")
    if crash == "after":
        bed.crash()
    gate.open()
    _, state, *lost = closed_step_of(deaf, witness).split("|")
    assert state == "kept"
    lost = [each for each in lost if each != "6:p"]
    # What was acknowledged just before a crash may not have been saved.
    assert (lost[-3:] if crash == "before" else lost) == ["40000:x", "8:o", "5:l"]


def test_a_closed_step_leaves_out_what_the_peer_acknowledged_just_before_its_reset(rig):
    bed = ScriptBed(rig)
    client, witness = bed.client(), bed.client()
    client.ask("echo received")
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
    wait_until(lambda: "unacked" not in rig.net.host.run(
        "ss", "-Hti", f"dport = {client.socket.getsockname()[1]}"), "the acknowledgment")
    client.reset()
    assert closed_step_of(client, witness) == f"{RESET_BY_PEER}|"


def test_a_fin_is_a_step_only_if_the_application_asks(rig):
    bed = ScriptBed(rig, "half_close=1")
    client, other = bed.client(), bed.client()
    client.socket.shutdown(socket.SHUT_WR)
    assert client.hear() == "ended"
    bed.crash()
    assert other.ask(f"send {client.id} more;close {client.id}") == "1;ok"
    assert (client.hear(), client.hear()) == ("more", None)


def test_a_fin_closes_the_connection_after_its_messages(rig):
    bed = ScriptBed(rig, "per_connection=8")
    client, gate = bed.client(), Gate(bed)
    client.say(f"{gate}")
    client.socket.shutdown(socket.SHUT_WR)
    gate.wait_reached()
    bed.crash()
    gate.open()
    assert (client.hear(), client.hear()) == ("ok", None)


def test_a_peer_that_outruns_the_steps_has_its_window_closed(rig):
    bed = ScriptBed(rig)
    client, gate = bed.client(), Gate(bed)
    client.say(f"{gate}")
    gate.wait_reached()
    client.socket.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(1000):
            client.say(*["echo " + "x" * 900] * 100)


def test_a_standby_gets_the_steps_that_were_out_at_a_stop(rig):
    bed = ScriptBed(rig)
    client, other, gate = bed.client(), bed.client(), Gate(bed)
    client.say(f"{gate};add count;about")
    gate.wait_reached()
    old, bed.process = bed.process, bed.spawn("standby=1")
    old.popen.send_signal(signal.SIGTERM)
    gate.wait_reached()
    gate.open()
    assert client.hear().startswith("ok;ok;2 2 -1")
    assert other.ask("get count") == "1"
    assert old.wait(20) == 0


def test_rows_and_waiting_messages_are_encrypted(rig):
    (rig.dir / "key").write_bytes(os.urandom(32))
    bed = ScriptBed(rig, f"key={rig.dir}/key", "per_connection=2")
    client, gate = bed.client(), Gate(bed)
    client.say(f"{gate};echo secret-message")
    gate.wait_reached()
    assert client.ask("put secret-key secret-value -1") == "ok"
    bed.process.kill()
    assert b"HFSBATCH" in stored_bytes(rig) and b"secret" not in stored_bytes(rig)
    gate.open()
    bed.start()
    assert client.hear() == "ok;secret-message"
    assert client.ask("get secret-key") == "secret-value"


def test_a_row_that_is_taken_and_a_message_that_is_committed_are_erased(rig):
    bed = ScriptBed(rig, "per_connection=2")
    client, gate = bed.client(), Gate(bed)
    client.say(f"{gate};echo secret-message")
    gate.wait_reached()
    assert client.ask("put row secret-value -1;put other kept-value -1") == "ok;ok"
    assert b"secret-message" in stored_bytes(rig) and b"secret-value" in stored_bytes(rig)
    gate.open()
    assert client.hear() == "ok;secret-message"
    assert client.ask("take row") == "secret-value"
    wait_until(lambda: b"secret" not in stored_bytes(rig), "the erasure", 50)
    assert b"kept-value" in stored_bytes(rig)


def test_an_old_copy_of_the_store_repeats_no_message_and_marks_its_rows(rig):
    bed = ScriptBed(rig, "per_connection=2")
    client, idle, gate = bed.client(), bed.client(), Gate(bed)
    client.say(f"{gate};add paid")
    gate.wait_reached()
    assert client.ask("put row x -1;put tick again 50") == "ok;ok"
    bed.process.kill()
    shutil.copytree(rig.dir / "store", rig.dir / "copy")
    gate.open()
    bed.start()
    assert client.hear() == "ok;ok"
    bed.process.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "copy").rename(rig.dir / "store")
    (rig.dir / "store/accept-loss").touch()
    bed.start()
    expect_reset(client.socket)
    assert idle.ask("get paid;get row") == "none;x"
    wait_until(lambda: "a stale row is due" in bed.process.output())
    assert undelivered(client, idle) == [f"{gate};add paid"]
    assert f"kept under holdfast/undelivered/{client.id}/" in bed.process.output()


def leave_a_message_waiting(rig):
    bed = ScriptBed(rig, "per_connection=2")
    client, witness, gate = bed.client(), bed.client(), Gate(bed)
    client.say(f"{gate};echo fragile")
    gate.wait_reached()
    client.ask("echo durable")
    witness.ask("echo and-not-last")
    bed.process.kill()
    gate.open()
    return bed, client, witness


def test_a_waiting_message_that_the_disk_damages_leaves_no_gap(rig):
    bed, client, witness = leave_a_message_waiting(rig)
    for log in (rig.dir / "store").rglob("log-*"):
        log.write_bytes(log.read_bytes().replace(b"fragile", b"damaged"))
    bed.start()
    expect_reset(client.socket)
    assert closed_step_of(client, witness).startswith(f"{INPUT_BEHIND}|")


def test_a_handler_is_refused_a_store_whose_messages_wait_for_steps(rig):
    bed, client, _ = leave_a_message_waiting(rig)
    (rig.dir / "workers").mkdir()
    moved = (rig.dir / "store").rename(rig.dir / "workers/store-0")
    handler = rig.spawn(program("holdfast-testbed"), endpoint(HOST), rig.dir / "workers")
    assert handler.wait(20) != 0 and "wait for steps" in handler.output()
    moved.rename(rig.dir / "store")
    bed.start()
    assert client.hear() == "ok;fragile"


def test_an_upstream_is_dialled_from_the_source_address_and_backed_off_from(rig):
    source = HOST.rpartition(".")[0] + ".77"
    rig.net.host.ip(f"addr add {source}/24 dev eth0")
    rig.cleanup.callback(rig.net.host.ip, f"addr del {source}/24 dev eth0")
    listener, began = listen_upstream(rig), time.monotonic()
    ScriptBed(rig, f"source={source}:0", "first_retry=50")
    for _ in range(6):
        with contextlib.closing((upstream := accept_lines(listener)).socket):
            assert upstream.socket.getpeername()[0] == source
    assert time.monotonic() - began >= 0.05 * (1 + 2 + 4 + 8 + 16)


def test_the_connections_include_those_that_sleep_after_a_restart(rig):
    bed = ScriptBed(rig)
    asker, *idle = [bed.client() for _ in range(300)]
    for _ in range(2):
        bed.process.kill()
        asker.say("connections")
        bed.start()
        assert asker.hear() == str(1 + len(idle))

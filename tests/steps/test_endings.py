"""No ending of a connection or of the process costs a step that is owed."""
import os
import re
import signal
import socket
import ssl
import statistics
import sys
from pathlib import Path

import pytest
from harness import HOST, expect_reset, wait_until
from harness.rig import program
from script_bed import (ABORTED, INPUT_BEHIND, RESET_BY_PEER, SMALL_WINDOW, Gate, Lines, ScriptBed,
                        accept_lines, closed_step_of, faulty_bed, listen_upstream, undelivered,
                        wait_acknowledged)

sys.path.append(str(Path(__file__).parents[1] / "tls"))
from certificates import Authority  # noqa: E402
from peers import Peer, context_for  # noqa: E402

TLS = pytest.param(True, marks=pytest.mark.skipif(
    not os.path.exists(program("holdfast-testbed-tls")), reason="built without TLS"))


def tls_bed(rig):
    """Gives the bed, and what makes its clients."""
    authority = Authority(rig.dir)
    certificate, key = authority.issue(HOST)
    (rig.dir / "key").write_bytes(os.urandom(32))
    bed = ScriptBed(rig, f"key={rig.dir}/key", f"certificate={certificate}", f"private_key={key}")
    context = context_for(ssl.PROTOCOL_TLS_CLIENT, "1.3")
    context.load_verify_locations(authority.file)

    def connect(**options):
        client = Lines(Peer(rig.connect(**options), context).shake_hands())
        assert client.hear() == "hello -1"
        client.id = client.ask("id")
        client.tcp = Lines(client.socket.tcp)
        return client

    return bed, connect


@pytest.mark.parametrize("outage", [False, True])
@pytest.mark.parametrize("tls", [False, TLS])
def test_each_acknowledged_message_is_one_step_although_its_peer_resets(rig, tls, outage):
    bed, connect = tls_bed(rig) if tls else (bed := ScriptBed(rig), bed.client)
    client, witness, first, second = connect(), connect(), Gate(bed, "one"), Gate(bed, "two")
    lines = [f"next {number}" for number in range(1000)]
    lines[0] += f";{first}"
    lines[600] += f";{second}"
    client.socket.sendall("\n".join([*lines, "a part"]).encode())
    tcp = client.tcp if tls else client
    wait_acknowledged(tcp)
    if outage:
        bed.process.kill()
    tcp.reset()
    if outage:
        bed.start()
    wait_until(lambda: witness.ask(f"send {client.id} probe") == "0")
    first.open()
    second.wait_reached()
    assert witness.ask("echo durable") == "durable"
    bed.crash()
    second.open()
    assert closed_step_of(client, witness).split("|")[:2] == [str(RESET_BY_PEER), "1000"]
    assert witness.ask(f"get rest-{client.id}") == "a part"


@pytest.mark.parametrize("how", ["close", "abort"])
def test_a_step_that_is_out_outlasts_its_connections_end_and_one_that_waits_is_kept(rig, how):
    bed = ScriptBed(rig)
    client, other, gate = bed.client(), bed.client(), Gate(bed)
    client.say(f"{gate};add out", "add waiting")
    gate.wait_reached()
    wait_acknowledged(client)
    assert other.ask(f"{how} {client.id}") == "ok"
    bed.crash()
    gate.open()
    wait_until(lambda: other.ask("get out") == "1", "the step")
    client.reset()
    assert how == "close" or closed_step_of(client, other).startswith(f"{ABORTED}|")
    assert closed_step_of(client, other) and other.ask("get out;get waiting") == "1;none"
    assert undelivered(client, other) == ["add waiting"]


def test_a_reset_in_a_table_loss_ends_a_connection_that_is_no_longer_read(rig):
    bed = ScriptBed(rig)
    client, witness = bed.client(), bed.client()
    rig.net.router.run("nft", "add table ip wall;"
                       " add chain ip wall c { type filter hook forward priority 0; };"
                       f" add rule ip wall c ip saddr {HOST} tcp flags & fin == fin drop")
    client.socket.shutdown(socket.SHUT_WR)
    wait_acknowledged(client)
    wait_until(lambda: rig.net.host.run("ss", "-Htn", "state", "last-ack"), "our FIN")
    bed.process.freeze()
    rig.drop_state()
    client.reset()
    bed.process.thaw()
    assert closed_step_of(client, witness)


def test_a_receiver_that_leaves_does_not_undo_a_step_that_has_sent_to_it(rig):
    bed = ScriptBed(rig)
    sender, leaver, witness, gate = bed.client(), bed.client(), bed.client(), Gate(bed)
    sender.say(f"send {leaver.id} last;{gate};about")
    gate.wait_reached()
    leaver.reset()
    wait_until(lambda: witness.ask(f"send {leaver.id} probe") == "0")
    assert witness.ask(f"get closed-{leaver.id}") == "none"
    gate.open()
    assert sender.hear().startswith("1;ok;2 1 ")
    assert closed_step_of(leaver, witness).endswith("|5:l")


def test_what_follows_a_damaged_message_is_kept_and_never_handled(rig):
    bed = ScriptBed(rig)
    client, witness, gate = bed.client(), bed.client(), Gate(bed)
    later = [f"add later{number}" for number in range(400)]
    client.say(f"{gate};echo fragile", *later)
    wait_acknowledged(client)
    witness.ask("echo and-not-last")
    bed.process.kill()
    gate.open()
    for log in (rig.dir / "store").rglob("log-*"):
        log.write_bytes(log.read_bytes().replace(b"fragile", b"damaged"))
    bed.start()
    expect_reset(client.socket)
    assert closed_step_of(client, witness).startswith(f"{INPUT_BEHIND}|")
    bed.crash()
    assert undelivered(client, witness) == later
    assert witness.ask("rows later") == ""


def test_a_row_is_not_due_before_it_is_durable(rig):
    bed = faulty_bed(rig, "per_connection=2")
    # Nagle's rule would keep the second message back until the first is acknowledged.
    client, gate = bed.client(options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)]), Gate(bed)
    (rig.dir / "full").touch()
    client.say(f"put row {client.id} 0")
    wait_until(lambda: "the disk is full" in bed.process.output())
    client.say(f"{gate}")
    gate.wait_reached()
    lost = bed.process
    lost.kill()
    gate.open()
    (rig.dir / "full").unlink()
    bed.start()
    assert sorted(client.hear() for _ in range(3)) == ["due row 0", "ok", "ok"]
    assert len(set(re.findall(r"due row is (\d+)", lost.output() + bed.process.output()))) == 1


def test_a_stop_that_cannot_save_its_commits_fails(rig):
    bed = faulty_bed(rig)
    client = bed.client()
    (rig.dir / "full").touch()
    client.say("add count")
    wait_until(lambda: "the disk is full" in bed.process.output())
    bed.process.popen.send_signal(signal.SIGTERM)
    assert bed.process.wait(20) != 0 and "save the last changes" in bed.process.output()


def test_nothing_is_sent_to_a_new_upstream_ahead_of_its_opened_step(rig):
    bed = ScriptBed(rig, "threads=1", "per_connection=2", "first_retry=20")
    client, gate = bed.client(), Gate(bed)
    client.say(f"{gate};send up payment")
    gate.wait_reached()
    issuer = accept_lines(listen_upstream(rig))
    rig.wait_status(live=2)
    client.say("echo the-loop-has-turned")
    wait_acknowledged(client)
    gate.open()
    assert (client.hear(), issuer.hear()) == ("ok;0", "hello 0")


@pytest.mark.parametrize("tls", [False, TLS])
def test_a_long_list_of_unacknowledged_messages_is_not_rewritten_and_stays_whole(rig, tls):
    bed, connect = tls_bed(rig) if tls else (bed := ScriptBed(rig), bed.client)
    deaf, witness = connect(options=SMALL_WINDOW), connect()
    sizes = [10 + number % 7 for number in range(8000)]
    sends = [f"send {deaf.id} {'m' * (size - 1)}" for size in sizes]
    for start in range(0, len(sends), 20):
        assert witness.ask(";".join(sends[start:start + 20])) == ";".join("1" * 20)

    def written():
        counters = Path(f"/proc/{bed.process.popen.pid}/io").read_text()
        return int(re.search(r"wchar: (\d+)", counters)[1])

    def cost_of_a_send():
        before = written()
        assert witness.ask(f"send {deaf.id} z") == "1"
        return written() - before

    # The list has 128 kB. The median leaves out the checkpoints.
    assert statistics.median(cost_of_a_send() for _ in range(21)) < 64_000
    heard = [len(deaf.hear()) + 1 for _ in range(1000)]
    assert heard == sizes[:1000]
    bed.crash()
    (deaf.tcp if tls else deaf).reset()
    lost = closed_step_of(deaf, witness).split("|")[2:]
    expected = [f"{size}:m" for size in sizes] + ["2:z"] * 21
    assert len(expected) - 3000 < len(lost) and lost == expected[-len(lost):]

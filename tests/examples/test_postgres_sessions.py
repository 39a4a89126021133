"""The PostgreSQL gateway, one terminal at a time, and the same gateway without Holdfast."""
import fcntl
import socket
import struct
import termios
import threading
import time
import zlib

import pytest

from harness import HOST, PORT, expect_reset, wait_until
from payments import reply_of, request

BEFORE = "example-postgres-gateway-before"


def sealed(data):
    return data[:-4] + zlib.crc32(data[:-4]).to_bytes(4, "big")


@pytest.fixture(params=[BEFORE, "example-postgres-gateway"], ids=["before", "after"])
def either(request, site):
    site.start_gateway(threads=1, binary=request.param)
    return site


def test_without_holdfast_it_serves_until_it_is_killed(make_site):
    site = make_site()
    gateway = site.start_gateway(binary=BEFORE)
    site.start_terminals()
    site.audit()
    site.start_terminals()
    site.fleets.pop(0)
    site.round()
    gateway.kill()
    site.start_gateway(binary=BEFORE)
    assert site.fleets[0].wait() == 1


def test_nothing_is_acknowledged_or_forwarded_before_the_commit(site):
    site.start_gateway(threads=1)
    capture, peer = site.rig.capture(), site.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")
    with site.postgres.stalled():
        peer.sendall(request(1))
        site.postgres.wait_for_stalled_batch()
        wait_until(lambda: sum(each.seq == 120 and each.length > 0
                               for each in capture.trace(peer).from_peer) > 1, "a retransmission")
        capture.trace(peer).assert_no_ack_past(120)
        assert len(site.ledger()) == 1
    assert reply_of(peer) == (1, "00")


def test_half_a_frame_is_acknowledged_and_survives(site):
    gateway = site.start_gateway(threads=1)
    capture, peer, frame = site.rig.capture(), site.rig.connect(), request(7, size=60_000)
    peer.sendall(frame[:30_000])
    wait_until(lambda: capture.trace(peer).acknowledged() == 30_000, "the acknowledgment")
    gateway.kill()
    site.start_gateway(threads=1)
    peer.sendall(frame[30_000:])
    assert reply_of(peer) == (7, "00")
    capture.trace(peer).assert_only_stalled()


def test_a_reply_still_follows_a_half_close_and_a_crash(site):
    gateway = site.start_gateway(threads=1)
    peer = site.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")
    site.upstream.freeze()
    peer.sendall(request(1))
    peer.shutdown(socket.SHUT_WR)
    wait_until(lambda: site.postgres.count("postings WHERE code IS NULL") == 1)
    gateway.kill()
    site.upstream.thaw()
    site.start_gateway(threads=1)
    assert reply_of(peer) == (1, "00")
    assert peer.recv(1) == b""
    assert len(site.ledger()) == 2


def test_a_database_restored_from_an_old_copy_resets_instead_of_paying_twice(site):
    gateway = site.start_gateway(threads=1)
    peer = site.rig.connect()
    for stan in range(3):
        if stan == 1:
            site.postgres.sql("CREATE TABLE backup AS TABLE sessions")
        peer.sendall(request(stan))
        assert reply_of(peer) == (stan, "00")
    gateway.kill()
    site.postgres.sql("TRUNCATE sessions; INSERT INTO sessions TABLE backup")
    dry = site.spawn_gateway("--dry-run")
    assert (dry.wait(), dry.output()) == (1, "0 of 2 sessions could be resumed\n")
    site.start_gateway(threads=1)
    assert expect_reset(peer) == b""
    assert len(site.ledger()) == 3


def test_a_malformed_frame_resets_that_terminal_alone(either):
    good, bad = either.rig.connect(), either.rig.connect()
    bad.sendall(request(0).replace(b"0200", b"\xff\0\0\0"))
    assert expect_reset(bad) == b""
    good.sendall(request(1))
    assert reply_of(good) == (1, "00")
    assert len(either.ledger()) == 1


def test_a_lost_upstream_leaves_its_payments_in_doubt(either):
    peer = either.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")
    either.upstream.freeze()
    peer.sendall(request(1))
    wait_until(lambda: either.postgres.count("postings") == 2)
    either.upstream.kill()
    assert reply_of(peer) == (1, "68")
    peer.sendall(request(2))
    either.start_upstream()
    assert reply_of(peer) == (2, "00")
    assert either.postgres.sql("SELECT code FROM postings ORDER BY stan") == ["00", "68", "00"]


def test_a_long_pipeline_is_held_back_and_answered_in_order(either):
    peer, count = either.rig.connect(), 2000
    frames = b"".join(request(stan, size=4000) for stan in range(count))
    sender = threading.Thread(target=peer.sendall, args=[frames])
    sender.start()
    assert [reply_of(peer) for _ in range(count)] == [(stan, "00") for stan in range(count)]
    sender.join()


def test_a_retry_waits_for_the_synchronous_standby_too(site):
    gateway = site.start_gateway(threads=1)
    peer = site.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")

    def name_standby(name):
        site.postgres.sql(f"ALTER SYSTEM SET synchronous_standby_names = '{name}';"
                          " SELECT pg_reload_conf(), pg_sleep(0.3)")

    waiting = "pg_stat_activity WHERE wait_event = 'SyncRep'"
    name_standby("absent")
    peer.sendall(request(1))
    wait_until(lambda: site.postgres.count(waiting), "the COMMIT to wait")
    site.postgres.sql(f"SELECT pg_terminate_backend(pid) FROM {waiting}")
    site.wait_for(gateway, "had succeeded")
    time.sleep(0.5)
    assert len(site.ledger()) == 1
    name_standby("")
    assert reply_of(peer) == (1, "00")


def test_a_damaged_row_costs_only_its_session(site):
    gateway = site.start_gateway(threads=1)
    sound = site.rig.connect()
    sound.sendall(request(0))
    assert reply_of(sound) == (0, "00")
    site.upstream.freeze()
    sound.sendall(request(1))
    wait_until(lambda: site.postgres.count("postings") == 2, "the second payment")
    gateway.kill()
    site.postgres.sql("UPDATE sessions SET snapshot = set_bit(snapshot, 100,"
                      " 1 - get_bit(snapshot, 100)) WHERE id IN (SELECT link FROM postings)")
    site.start_gateway(threads=1)
    assert reply_of(sound) == (1, "68")


def test_a_damaged_first_row_does_not_bring_its_payment_back(site):
    gateway, old = site.start_gateway(threads=1), site.rig.connect()
    old.sendall(request(0))
    assert reply_of(old) == (0, "00")
    with site.postgres.stalled():
        old.sendall(b"\0")
        site.postgres.wait_for_stalled_batch()
        peer = site.rig.connect()  # It sends at once, so its first row has the payment.
        peer.sendall(request(1, amount=500))
        wait_until(lambda: " 120 " in site.rig.net.host.run(
            "ss", "-Htn", f"dport = {peer.getsockname()[1]}"), "the payment")
        site.postgres.sql(
            "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN WHILE NOT EXISTS"
            " (SELECT FROM go) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN NULL; END';"
            "CREATE TABLE go (); CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON postings"
            " DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()")
    wait_until(lambda: site.postgres.count("pg_stat_activity WHERE wait_event = 'PgSleep'"))
    gateway.kill()
    site.postgres.sql("INSERT INTO go DEFAULT VALUES")
    wait_until(lambda: site.postgres.count("postings") == 2, "the COMMIT")
    site.postgres.sql("UPDATE sessions SET snapshot = set_byte(snapshot, 20, 1)"
                      " WHERE id IN (SELECT session FROM postings WHERE amount = 500)")
    site.start_gateway("--standby", threads=1)
    assert expect_reset(peer) == b""
    old.sendall(request(2)[1:])
    assert reply_of(old) == (2, "00")
    assert len(site.ledger()) == site.postgres.count("postings") == 3


def test_a_fenced_gateway_that_wakes_leaves_its_successor_alone(site):
    first, peer = site.start_gateway(threads=1), site.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")
    second = site.wait_for(site.spawn_gateway("--standby", threads=1), "standing by")
    site.postgres.crash()
    first.kill()
    site.wait_for(second, "waiting for the database")
    second.freeze()
    site.postgres.start()
    third = site.start_gateway("--take-over", threads=1)
    second.thaw()
    assert second.wait() == 1
    peer.sendall(request(1))
    assert reply_of(peer) == (1, "00") and third.running()


def test_a_link_that_cannot_be_resumed_here_does_not_keep_its_place(site):
    gateway = site.start_gateway(threads=1)
    wait_until(lambda: site.postgres.count("sessions") == 1, "the link")
    gateway.kill()
    row = bytearray.fromhex(site.postgres.sql("SELECT encode(snapshot, 'hex') FROM sessions")[0])
    ticket = slice(40, 168)
    # As after a reboot with another address: it names another file of records, and another IP.
    row[ticket.start + 24] ^= 1
    row[ticket.start + 55] ^= 64
    row[ticket] = sealed(row[ticket])
    site.postgres.sql(f"UPDATE sessions SET snapshot = decode('{sealed(row).hex()}', 'hex')")
    site.start_gateway("--standby", threads=1)
    peer = site.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")


def test_sessions_are_served_while_someone_else_has_the_port(site):
    gateway = site.start_gateway(threads=1)
    peer = site.rig.connect()
    peer.sendall(request(0))
    assert reply_of(peer) == (0, "00")
    gateway.kill()
    with site.rig.net.host.open_socket(socket.AF_INET) as squatter:
        squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        squatter.bind((HOST, PORT))
        squatter.listen()
        site.wait_for(site.start_gateway(threads=1), "listen on")
    newcomer = site.rig.connect()
    for stan, each in enumerate([peer, newcomer], 1):
        each.sendall(request(stan))
        assert reply_of(each) == (stan, "00")


def is_acknowledged(peer):
    return fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) == bytes(4)


def test_no_redial_overtakes_a_request_that_waits_for_the_upstream(site):
    site.upstream.kill()
    site.start_gateway(threads=1)
    peers = [site.rig.connect()]
    peers[0].sendall(request(0))
    wait_until(lambda: is_acknowledged(peers[0]), "the acknowledgment")
    for stan in range(1, 8):
        peers.append(site.rig.connect())
        peers[-1].sendall(request(stan))
        wait_until(lambda: site.postgres.count("sessions") == len(peers), "its row")
    site.start_upstream()
    assert [reply_of(peer) for peer in peers] == [(stan, "00") for stan in range(8)]
    assert site.postgres.sql("SELECT stan FROM postings ORDER BY id") == [
        f"{stan:06}" for stan in range(8)]


def test_a_request_that_waits_when_its_connection_is_reset_is_kept(site):
    site.upstream.kill()
    site.start_gateway(threads=1)
    peer = site.rig.connect()
    peer.sendall(request(1))
    wait_until(lambda: is_acknowledged(peer), "the acknowledgment")
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()
    wait_until(lambda: site.postgres.count("sessions") == 0, "the end of the session")
    assert site.postgres.sql("SELECT encode(input, 'hex') FROM undelivered") == [request(1).hex()]


def test_connections_are_accepted_while_a_transaction_waits(site):
    site.start_gateway(threads=1)
    first = site.rig.connect()
    first.sendall(request(0))
    assert reply_of(first) == (0, "00")
    with site.postgres.stalled():
        first.sendall(request(1))
        site.postgres.wait_for_stalled_batch()
        second = site.rig.connect()
        port = second.getsockname()[1]
        wait_until(lambda: "users:" in site.rig.net.host.run("ss", "-Htnp", f"dport = {port}"),
                   "the gateway to have the socket")
    second.sendall(request(2))
    assert [reply_of(first), reply_of(second)] == [(1, "00"), (2, "00")]

"""Stock Netty handlers on the channel. Pipelines.java says what each line does."""
import socket

import pytest
from harness import HOST, PORT, expect_reset, receive

from jvm import CHECKED, java, wait_for
from tills import expect, read_line


def start(rig, *variants):
    if not rig.socket_path.exists():
        rig.start_daemon()
    flags = [*CHECKED, "-Dio.netty.leakDetection.level=paranoid"]
    return wait_for(java(rig, "Pipelines", HOST, PORT, rig.dir, *variants, flags=flags), "started")


def connect(rig):
    peer = rig.connect(timeout=60)
    expect(peer, "hello")
    return peer


@pytest.mark.parametrize("variant", ["inline", "group"])
def test_what_a_decoder_would_have_read_ahead_survives_a_crash(rig, variant):
    server = start(rig, variant)
    peer = connect(rig)
    peer.sendall(b"count\ncount\nco")
    expect(peer, 1, 2)
    peer.sendall(b"unt\n" + b"count\n" * 300 + b"cou")
    expect(peer, 3)
    server.kill()
    server = start(rig, variant)
    peer.sendall(b"nt\nbye\ncount\n")
    expect(peer, *range(4, 305), "bye")  # And no second greeting.
    assert peer.recv(1) == b""
    peer.close()
    wait_for(wait_for(server, "inactive"), "closed with 64")
    assert server.output().count("inactive") == 1


def test_work_on_other_threads_keeps_its_step_open(rig):
    server = start(rig, "group")
    lines = [b"execute\n", b"await\n", b"block\n"]
    peers = [connect(rig) for _ in lines]
    for number, (peer, line) in enumerate(zip(peers, lines)):
        peer.sendall(line + b"count\n")
        wait_for(server, "at the gate", number + 1)
    server.kill()
    (rig.dir / "gate").touch()
    start(rig, "group")
    for peer in peers:
        expect(peer, 1, "passed", 2)


def test_a_step_that_loses_a_race_is_read_again_and_its_close_is_undone(rig):
    server = start(rig, "group")
    peers = [connect(rig), connect(rig)]
    peers[0].sendall(b"offer\nrows\n")
    expect(peers[0], "rows 1")
    for peer in peers:
        peer.sendall(b"claim\ncount\n")
    wait_for(server, "at the gate", 2)
    (rig.dir / "gate").touch()
    results = {receive(peer, 4): peer for peer in peers}
    assert results[b"won\n"].recv(1) == b""
    expect(results[b"lost"], "", 1)


def test_a_write_that_a_crash_would_lose_is_refused_without_one(rig):
    server = start(rig)
    for line in (b"stray-thread\n", b"stray-timer\n"):
        peer = connect(rig)
        peer.sendall(line)
        expect_reset(peer)
    wait_for(server, "a write outside any step", 2)
    peer = connect(rig)
    peer.sendall(b"begin\n")
    expect(peer, "begun")


def test_an_executor_group_that_drops_the_step_is_found_at_its_first_write(rig):
    server = start(rig, "foreign-group")
    with pytest.raises(ConnectionResetError):
        rig.connect(timeout=60).recv(1)
    wait_for(server, "StepExecutorGroup")


def test_a_framing_that_leaves_bytes_in_the_decoder_is_found_without_a_crash(rig):
    server = start(rig, "wrong-framing")
    peer = connect(rig)
    peer.sendall(b"count\ncou;")
    expect_reset(peer)
    wait_for(server, "a decoder has kept part of a message")


def test_an_exception_undoes_its_step_and_resets_that_session_alone(rig):
    server = start(rig)
    culprit, other = connect(rig), connect(rig)
    culprit.sendall(b"nonsense\n")
    expect_reset(culprit)
    other.sendall(b"rows\n")
    expect(other, "rows 0")
    wait_for(wait_for(server, "inactive"), "closed with 67")


def test_idle_sessions_have_their_pipelines_after_a_stop(rig):
    server = start(rig)
    peers = [connect(rig) for _ in range(40)]
    server.terminate()
    assert "inactive" not in server.output()
    server = wait_for(start(rig, "idle"), "active /198.18.0.2:", len(peers))
    for peer in peers:
        expect(peer, "idle")
    peers[0].sendall(b"all\n")
    for peer in peers:
        expect(peer, "to all")


@pytest.mark.parametrize("variant", ["inline", "group"])
def test_a_rebuilt_pipeline_reads_the_state_and_cannot_set_it_back(rig, variant):
    server = start(rig, variant)
    peer = connect(rig)
    peer.sendall(b"count\ncount\nfound\n")
    expect(peer, 1, 2, "found 0")
    server.kill()
    start(rig, variant)
    peer.sendall(b"found\ncount\n")
    expect(peer, "found 2", 3)


def test_a_release_that_fails_for_everyone_stops_and_one_session_that_fails_is_reset(rig):
    server = start(rig)
    culprit, *peers = [connect(rig) for _ in range(6)]
    server.kill()
    for peer in peers:
        peer.sendall(b"count\n")
    for variant in ("cannot-init", "throws-at-once", "throws-later"):
        server = wait_for(wait_for(start(rig, variant), "seems unfit"), "server closed")
        server.kill()
    start(rig)
    culprit.sendall(b"nonsense\n")
    expect_reset(culprit)
    for peer in peers:
        expect(peer, 1)


def test_due_rows_paused_reads_and_half_close(rig):
    start(rig)
    paused, other = connect(rig), connect(rig)
    paused.sendall(b"count\npause\nremind\ncount\n")
    expect(paused, 1, "paused")
    other.sendall(b"all\n")
    expect(other, "to all")
    expect(paused, "to all")
    other.shutdown(socket.SHUT_WR)
    expect(other, "farewell")
    assert other.recv(1) == b""
    reader = rig.connect(namespace=rig.net.router)  # The same address would wait for `paused`.
    reader.sendall(b"read\n")
    expect(paused, "due")
    reader.sendall(b"read\n")
    expect(paused, 2)


def test_a_wrong_release_and_a_takeover_end_serving_and_no_session(rig):
    first = start(rig)
    peer = connect(rig)
    wrong = java(rig, "Pipelines", HOST, PORT, rig.dir, "foreign-loop")
    wait_for(wait_for(first, "server closed"), "HoldfastException")
    wait_for(wait_for(wrong, "server closed"), "the child group must be")
    start(rig)
    peer.sendall(b"count\n")
    expect(peer, 1)


def test_http_and_half_a_websocket_message_outlive_crashes(rig):
    def serve():
        return wait_for(java(rig, "Web", HOST, PORT, rig.dir / "store"), "started")

    def get(path):
        peer.sendall(f"GET {path} HTTP/1.1\r\nSec-WebSocket-Key: a2V5\r\n\r\n".encode())
        return list(iter(lambda: read_line(peer), ""))[0].split()[1]

    rig.start_daemon()
    server, peer = serve(), rig.connect(timeout=60)
    assert get("/") == "204"
    server.kill()
    server = serve()
    assert get("/socket") == "101"
    peer.sendall(b"\x01\x82\0\0\0\0ab")
    assert receive(peer, 4) == b"\x81\x02ab"
    server.kill()
    serve()
    peer.sendall(b"\x80\x82\0\0\0\0cd")
    assert receive(peer, 6) == b"\x81\x04abcd"

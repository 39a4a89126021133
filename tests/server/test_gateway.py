"""The gateway's protocol in normal running, with the shim and without."""
import resource
import socket
import struct
import threading
from pathlib import Path

import pytest
from harness import receive, wait_until
from terminals import connect_all, exchange_all


@pytest.fixture(params=["plain", "protected"])
def gateway(rig, request):
    if request.param == "plain":
        return rig.start_gateway("--plain")
    rig.start_daemon()
    return rig.start_gateway()


def peak_memory(gateway):
    statuses = [Path(f"/proc/{pid}/status").read_text() for pid in gateway.children()]
    return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) * 1024


def test_pipelined_requests_are_answered_in_order(rig, gateway):
    for peer in connect_all(rig, 4):
        shapes = [(16, 16), (17, 23), (300, 70_001), (1 << 20, 16), (40, 3_000_000), (16, 17)]
        frames = b"".join(peer.frame(size, reply) for size, reply in shapes * 2)
        sender = threading.Thread(target=peer.socket.sendall, args=[frames])
        sender.start()
        peer.receive_all()
        sender.join()
        peer.finish()


def test_largest_frame_passes_a_tiny_send_buffer(rig, gateway):
    [peer] = connect_all(rig, 1, options=[(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024)])
    peer.exchange(size=1 << 20)


def test_frame_split_into_single_bytes_under_nagle(rig, gateway):
    [peer] = connect_all(rig, 1)
    for byte in peer.frame(size=200):
        peer.socket.send(bytes([byte]))
    peer.receive_all()


def test_replies_are_finished_after_the_terminals_fin(rig, gateway):
    peer = rig.terminal()
    for reply in (2_000_000, 16, 500_000):
        peer.send(reply=reply)
    peer.finish()


@pytest.mark.parametrize("header", [(15, 0, 16), ((1 << 20) + 1, 0, 16), (16, 1, 16), (16, 0, 15)])
def test_malformed_header_resets_that_session_alone(rig, gateway, header):
    offender, *others = connect_all(rig, 6)
    offender.socket.sendall(struct.pack(">IIQ", *header))
    with pytest.raises(ConnectionResetError):
        offender.socket.recv(1)
    exchange_all(others)


def test_reader_that_stops_holds_up_nobody(rig, gateway):
    stalled, *others = connect_all(rig, 6)
    stalled.send(reply=1 << 60)
    for _ in range(20):
        exchange_all(others, reply=100_000)


def test_gigabytes_stream_in_bounded_memory_and_disk(rig, gateway):
    peer = rig.connect()
    left = 2 << 30
    peer.sendall(struct.pack(">IIQ", 16, 0, left))
    peer.shutdown(socket.SHUT_WR)
    buffer = bytearray(1 << 20)
    while left:
        got = peer.recv_into(buffer, min(left, len(buffer)))
        assert got
        left -= got
    assert peer.recv(1) == b""
    assert peak_memory(gateway) < 768 << 20  # Most of that is for a sanitizer's quarantine.
    assert sum(path.stat().st_size for path in (rig.dir / "store").rglob("*")) < 256 << 20


def test_card_data_is_erased_while_the_session_lives(rig, gateway):
    def on_disk():
        files = [path for path in (rig.dir / "store").rglob("*") if path.is_file()]
        return any(b"4111111111111111" in path.read_bytes() for path in files)

    peer = rig.connect()
    request = struct.pack(">IIQ", 33, 0, 16) + b"4111111111111111;"
    peer.sendall(request[:-1])
    wait_until(on_disk, "the unfinished request to be stored")
    peer.sendall(request[-1:])
    receive(peer, 16)
    wait_until(lambda: not on_disk(), "the request to be erased")
    peer.sendall(request)
    assert receive(peer, 4) == struct.pack(">I", 1)


def test_sessions_past_the_descriptor_limit_are_refused_and_the_rest_go_on(rig):
    def few_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (164, 164))

    rig.start_daemon()
    gateway = rig.start_gateway(workers=1, preexec_fn=few_descriptors)
    terminals = connect_all(rig, 100)
    gateway.wait_for("descriptor limit")

    def is_refused():
        try:
            rig.connect().close()  # The filter answers until the daemon sees that nobody listens.
        except ConnectionRefusedError:
            return True
        return False

    wait_until(is_refused)
    assert rig.status()["live"] == 100
    gateway.kill()
    rig.start_gateway(workers=1, preexec_fn=few_descriptors, wait=False)
    exchange_all(terminals)

"""A store that is exactly 2^32 bytes old in both streams. Every number on the wire fits it."""
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from terminals import connect_all, copy_store, exchange_all

LAP, FRAME, BRIEF = 2**32, 4096, 16


def frame(reply):
    return struct.pack("!IIQ", FRAME, 0, reply).ljust(FRAME, b"\0")


def send_a_lap(peer):
    """Small frames leave little to store, and the last asks for the rest of a lap of output."""
    count, block = LAP // FRAME, frame(BRIEF) * 256
    for _ in range(count // 256 - 1):
        peer.sendall(block)
    peer.sendall(block[FRAME:] + frame(LAP - (count - 1) * BRIEF))


def receive_a_lap(peer):
    left, buffer = LAP, bytearray(1 << 20)
    while left:
        got = peer.recv_into(buffer, min(left, len(buffer)))
        assert got
        left -= got


@pytest.mark.parametrize("table_lost", [False, True], ids=["table-kept", "table-lost"])
def test_a_store_one_lap_old_resets_that_session_alone(rig, table_lost):
    def restart(gateway, store, *flags):
        gateway.kill()
        if table_lost:
            rig.drop_state()
        return rig.start_gateway(*flags, workers=1, store=store)

    rig.net.terminal.sysctl("ipv4.tcp_timestamps", 0)  # They could date the store too.
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    lapped, bystander = connect_all(rig, 2, timeout=120)
    copy_store(rig, gateway, "old")
    with ThreadPoolExecutor(1) as pool:
        sent = pool.submit(send_a_lap, lapped.socket)
        receive_a_lap(lapped.socket)
        sent.result()

    gateway = restart(gateway, "store")
    rig.wait_status(live=2)  # The current store is taken.
    restart(gateway, "old", "--accept-loss")
    with pytest.raises(ConnectionResetError):  # With no table, only its next segment draws that.
        lapped.socket.sendall(frame(BRIEF))
        lapped.socket.recv(1)
    exchange_all([bystander])

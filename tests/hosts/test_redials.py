"""A peer dials again from the same port, while the host still has part of its last connection."""
import socket
import struct

import pytest

from harness import Stage, wait_until
from harness.network import PORT

SOURCE = 5555
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, SEND_QUEUE = 19, 20, 21, 2


def in_time_wait(rig):
    return rig.net.host.run("ss", "-Htn", "state", "time-wait", f"sport = {PORT}")


def test_a_half_open_connection_gives_way(rig, stage):
    with rig.net.dropping(f"tcp dport {SOURCE}"), pytest.raises(TimeoutError):
        rig.connect(source_port=SOURCE, timeout=0.3)
    stage.open(source_port=SOURCE, timeout=5).exchange()


@pytest.mark.parametrize("state", ["listening", "outage", "no-tombstone"])
def test_time_wait_gives_way(rig, state):
    stage = Stage(rig, hold_seconds=1 if state == "no-tombstone" else 60)
    other = stage.open()
    talk = stage.open(source_port=SOURCE)
    talk.exchange()
    first_seq = next(each.seq for each in stage.capture.segments() if each.source[1] == SOURCE)
    talk.app_ends_output()
    assert talk.peer.recv(1) == b""
    talk.peer.close()
    talk.app_reads_end()
    talk.app_commits_end()
    wait_until(lambda: in_time_wait(rig), "TIME-WAIT")
    wait_until(lambda: not rig.net.terminal.run("ss", "-Htan", f"sport = {SOURCE}"), "the close")
    stage.conversations = [other]
    if state == "no-tombstone":
        wait_until(lambda: rig.status()["ended"] == 0, "the tombstone to go", 30)
    if state == "outage":
        stage.crash()
    # TIME-WAIT takes no SYN with an old SEQ and no timestamp, as after a terminal's reboot.
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", 0)
    repair = [(TCP_REPAIR, 1), (TCP_REPAIR_QUEUE, SEND_QUEUE),
              (TCP_QUEUE_SEQ, struct.pack("I", first_seq)), (TCP_REPAIR, 0)]
    peer = rig.connect(source_port=SOURCE, timeout=10,
                       options=[(socket.IPPROTO_TCP, *each) for each in repair])
    if state == "outage":
        stage.restart()
    peer.sendall(b"again")
    assert stage.app.accept().read(5) == b"again"

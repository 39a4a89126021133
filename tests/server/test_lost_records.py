"""The file of version records is deleted or ruined while the daemon runs."""
import os
import signal

import pytest
from harness import expect_reset, wait_until
from terminals import connect_all, copy_store, exchange_all

HEADER, SLOT, ID_AT = 4096, 160, 32


def file_of(rig):
    return rig.dir / "control.sock.gateway.records"


def harm(rig, how):
    path = file_of(rig)
    if how == "deleted":
        path.unlink()
    elif how == "emptied":
        os.truncate(path, 0)
    else:
        with path.open("r+b") as file:
            file.write((bytes if how == "zeros" else os.urandom)(path.stat().st_size))


def wait_for_records(rig, count, not_in):
    def written():
        try:
            data = file_of(rig).read_bytes()
        except FileNotFoundError:
            return False
        return data[4:8] == b"RVFH" and data[8:16] != not_in and count == sum(
            any(data[at:at + ID_AT]) for at in range(HEADER, len(data), SLOT))

    wait_until(written, "a new file with every record")


def survives(rig, how):
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    terminals = connect_all(rig, 6)
    old_id = file_of(rig).read_bytes()[8:16]
    daemon.popen.send_signal(signal.SIGSTOP)
    harm(rig, how)
    exchange_all(terminals[:3])  # Before anyone has made a new file.
    daemon.popen.send_signal(signal.SIGCONT)
    wait_for_records(rig, 6, old_id)
    copy_store(rig, gateway, "old")
    exchange_all(terminals[:1])
    gateway.kill()
    daemon.kill()
    rig.start_daemon()
    rig.start_gateway("--accept-loss", workers=1, store="old")
    expect_reset(terminals[0].socket)
    exchange_all(terminals[1:])


@pytest.mark.parametrize("how", ["deleted", "zeros", "noise"])
def test_a_running_gateway_writes_its_records_again(rig, how):
    survives(rig, how)


def test_held_sessions_outlive_the_deletion_of_their_records(rig):
    daemon, gateway = rig.start_daemon(), rig.start_gateway()
    terminals = connect_all(rig, 6)
    gateway.kill()
    rig.wait_status(held=6)
    old_id = file_of(rig).read_bytes()[8:16]
    harm(rig, "deleted")
    wait_for_records(rig, 6, old_id)
    daemon.kill()
    rig.start_daemon()
    rig.start_gateway()
    exchange_all(terminals)

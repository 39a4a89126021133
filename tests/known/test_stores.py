"""What a store cannot yet tell or erase."""
import os
import shutil
import struct
import sys

from harness import receive, wait_until
from harness.btrfs import Btrfs
from known import ROOT, known_issue, served, start_python, wait_for_line

sys.path.append(str(ROOT / "tests/server"))
from terminals import start_faulty_gateway  # noqa: E402
from test_doubtful_starts import require_birth_times, serve_plain_after_a_backup  # noqa: E402

CARD = b"4111111111111111"
PAYMENTS = """
import holdfast, sys
class Switch(holdfast.Handler):
    def on_input(self, connection, data):
        if data == b"p":
            connection.server.put(b"payment", b"", 3)
        else:
            connection.server.take(b"payment")
        connection.send(data)
        return len(data)
    def on_due(self, server, row):
        print("due and", "stale" if row.stale else "current")
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1])
sys.exit(holdfast.serve(options, Switch()))
"""


@known_issue("K2", "a store whose disk is rolled back with the rest of its host passes for current")
def test_a_rollback_of_the_whole_hosts_disks_is_detected(rig):
    daemon = rig.start_daemon()
    switch = start_python(rig, PAYMENTS)
    wait_for_line(switch, "serving")
    peer = rig.connect()
    peer.sendall(b"p")
    receive(peer, 1)
    assert switch.terminate() == 0
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    switch = start_python(rig, PAYMENTS)
    peer.sendall(b"a")
    receive(peer, 1)
    assert switch.terminate() == 0
    daemon.kill()
    for file in [*rig.socket_path.parent.glob("*.records"), *rig.dir.glob("*/*.marks")]:
        file.unlink()
    # In place, so that each file is still the same file, as after a rollback of its blocks.
    shutil.copytree(rig.dir / "backup", rig.dir / "store", dirs_exist_ok=True)
    rig.start_daemon()
    switch = start_python(rig, PAYMENTS)
    wait_for_line(switch, "due and")
    assert "due and stale" in switch.output()


@known_issue("K17", "after a crash nothing is erased until the next start", timing=True)
def test_an_answered_request_is_erased_after_a_crash(rig):
    def on_disk():
        return any(path.is_file() and CARD in path.read_bytes()
                   for path in (rig.dir / "store").rglob("*"))

    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    peer = rig.connect()
    peer.sendall(struct.pack(">IIQ", 32, 0, 16) + CARD)
    receive(peer, 16)
    gateway.kill()
    wait_until(lambda: not on_disk(), "the request to be erased", 4)


@known_issue("P4", "a lease cannot be taken on a full disk that copies on write", timing=True)
def test_a_gateway_starts_on_a_full_btrfs_disk(rig):
    disk = Btrfs(rig)
    gateway = disk.start_gateway()
    wait_for_line(gateway, "serving with")
    served(rig, 1)
    gateway.kill()
    disk.fill_after_snapshot()
    gateway = disk.start_gateway()
    wait_until(lambda: "serving with" in gateway.output() or not gateway.running(), "news")
    assert gateway.running()


def is_serving(gateway):
    wait_until(lambda: "serving with" in gateway.output() or not gateway.running(), "news")
    return gateway.running()


@known_issue("V20", "a plain start in a container that shares no folder leaves no trace")
def test_a_plain_start_in_a_closed_container_outdates_earlier_backups(rig):
    contained = ('mount -t tmpfs none /dev/shm; export HOLDFAST_SOCKET=/dev/shm/none;'
                 ' exec "$0" "$@"')
    serve_plain_after_a_backup(rig, "unshare", "--mount", "sh", "-ec", contained)
    gateway = rig.start_gateway(store="backup", workers=1, wait=False)
    assert not is_serving(gateway)


@known_issue("CA3", "a plain trial of a backup by the same user outdates the real store")
def test_a_plain_trial_of_a_copy_leaves_the_real_store_current(rig):
    for trace in serve_plain_after_a_backup(rig, store="backup"):
        rig.cleanup.callback(trace.unlink, missing_ok=True)
    gateway = rig.start_gateway(workers=1, wait=False)
    assert is_serving(gateway)


@known_issue("X21", "a store that was moved across a reboot cannot be told from a backup")
def test_a_store_that_is_moved_just_before_a_reboot_serves(rig):
    require_birth_times(rig)
    daemon = rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    served(rig, 1)
    assert gateway.terminate() == 0 and daemon.terminate() == 0
    shutil.copytree(rig.dir / "store", rig.dir / "moved")
    shutil.rmtree(rig.dir / "store")
    (records,) = rig.socket_path.parent.glob("*.records")
    records.unlink()
    rig.start_daemon()
    gateway = rig.start_gateway(store="moved", workers=1, wait=False)
    assert is_serving(gateway)


@known_issue("MI11", "an inner mirror cannot stand in for a lease that stays unreadable")
def test_a_lease_that_stays_unreadable_stops_no_start_with_the_default_mirror(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    served(rig, 1)
    assert gateway.terminate() == 0
    bad = rig.cleanup.enter_context((rig.dir / "store/lease").open())
    assert is_serving(start_faulty_gateway(rig, unreadable=os.fstat(bad.fileno()).st_ino))

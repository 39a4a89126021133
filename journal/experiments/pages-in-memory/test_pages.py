"""What a lease gains and loses by keeping its busy parts in /dev/shm. See README.md."""
import pytest
from harness import HOST, wait_until
from harness.btrfs import Btrfs
from harness.network import endpoint
from harness.rig import program

OWN_MEMORY = ("unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /dev/shm; exec "$0" "$@"')


@pytest.mark.parametrize("restart", [False, True])
def test_a_full_disk(rig, restart):
    disk = Btrfs(rig)
    gateway = disk.start_gateway()
    gateway.wait_for("serving with")
    terminal = rig.terminal()
    terminal.exchange()
    gateway.kill() if restart else gateway.freeze()
    disk.fill_after_snapshot()
    if restart:
        gateway = disk.start_gateway()
    gateway.thaw()
    terminal.send()
    wait_until(lambda: "disk is full" in gateway.output() or not gateway.running(), "news")
    assert gateway.running(), gateway.output()


@pytest.mark.parametrize("standby", ["alike", "in another container", "0.5.0"])
def test_a_standby_replaces_a_frozen_gateway(rig, standby):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    folder = "../release-0.5.0/build/bin/" if standby == "0.5.0" else ""
    rig.spawn(*OWN_MEMORY * (standby == "in another container"),
              program(folder + "holdfast-gateway"), "--listen", endpoint(HOST), "--dir",
              rig.dir / "store", "--workers", "1", "--standby").wait_for("standing by")
    gateway.freeze()
    terminal.exchange()

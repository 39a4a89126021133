"""Documented procedures that lose sessions, or that report what is not so."""
import time

from harness import HOST
from harness.network import endpoint
from harness.rig import program
from known import exchange_all, served, wait_for_line


def test_sessions_outlast_a_change_to_more_workers(rig):
    def start(workers):
        """It alone sees a control group of 32 MiB."""
        gateway = rig.spawn(
            "unshare", "--mount", "sh", "-ec", "mount -t tmpfs none /sys/fs/cgroup;"
            f' echo {32 << 20} >/sys/fs/cgroup/memory.max; exec "$@"', "sh",
            program("holdfast-gateway"), "--listen", endpoint(HOST), "--dir", rig.dir / "store",
            "--state-bytes", "200000", "--workers", str(workers))
        wait_for_line(gateway, "serving with")
        return gateway

    rig.start_daemon()
    gateway = start(workers=1)
    terminals = served(rig, 20)
    gateway.terminate()
    start(workers=4)
    time.sleep(2)
    exchange_all(terminals)

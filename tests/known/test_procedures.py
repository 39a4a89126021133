"""Documented procedures that lose sessions, or that report what is not so."""
import contextlib
import os
import time
from pathlib import Path

import pytest

from harness import HOST
from harness.network import endpoint
from harness.rig import program
from known import exchange_all, known_issue, served, wait_for_line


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


@contextlib.contextmanager
def release_0_2_0():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR",
                     str(Path(os.environ["HOLDFAST_BUILD_DIR"], "release-0.2.0/build").resolve()))
        yield


@known_issue("K57", "going back to 0.2.0 resets every session")
def test_sessions_outlast_a_rollback_to_0_2_0(rig):
    daemon, gateway = rig.start_daemon(), rig.start_gateway()
    terminals = served(rig, 3)
    gateway.terminate()
    daemon.terminate()
    with release_0_2_0():
        rig.start_daemon()
        rig.start_gateway()
    exchange_all(terminals)


@known_issue("K57", "a table loss between the upgrade from 0.2.0 and the first resume resets all")
def test_sessions_of_0_2_0_outlast_a_table_loss_before_their_first_resume(rig):
    with release_0_2_0():
        daemon, gateway = rig.start_daemon(), rig.start_gateway()
    terminals = served(rig, 3)
    gateway.terminate()
    daemon.terminate()
    rig.start_daemon()
    rig.drop_state()
    rig.start_gateway()
    exchange_all(terminals)

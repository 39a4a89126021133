"""Release 0.4.0 has no health pages and no causes of resets. Either side may be the older."""
import os
from pathlib import Path

import pytest

from harness import wait_until

OLD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve() / "release-0.4.0/build"


def of_old_release(start):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(OLD))
        return start()


def test_a_running_gateway_shows_its_health_once_the_daemon_is_upgraded(rig):
    daemon = of_old_release(rig.start_daemon)
    rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    daemon.terminate()
    rig.start_daemon()
    wait_until(lambda: rig.status()["health"], "the gateway's health")
    terminal.exchange()
    assert rig.status()["totals"]["replies"] == 1


def test_an_old_gateway_is_judged_by_the_table_and_cannot_be_drained(rig):
    rig.start_daemon()
    of_old_release(lambda: rig.start_gateway(workers=1))
    rig.terminal().exchange()
    assert rig.status()["health"] is None
    assert "too little traffic" in rig.cli("verify", "--since", "1h").stdout
    assert "cannot be drained" in rig.cli("drain", "--rate", "1", check=False).stderr
    rig.terminal().exchange()

"""Idle sessions leave the logs for shelves, and are resumed from there."""
import pytest
from terminals import MANY_IDLE, connect_all, exchange_all, wait_shelved
from test_standby import start, start_standby


@pytest.mark.parametrize("has_standby", [False, True], ids=["restart", "standby_with_key"])
def test_they_survive_a_kill_whether_they_have_woken_or_not(rig, has_standby):
    (rig.dir / "key").write_bytes(bytes(range(32)))
    key = ("--store-key", rig.dir / "key") if has_standby else ()
    rig.start_daemon()
    gateway = start(rig, *key, line="serving", workers=1)
    terminals = connect_all(rig, MANY_IDLE)
    if has_standby:
        start_standby(rig, *key, workers=1)
    wait_shelved(rig, terminals[0])
    exchange_all(terminals[::3])
    gateway.kill()
    if not has_standby:
        start(rig, line="serving", workers=1)
    exchange_all(terminals)
    assert not any(rig.status()["resets"].values())

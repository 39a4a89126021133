"""A gateway that never reaches its sessions keeps them held only if its store is admitted."""
import select

from harness import expect_reset, wait_until
from terminals import connect_all, copy_store, exchange_all, start_faulty_gateway
from test_bad_disks import stall_behind_a_request

HOLD = 8  # Longer than any start of a gateway.


def test_a_start_may_be_stuck_in_its_first_sync_for_longer_than_the_hold_time(rig):
    rig.start_daemon(hold_seconds=HOLD)
    gateway = start_faulty_gateway(rig)
    gateway.wait_for("serving")
    terminals = connect_all(rig, 4)
    stall_behind_a_request(rig, terminals[0])  # The next start has to sync that batch first.
    gateway.kill()
    rig.wait_status(held=4)
    unstored = rig.connect()
    start_faulty_gateway(rig)
    expect_reset(unstored)  # Its hold began after theirs.
    rig.wait_status(live=0, held=4)
    (rig.dir / "stalled").unlink()
    exchange_all(terminals)


def test_an_old_copy_that_is_refused_again_and_again_extends_nothing(rig):
    rig.start_daemon(hold_seconds=HOLD)
    gateway = rig.start_gateway(workers=1)
    [terminal] = connect_all(rig, 1)
    copy_store(rig, gateway, "old")
    terminal.exchange()
    gateway.kill()

    def start_again():
        refused = rig.start_gateway(workers=1, store="old", wait=False)
        assert refused.wait() != 0 and "--accept-loss" in refused.output()
        return select.select([terminal.socket], [], [], 0)[0]

    wait_until(start_again, "the end of the hold")
    assert expect_reset(terminal.socket) == b""
    wait_until(lambda: rig.status()["resets"].get("hold_expired") == 1, "its reason")

"""After a restart, a stall or a change of the table, all that could be out of order is marked."""
import time

import pytest
from harness import wait_until
from harness.rig import Rig
from test_backlogs import resize
from test_connections import every_kind
from tills_and_book import Tills

# A worker sleeps for up to 0.25 s, and must then be late by as much.
STALL_SECONDS = 0.6


def forget_hold_ups(rig: Rig) -> None:
    """A busy machine may have stalled a worker before the test's own fault."""
    with open(rig.dir / "control.sock.gateway.records", "r+b") as records:
        records.seek(68)
        records.write(bytes(4))


@pytest.fixture(autouse=True)
def shows_marks(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "0"


@every_kind
@pytest.mark.parametrize("fault", ["kill", "freeze", "disk"])
def test_one_workers_hold_up_has_the_input_of_all_marked(rig: Rig, kind: str, fault: str) -> None:
    tills = Tills(rig, kind, doubt_seconds=3600)
    first, _ = tills.start(0), tills.start(1)
    payer, other = tills.call(0), tills.call(1)
    payer.ask("hello")
    other.ask("hello")
    forget_hold_ups(rig)
    if fault == "kill":
        first.kill()
        tills.start(0)
        wait_until(lambda: rig.status()["held"] == 0, "the resume")
    else:
        end = first.thaw if fault == "freeze" else tills.stall_disk().unlink
        if fault == "freeze":
            first.freeze()
        payer.say("heartbeat")
        time.sleep(STALL_SECONDS)
        end()
        payer.hear()
    assert other.ask("reversal")[0] == "reversal+ahead+late"
    assert payer.ask("payment")[0] == "payment+ahead+late"


@pytest.mark.parametrize("change", [resize, Rig.drop_state], ids=["resize", "loss"])
def test_so_has_a_change_of_the_table_until_the_time_is_over(rig: Rig, change) -> None:
    tills = Tills(rig, "handler", doubt_seconds=3600)
    _, issuer = tills.start_with_issuer()
    (caller := tills.call()).ask("hello")
    forget_hold_ups(rig)
    change(rig)
    assert issuer.ask("other")[0] == "other+late"
    assert caller.ask("row 10")[0] == "row+ahead+late"
    tills.wait_for("timed-out+ahead")
    rig.config_path.write_text(rig.config_path.read_text().replace("= 3600", "= 1"))
    rig.cli("reload")
    wait_until(lambda: caller.ask("later")[0] == "later", "the end of the marks", 60)


@every_kind
def test_unprotected_input_is_always_marked(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind, service="drain = true")
    tills.start()
    assert tills.call().ask("reversal")[0] == "reversal+ahead+late"

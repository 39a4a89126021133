"""An operator ends the crashes that a handler's row, record or message causes."""
import json

import pytest
from harness import wait_until
from harness.network import endpoint
from terminals import wait_acknowledged
from testbed import Bed


def ask(rig, *words):
    return json.loads(rig.cli(*words, "--json").stdout)


def kept(rig):
    rows = ask(rig, "store", "undelivered", rig.dir / "store", "--payload")
    return [bytes.fromhex(row["value_hex"]).decode() for row in rows]


@pytest.mark.parametrize("request_, kind, value", [("row 0 crash", "due", "crash"),
                                                   ("record poison", "record", "poison")])
def test_a_deadly_row_or_record_is_discarded_and_kept(rig, request_, kind, value):
    bed, store = Bed(rig), rig.dir / "store"
    bed.process.kill()
    bed.start(env={"FLAW": "crashes on records"})
    client = bed.client()
    client.say(request_)
    bed.process.wait_for("waits a minute")
    (event,) = ask(rig, "set-aside", "list", store)
    (shown,) = ask(rig, "set-aside", "show", store, event["id"])
    assert (shown["kind"], bytes.fromhex(shown["value_hex"]).decode()) == (kind, value)
    rig.cli("set-aside", "discard", store, event["id"])
    assert [row.split("\n")[-1] for row in wait_until(lambda: kept(rig))] == [value]
    assert bed.process.output().count("was killed by signal") == 2

    assert bed.process.terminate() == 0  # After this, anything that is set aside is tried at once.
    bed.start(env={"FLAW": "crashes on records"})
    assert client.ask("count") == "1"
    assert ask(rig, "store", "records", store) == ask(rig, "set-aside", "list", store) == []
    assert "was killed" not in bed.process.output()


def test_a_reset_of_the_culprit_keeps_its_input_and_ends_the_crashes(rig):
    bed = Bed(rig)
    guilty = bed.client()
    assert guilty.ask("count") == "1"
    guilty.say("crash")
    bed.process.wait_for("waits a minute")
    wait_acknowledged(guilty)
    rig.cli("reset", "--peer", endpoint(*guilty.socket.getsockname()))
    assert wait_until(lambda: kept(rig)) == ["crash\n"]
    wait_until(lambda: rig.status()["health"]["set_aside"] == 0, "the count")
    assert bed.process.output().count("was killed by signal") == 2

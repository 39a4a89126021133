"""The filter of 0.6.0 has no shortlist, and answers a survey one session at a time."""
import select
import sys
from pathlib import Path

import pytest
from harness.rig import Rig
from test_from_0_6_0 import BUILD, OLD

sys.path.append(str(Path(__file__).parent.parent / "order"))
from test_connections import send_reversal  # noqa: E402
from test_shortlist import struck_caller  # noqa: E402
from tills_and_book import QUIET_SECONDS, Tills  # noqa: E402


@pytest.mark.parametrize("daemons", [(OLD, BUILD), (BUILD, OLD)], ids=["up", "back"])
def test_a_payment_keeps_its_place_when_the_daemon_changes(
        rig: Rig, daemons: tuple[Path, Path], monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOLDFAST_BUILD_DIR", str(daemons[0]))
    tills = Tills(rig, "steps", doubt_seconds=None)
    monkeypatch.undo()
    tills.start(0)
    tills.start(1)
    late_payer, payer = struck_caller(tills), struck_caller(tills)
    holds = [rig.dir / "first", rig.dir / "second"]
    for each in holds:
        each.touch()
    payer.say(f"hold {holds[0]}")
    payer.wait_acknowledged()
    tills.daemon.terminate()
    monkeypatch.setenv("HOLDFAST_BUILD_DIR", str(daemons[1]))
    rig.start_daemon()
    reverser = send_reversal(tills)
    holds[0].unlink()
    reverser.hear()
    late_payer.say(f"hold {holds[1]}")
    late_payer.wait_acknowledged()
    last = tills.call(1)
    last.say("last")
    assert not select.select([last.socket], [], [], QUIET_SECONDS)[0]
    holds[1].unlink()
    last.hear()
    assert tills.verbs()[-4:] == ["hold", "reversal", "hold", "last"]

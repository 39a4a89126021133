"""Release 0.6.0 knows no early replies, and takes such a session over as a held one."""
import os
from pathlib import Path

import pytest
from early_bed import EarlyBed, counts

OLD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve() / "release-0.6.0/build"


@pytest.mark.races_a_clock
def test_the_daemon_goes_back_while_a_session_is_served_early(rig):
    daemon = rig.start_daemon()
    bed, capture = EarlyBed(rig), rig.capture()
    terminal = bed.meet_outage()
    bed.start()
    terminal.receive_all()
    assert counts(rig) == (1, 0)
    daemon.kill()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(OLD))
        rig.start_daemon()
    assert rig.status()["provisional"] == 0  # It would say so of a phase that it does not know.
    terminal.send()
    bed.finish(terminal)
    capture.trace(terminal.socket).assert_only_stalled()

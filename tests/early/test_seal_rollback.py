"""Release 0.6.0 knows no seal. It opens a sealed store, and leaves it unsealed."""
import os
from pathlib import Path

import pytest
from early_bed import CROWD
from sealed_bed import SealedBed

OLD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve() / "release-0.6.0/build"


@pytest.mark.races_a_clock
def test_a_store_that_it_has_served_is_judged_in_full(rig):
    rig.start_daemon()
    bed = SealedBed(rig)
    terminal = bed.meet_outage()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(OLD))
        bed.gateway = rig.start_gateway(workers=1)
    terminal.receive_all()
    rig.wait_status(held=0)
    bed.meet_outage(terminal)
    bed.answer(terminal)
    assert bed.verdicts() == CROWD + 1
    bed.finish(terminal)

"""Apart from test_lost_records.py, because a sanitizer takes SIGBUS for itself."""
import sys

import pytest
from harness import HOST
from harness.network import endpoint
from python_programs import HERE, PYTHON
from test_lineage import wait_listening
from test_lost_records import harm, survives
from testbed import Client


def test_a_running_gateway_survives_a_file_of_records_that_is_cut_short(rig):
    survives(rig, "emptied")


@pytest.mark.xfail(reason="K28: the library leaves a program's handler of SIGBUS in place",
                   strict=True)
def test_so_does_a_program_that_handles_bus_errors_itself(rig):
    daemon = rig.start_daemon()
    rig.spawn(sys.executable, "-X", "faulthandler", HERE / "ledger_steps.py", endpoint(HOST),
              rig.dir / "store", env=PYTHON)
    wait_listening(rig)
    client = Client(rig.connect(timeout=3))
    assert client.ask("hello")
    daemon.freeze()
    harm(rig, "emptied")
    assert client.ask("hello")

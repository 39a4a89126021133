"""Apart from test_lost_records.py, because a sanitizer takes SIGBUS for itself."""
import signal
import sys

import pytest
from harness import HOST
from harness.network import endpoint
from python_programs import HERE, PYTHON
from test_lineage import wait_listening
from test_lost_records import file_of, harm, survives
from testbed import Client


def test_a_running_gateway_survives_a_file_of_records_that_is_cut_short(rig):
    survives(rig, "emptied")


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


OWN_FAULT = """
import holdfast, mmap, tempfile
owners = [holdfast.Owner("gateway", store) for store in (1, 2)]
with tempfile.TemporaryFile() as file:
    file.truncate(4096)
    mapped = mmap.mmap(file.fileno(), 4096)
    file.truncate(0)
    print(mapped[0])
"""


def test_any_other_bus_error_goes_to_the_programs_handler(rig):
    rig.start_daemon()
    program = rig.spawn(sys.executable, "-X", "faulthandler", "-c", OWN_FAULT, env=PYTHON)
    assert program.wait(20) == -signal.SIGBUS
    assert program.output().count("Fatal Python error: Bus error") == 1


LATE_HANDLER = """
import faulthandler, holdfast, os, sys
owner = holdfast.Owner("gateway", 1)
faulthandler.enable()
os.truncate(sys.argv[1], 0)
owner.abandon(7)
"""


@pytest.mark.xfail(reason="K28: a handler of SIGBUS that is installed later comes first",
                   raises=AssertionError, strict=True)
def test_a_program_survives_if_it_installs_its_handler_after_its_owner(rig):
    rig.start_daemon()
    assert rig.spawn(sys.executable, "-c", LATE_HANDLER, file_of(rig), env=PYTHON).wait(20) == 0

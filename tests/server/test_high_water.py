"""A snapshot of all disks, which only the back end can tell from a power failure."""
import re
import shutil
import sys

import pytest
from harness import HOST
from harness.network import endpoint
from harness.process import Process
from harness.rig import Rig
from python_programs import PYTHON
from terminals import copy_store
from test_lineage import (leave_a_message, lose_records_file, served, start, start_accepted,
                          stranger)
from testbed import Client

HANDLER = """
import holdfast, sys
class Books(holdfast.Handler):
    def on_input(self, connection, data):
        connection.append_record(data)
        connection.server.put(b"row", b"", 0)
        return len(data)
    def on_records(self, records):
        print("kept %d %d" % records.high_water, flush=True)
        return len(records)
    def on_due(self, server, row):
        assert sys.argv[3] != "first", "the row is to stay"
        print(f"due {row.may_repeat}", flush=True)
    def on_close(self, connection, reason):
        print(f"closed {connection.may_repeat}", flush=True)
marks = [tuple(map(int, each.split())) for each in sys.argv[4:]]
options = holdfast.ServerOptions(listen=sys.argv[1], directory=sys.argv[2], high_water=marks)
sys.exit(holdfast.serve(options, Books()))
"""


@pytest.mark.parametrize("fault", ["crash", "reboot", "reboot with a mark"])
def test_steps_may_repeat_after_every_reboot_and_no_crash(rig: Rig, fault: str) -> None:
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = Client(rig.connect())
    client.ask("put row")
    marks = [client.ask("mark")] if "mark" in fault else []
    leave_a_message(rig, client)
    steps.kill()
    client.reset()
    if fault != "crash":
        lose_records_file(rig, daemon)
    steps = start(rig, "store", "stall", *marks)  # What it finds must outlast a crash.
    other = stranger(rig)
    assert other.ask("hello")
    steps.kill()
    steps = start(rig)
    steps.wait_for("CLOSED")
    steps.wait_for("DUE")
    assert other.ask("hello")
    marked = sorted(re.findall(r"may repeat: (\w+)", steps.output()))
    assert marked == (["closed", "due", "message"] if fault != "crash" else [])


def test_the_back_ends_mark_exposes_a_snapshot_of_all_disks(rig: Rig) -> None:
    daemon = rig.start_daemon()
    steps = start(rig, "store", "stall")
    client = Client(rig.connect())
    client.ask("put row")
    copy_store(rig, steps, "snapshot")
    mark = [client.ask("mark") for _ in range(3)][-1]  # Each is from before its own step.
    steps.kill()
    lose_records_file(rig, daemon)
    shutil.copytree(rig.dir / "snapshot", rig.dir / "store", dirs_exist_ok=True)
    steps = start_accepted(rig, "store", mark, cause="the back end has seen")
    steps.wait_for("DUE stale")
    served(rig)
    steps.kill()
    start(rig, "store", mark)


@pytest.mark.parametrize("given", [False, True])
def test_a_handler_gets_the_mark_with_its_records(rig: Rig, given: bool) -> None:
    def serve(*arguments: str) -> Process:
        return rig.spawn(sys.executable, "-c", HANDLER, endpoint(HOST), rig.dir / "store",
                         *arguments, env=PYTHON)

    daemon = rig.start_daemon()
    server = serve("first")
    server.wait_for("serving")
    rig.connect().sendall(b"payment")
    server.wait_for("kept ")
    marks = re.findall(r"kept (\d+ \d+)", server.output())
    server.kill()
    lose_records_file(rig, daemon)
    server = serve("second", *marks * given)
    server.wait_for("due True")
    server.wait_for("closed True")

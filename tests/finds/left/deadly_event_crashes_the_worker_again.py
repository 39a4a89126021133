"""F7, and V25 with WHAT=record. A due row, or a record, always crashes the worker and is set aside.

The worker must not die of it again. With CONTROL=1 a mended release takes over after the verdict,
or the row is harmless.
"""
import os

from case import CONTROL, comes_true, run
from harness import wait_until
from testbed import Bed


def case(rig):
    bed = Bed(rig)
    client = bed.client()
    assert client.ask("count") == "1"
    if os.environ.get("WHAT") == "record":
        bed.process.kill()
        bed.start(env={"FLAW": "crashes on records"})
        client.say("record poison")
        bed.process.wait_for("waits a minute")
        if CONTROL:
            bed.crash()
    elif CONTROL:
        client.say("row 0 harmless")
    else:
        client.say("row 0 crash")
        bed.process.wait_for("waits a minute")
    assert client.ask("count") == "2"
    workers = wait_until(bed.process.children, "a worker")
    died = comes_true(lambda: bed.process.children() != workers, 80)
    return not died, f"in the next 80 s the worker {'died again' if died else 'lived'}"


run(case)

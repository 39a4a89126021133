"""Release 0.4.0 declares no debts, so nothing may wait for it to withdraw one."""
import os
import sys
from pathlib import Path

from harness import HOST
from harness.network import endpoint

sys.path.append(str(Path(__file__).parent.parent / "order"))
from tills_and_book import Tills  # noqa: E402

OLD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve() / "release-0.4.0"
ECHO = """
import sys, time
from holdfast import Owner, Stream
owner, streams = Owner("gateway", int(sys.argv[2])), []
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
print("ready", file=sys.stderr, flush=True)
while not time.sleep(0.01):
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for stream in streams:
        stream.pump()
        stream.send(stream.input)
        stream.consume(len(stream.input))
        if stream.changed:
            stream.confirm(stream.snapshot().version)
"""


def start_old_owner(rig, store_id=1):
    paths = {"PYTHONPATH": str(OLD / "python"), "LD_LIBRARY_PATH": str(OLD / "build/lib")}
    owner = rig.spawn(sys.executable, "-c", ECHO, endpoint(HOST), str(store_id), env=paths)
    owner.wait_for("ready")


def test_its_idle_session_holds_nobody_back_after_a_table_loss(rig):
    tills = Tills(rig, "streams")
    start_old_owner(rig)
    tills.start(1)
    (idle := tills.call(0)).ask("hello")
    rig.drop_state()
    rig.wait_status(live=1)
    assert tills.call(1).ask("later")[0] == "later"
    idle.socket.close()


def test_a_rollback_leaves_no_debt_of_the_newer_release(rig):
    tills = Tills(rig, "steps", hold_seconds=600)
    first, _ = tills.start(0), tills.start(1)
    payer = tills.call(0)
    payer.say(f"hold {tills.make_hold()}")
    payer.wait_acknowledged()
    store = tills.store_of(first)
    first.kill()
    start_old_owner(rig, store_id=store)
    assert tills.call(1).ask("later")[0] == "later"

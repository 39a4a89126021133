"""An owner that wakes to a ruined file of version records must still find out that it is fenced."""
import signal
import sys
from pathlib import Path

import pytest
from harness import receive, wait_until
from python_programs import PYTHON
from test_lineage import wait_listening
from test_lost_records import harm

PAYS = """
import holdfast, os, signal, sys, time
owner = holdfast.Owner("gateway", 7, if_taken=holdfast.IfTaken.TAKE_OVER)
listener = owner.listen("198.18.1.2:7000")
print("owner")
if sys.argv[1] == "0":
    time.sleep(600)
owner.finish_recovery()
while not (new := owner.accept(listener)):
    time.sleep(0.01)
session = new[0]
session.record.promise_versions()
for count in (1, 2):
    while not session.read(1):
        time.sleep(0.01)
    position = holdfast.Position(input=count, output_end=count,
                                 version=session.record.next_version())
    if count == int(sys.argv[1]):
        os.kill(os.getpid(), signal.SIGSTOP)
    try:
        session.record.confirm(position)
    except OSError:
        sys.exit("refused")
    print("paid", count)
    session.commit(count)
    session.write(b"k")
time.sleep(600)
"""


@pytest.mark.parametrize("successor", [False, True], ids=["alone", "fenced"])
@pytest.mark.parametrize("hangs_at", [1, 2])
def test_only_the_owner_confirms_into_its_copy(rig, hangs_at, successor):
    def start(hangs_at):
        process = rig.spawn(sys.executable, "-uc", PAYS, str(hangs_at), env=PYTHON)
        wait_until(lambda: "owner" in process.output(), "the owner")
        return process

    daemon, first = rig.start_daemon(), start(hangs_at)
    wait_listening(rig)
    peer = rig.connect()
    peer.sendall(b"p" * hangs_at)
    receive(peer, hangs_at - 1)
    stat = Path(f"/proc/{first.popen.pid}/stat")
    wait_until(lambda: stat.read_text().rsplit(") ")[1].startswith("T"), "the hang")
    if successor:
        start(0)
    daemon.freeze()
    harm(rig, "zeros")
    first.popen.send_signal(signal.SIGCONT)
    wait_until(lambda: "refused" in first.output() or f"paid {hangs_at}" in first.output(),
               "the confirmation")
    assert ("refused" in first.output()) == successor

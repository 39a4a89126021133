"""Release 0.4.0 and this one hand a store to each other, unless its table is large."""
import os
import socket
from pathlib import Path

import pytest
from harness import HOST, Process
from harness.network import endpoint
from harness.rig import Rig

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()
OLD = BUILD / "release-0.4.0"


def start(rig: Rig, release: Path, how: str = "REFUSE") -> Process:
    build = BUILD if release == ROOT else OLD / "build"
    return rig.spawn("/usr/bin/python3", Path(__file__).with_name("overtaking.py"), endpoint(HOST),
                     rig.dir / "store", how,
                     env={"PYTHONPATH": str(release / "python"),
                          "LD_LIBRARY_PATH": str(build / "lib")})


def ask(peer: socket.socket, line: bytes) -> bytes:
    peer.sendall(line)
    return peer.makefile("rb", buffering=0).readline()


@pytest.mark.parametrize("first, second, how", [(OLD, ROOT, "STAND_BY"), (OLD, ROOT, "TAKE_OVER"),
                                                (ROOT, OLD, "TAKE_OVER")],
                         ids=["standby", "take_over", "back"])
def test_steps_go_on_where_the_other_release_stopped(rig: Rig, first: Path, second: Path,
                                                     how: str) -> None:
    rig.start_daemon()
    holder = start(rig, first)
    holder.wait_for("ready")
    # A connection's first input waits for all earlier input from its address.
    gone = rig.connect()
    assert ask(gone, b"quick\n") == b"1 quick\n"
    peer = rig.connect()
    assert ask(peer, b"slow one\nquick\nha") == b"2 quick\n"
    assert ask(gone, b"slow two\nquick\n") == b"3 quick\n"
    gone.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
    gone.close()

    successor = start(rig, second, how)
    if how == "STAND_BY":
        successor.wait_for("standing by")
        holder.kill()
    assert ask(peer, b"") == b"1 slow one\n"
    assert ask(peer, b"lf\n") == b"3 half\n"
    successor.wait_for("closed with [b'2 slow two\\n']")
    assert "handled quick" not in successor.output()


def test_going_back_with_a_large_table_is_refused_and_costs_nothing(rig: Rig) -> None:
    rig.start_daemon()
    holder = start(rig, ROOT)
    holder.wait_for("ready")
    peer = rig.connect()
    assert ask(peer, b"fill\n") == b"1 fill\n"
    for how in ("TAKE_OVER", "REFUSE"):
        refused = start(rig, OLD, how)
        assert refused.wait() == 1 and "the store has format version 3" in refused.output()
        if how == "TAKE_OVER":
            assert ask(peer, b"count\n") == b"2 5000\n"
            holder.kill()
    start(rig, ROOT)
    assert ask(peer, b"count\n") == b"3 5000\n"

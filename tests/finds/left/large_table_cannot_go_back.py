"""KB38. A store with 5,000 rows is given to release 0.4.0.

That release must serve its session. With CONTROL=1 the store has no rows.
"""
from case import CONTROL, ROOT, comes_true, run, start_python

APP = (ROOT / "tests/journal/overtaking.py").read_text()


def case(rig):
    rig.start_daemon()
    holder = start_python(rig, APP, "REFUSE")
    holder.wait_for("ready")
    peer = rig.connect()
    lines = peer.makefile("rb")
    peer.sendall(b"quick\n" if CONTROL else b"fill\n")
    assert lines.readline().startswith(b"1 ")
    holder.kill()
    old = start_python(rig, APP, "REFUSE", old="0.4.0")
    assert comes_true(lambda: "ready" in old.output() or "format version" in old.output(), 20)
    if "format version" in old.output():
        return False, f"release 0.4.0 says: {old.output().splitlines()[-1]}"
    peer.sendall(b"quick\n")
    return lines.readline() == b"2 quick\n", "release 0.4.0 took the store"


run(case)

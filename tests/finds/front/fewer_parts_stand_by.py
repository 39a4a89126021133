"""TA10. An operator changes `parts` from 2 to 1, and upgrades as the manual says: start a second
front, wait until it is ready, and stop the first.

The second must refuse before it says that it is ready, or else serve. With CONTROL=1 the file stays.
"""
from kit import CONTROL, LINES, TCP, comes_true, read_for, run, start_front, start_server

READY = "every part is ready"


def case(rig):
    start_server(rig, lambda link, _: link.sendall(b"ok\n"))
    bed = start_front(rig, TCP, top=f"{LINES}\nparts = 2")
    bed.front.wait_for(READY)
    terminal = rig.connect()
    if not CONTROL:
        bed.config.write_text(bed.config.read_text().replace("parts = 2", "parts = 1"))
    second = bed.spawn()
    if is_ready := comes_true(lambda: READY in second.output(), 5):
        bed.front.terminate()
    terminal.sendall(b"hello\n")
    got = read_for(terminal, 5)
    return got == b"ok\n", (f"the second front {'was' if is_ready else 'was not'} ready, the "
                            f"terminal got {got!r}, and its log ends: {second.output()[-90:]!r}")


run(case)

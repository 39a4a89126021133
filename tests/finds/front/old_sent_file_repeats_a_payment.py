"""TA9. The front is killed while a TCP server has a payment, and its file of sent requests is then
overwritten with an older copy.

The payment must not be sent again. With CONTROL=1 the file is deleted instead.
PAUSE gives the seconds between the kill and the copy.
"""
import os
import time

from kit import CONTROL, TCP, comes_true, kept, run, start_front, start_server


def case(rig):
    seen = start_server(rig, lambda link, message: message == b"hello\n" and link.sendall(b"ok\n"))
    bed, terminal = start_front(rig, TCP), rig.connect()
    terminal.sendall(b"hello\n")
    assert terminal.recv(3) == b"ok\n"
    [sent] = (rig.dir / "store").rglob("front-0-sent")
    copy = sent.read_bytes()
    terminal.sendall(b"pay\n")
    assert comes_true(lambda: b"pay\n" in seen, 20)
    bed.front.kill()
    time.sleep(float(os.environ.get("PAUSE", 0)))
    if CONTROL:
        sent.unlink()
    else:
        sent.write_bytes(copy)
    bed.start()
    assert comes_true(lambda: seen.count(b"pay\n") > 1 or kept(rig), 20)
    return seen.count(b"pay\n") == 1, f"the server got {seen}, and the rows are {kept(rig)}"


run(case)

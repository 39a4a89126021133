"""KB12. Half a request is in the store and its mirror when the gateway goes back to 0.4.0, which then
answers it.

Its bytes must be gone from both within 20 s. With CONTROL=1 this release answers it.
"""
from case import CONTROL, comes_true, release, run
from harness import wait_until


def case(rig):
    rig.start_daemon()
    mirror = "--mirror", str(rig.dir / "mirror")
    gateway, terminal = rig.start_gateway(*mirror, workers=1), rig.terminal()
    request = terminal.frame(200)

    def holders():
        return [name for name in ("store", "mirror")
                if any(each.is_file() and request[100:132] in contents(each)
                       for each in (rig.dir / name).rglob("*"))]

    terminal.socket.sendall(request[:-1])
    wait_until(lambda: len(holders()) == 2, "the half request to be stored")
    assert gateway.terminate() == 0
    with release(None if CONTROL else "0.4.0"):
        rig.start_gateway(*mirror * CONTROL, workers=1)
    terminal.socket.sendall(request[-1:])
    terminal.receive()
    return comes_true(lambda: not holders(), 20), f"the answered request is still in {holders()}"


def contents(path):
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


run(case)

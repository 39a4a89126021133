"""M4. Under `sack = true`, four upstreams answer our SYN with SACK and no timestamps. Each then sends
1 MB over a link with 3% loss.

All must be done in 25 s. With CONTROL=1 they agree no SACK either.
"""
import contextlib
import threading

from case import CONTROL, comes_true, run
from harness import TERMINAL, Stage, send_pattern

SIZE = 1_000_000


def upload(peer):
    with contextlib.suppress(OSError):
        send_pattern(peer, 0, SIZE)


def case(rig):
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", 0)
    rig.net.terminal.sysctl("ipv4.tcp_sack", int(not CONTROL))
    path = rig.detour()
    stage = Stage(rig, service=f'upstreams = ["{TERMINAL}:9000"]', ask_for_sack=True)
    listener = rig.net.terminal.open_socket()
    listener.bind((TERMINAL, 9000))
    listener.listen()
    stage.app.finish_recovery()
    links = [(stage.app.connect(f"{TERMINAL}:9000"), listener.accept()[0]) for _ in range(4)]
    path.loss, path.delay = 0.03, 0.002
    for session, peer in links:
        session.pump(read_to=SIZE)
        threading.Thread(target=upload, args=[peer], daemon=True).start()

    def read():
        return [session.progress()[0] for session, _ in links]

    return comes_true(lambda: min(read()) == SIZE, 25), f"the links have brought {read()} bytes"


run(case)

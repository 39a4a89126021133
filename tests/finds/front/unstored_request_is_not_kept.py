"""TA8. The front is killed in a stall of its disk, just after a terminal's payment has come, and
that terminal's session does not go on.

If the server has had the payment, a row must say so. By default the terminal gives up in the outage.
With HOW=tls the payment follows the Finished of TLS 1.3, so the crash itself resets the session.
BACKEND=http chooses the other back end. With CONTROL=1 the disk does not stall.
"""
import mmap
import os
import socket
import ssl
import struct
import subprocess
import time

from kit import (CONTROL, HTTP, LINES, TCP, comes_true, kept, lines_of, posts_of, run, start_front,
                 start_server)
from disk import SOURCE
from front_bed import TLS, make_keys

HAS_TLS, IS_HTTP = os.environ.get("HOW") == "tls", os.environ.get("BACKEND") == "http"


def slow_disk(rig):
    """The variables for the front, and a function that holds its syncs or lets them go."""
    library, state = rig.dir / "disk.so", rig.dir / "disk"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE, text=True,
                   check=True)
    state.write_bytes(struct.pack("4d32x", 0, 0, 0, rig.dir.stat().st_dev))
    with state.open("r+b") as file:
        shared = mmap.mmap(file.fileno(), 0)
    return ({"LD_PRELOAD": str(library), "DISK": str(state)},
            lambda holds: struct.pack_into("d", shared, 16, holds))


def payment_behind_finished(terminal, context):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing)
    while True:
        try:
            tls.do_handshake()
            tls.write(b"pay\n")
            return outgoing.read()
        except ssl.SSLWantReadError:
            terminal.sendall(outgoing.read())
            incoming.write(terminal.recv(1 << 16))


def case(rig):
    context, (variables, hold) = make_keys(rig), slow_disk(rig)
    context.check_hostname = False
    seen = start_server(rig, lambda *_: None, posts_of if IS_HTTP else lines_of)
    top = f'{LINES}\nstore.key = "key"\n' + (f"tls = {TLS}" if HAS_TLS else "")
    bed = start_front(rig, HTTP if IS_HTTP else TCP, top=top, env=variables)
    terminal = rig.connect()
    neighbour = context.wrap_socket(rig.connect()) if HAS_TLS else rig.connect()
    payment = payment_behind_finished(terminal, context) if HAS_TLS else b"pay\n"
    time.sleep(0.5)
    hold(not CONTROL)
    neighbour.sendall(b"other\n")  # Its sync stalls, so the next batch is not even written.
    time.sleep(0.3)
    terminal.sendall(payment)
    time.sleep(0.5)
    bed.front.kill()
    hold(False)

    def payments():
        return sum(each.startswith(b"pay") for each in seen)

    before = payments()
    if not HAS_TLS:
        terminal.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        terminal.close()
        time.sleep(0.3)
    bed.start()

    def is_known():
        """Over HTTP a repeat shows that the front knows the request."""
        listed = rig.cli("store", "undelivered", rig.dir / "store", "--payload", "--store-key",
                         rig.dir / "key").stdout
        return payments() > before if IS_HTTP else "pay" in listed

    holds = not before or comes_true(is_known, 5)
    rows = kept(rig, "--store-key", rig.dir / "key")
    return holds, f"the server has had {seen}, and the rows are {rows}"


run(case)

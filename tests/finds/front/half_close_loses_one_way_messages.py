"""TA4. A terminal sends 2,000 messages that have no reply, and then a FIN, and goes on reading.
The server is slower, and pushes a notice now and then.

Nothing fails, so the server must get them all. With CONTROL=1 it pushes nothing.
With HOW=upgrade the terminal sends no FIN, and the front is upgraded in order meanwhile (TA12).
"""
import contextlib
import os
import socket
import time

from kit import CONTROL, TCP, comes_true, kept, read_for, run, start_front, start_server

COUNT = 2000


def case(rig):
    def answer(link, _):
        time.sleep(0.002)
        if len(seen) % 100 == 0 and not CONTROL:
            with contextlib.suppress(OSError):  # It reads on.
                link.sendall(b"NOTICE\n")

    seen = start_server(rig, answer)
    bed = start_front(rig, TCP + 'no_reply = ["LOG *"]\npushes = ["NOTICE"]\n')
    terminal = rig.connect()
    terminal.sendall(b"".join(b"LOG %d %s\n" % (number, b"x" * 1000) for number in range(COUNT)))
    if os.environ.get("HOW") == "upgrade":
        time.sleep(1)
        bed.spawn().wait_for("every part is ready")
        bed.front.terminate()
    else:
        terminal.shutdown(socket.SHUT_WR)
    read_for(terminal, 10)
    whole = comes_true(lambda: len(seen) == COUNT, 15)
    return whole, f"the server got {len(seen)} of {COUNT} messages, and {len(kept(rig))} rows are kept"


run(case)

"""TA6. The server sends 400 MB of lines to a terminal that reads nothing for 10 s.

On plain TCP the server would wait, and the terminal would get them all. With CONTROL=1 the server
sends 4 MB.
"""
import time
from pathlib import Path

from kit import CONTROL, TCP, read_for, run, start_front, start_server

LINE, COUNT = b"x" * 999_999 + b"\n", 4 if CONTROL else 400


def case(rig):
    def answer(link, _):
        for _ in range(COUNT):
            link.sendall(LINE)

    start_server(rig, answer)
    bed, terminal = start_front(rig, TCP), rig.connect()
    terminal.sendall(b"list\n")
    time.sleep(10)
    peak = Path(f"/proc/{(bed.front.children() or [bed.front.pid])[0]}/status").read_text()
    peak_mib = int(peak.split("VmHWM:")[1].split()[0]) >> 10
    got = read_for(terminal, 10).count(b"\n")
    return got == COUNT, f"the terminal got {got} of {COUNT} lines, and the front took {peak_mib} MiB"


run(case)

"""What the cases on bare Sessions and small windows share, on top of lab.py."""
import os  # noqa: F401
import sys
import threading

sys.dont_write_bytecode = True
import socket
import struct
from lab import now, setting


def capture(device: str = "wire") -> None:
    """With TRACE=FILE, writes a line there for each IPv4 segment on the script's own link."""

    def write(tap, out, began=now(), first={}):
        while True:
            p = tap.recv(200)[14:]
            if p[0] == 0x45 and p[9] == 6:
                a, b, seq, ack, words, flags, window = struct.unpack_from(">HHIIBBH", p, 20)
                if flags & 2 or (a, b) not in first:
                    first[a, b] = seq
                stamps = (
                    struct.unpack_from(">II", p, 44)
                    if p[40:44] == b"\1\1\x08\n" and words >> 4 > 5
                    else ""
                )
                print(
                    f"{now() - began:7.3f} {a}>{b} {''.join(c for i, c in enumerate('FSRP.') if flags >> i & 1)} seq={(seq - first[a, b]) % 2**32} "
                    f"len={(p[2] << 8 | p[3]) - 20 - (words >> 4) * 4} ack={(ack - first.get((b, a), 0)) % 2**32} win={window} {stamps}",
                    file=out,
                    flush=True,
                )

    if path := setting("TRACE", ""):
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        tap.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
        tap.bind((device, 3))
        threading.Thread(target=write, args=(tap, open(path, "w")), daemon=True).start()

"""Writes the headers of every packet that enters the router, with the kernel's time, to a file."""
import signal
import socket
import struct
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from harness.detour import DEVICE
from harness.network import HOST, HOST6

FIN, SYN, RST, ACK, ECE = 1, 2, 4, 16, 64
_SOL_PACKET, _STATISTICS, _IGNORE_OUTGOING, _RCVBUFFORCE, _TIMESTAMPNS = 263, 6, 23, 33, 35
_KEPT = 112

Terminal = tuple[bytes, int, int]  # Its address in 16 bytes, its port, and the host's port.


class Segment(NamedTuple):
    time: float
    from_host: bool
    terminal: Terminal
    seq: int
    ack: int
    flags: int
    window: int
    size: int
    options: bytes
    head: bytes  # Up to 16 bytes of its data.

    def options_by_kind(self) -> dict[int, bytes]:
        found, rest = {}, self.options
        while rest and rest[0]:
            size = 1 if rest[0] == 1 else max(rest[1], 2)
            found[rest[0]], rest = rest[2:size], rest[size:]
        return found

    def sack_edges(self) -> list[int]:
        return [edge for edge, in struct.iter_unpack(">I", self.options_by_kind().get(5, b""))]


def packed(address: str) -> bytes:
    return socket.inet_pton(socket.AF_INET6, address if ":" in address else f"::ffff:{address}")


def segments(path: Path) -> Iterator[Segment]:
    mapped = packed("0.0.0.0")[:12]
    host_subnets = packed(HOST)[:15], packed(HOST6)[:15]
    for seconds, nanoseconds, size, ip in struct.iter_unpack(f"qqq{_KEPT}s", path.read_bytes()):
        if ip[0] == 0x45 and ip[9] == 6:
            at, source, destination = 20, mapped + ip[12:16], mapped + ip[16:20]
        elif ip[0] >> 4 == 6 and ip[6] == 6:
            at, source, destination = 40, ip[8:24], ip[24:40]
        else:
            continue
        sport, dport, seq, ack, words, flags, window = struct.unpack_from(">HHIIBBH", ip, at)
        end = at + (words >> 4) * 4
        from_host = source.startswith(host_subnets)
        yield Segment(seconds + nanoseconds / 1e9, from_host,
                      (destination, dport, sport) if from_host else (source, sport, dport),
                      seq, ack, flags, window, size - end, ip[at + 20:end],
                      ip[end:min(size, end + 16)])


def record(path: Path) -> int:
    """Runs until SIGTERM, and returns the number of packets that it missed."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.setsockopt(_SOL_PACKET, _IGNORE_OUTGOING, 1)
    tap.setsockopt(socket.SOL_SOCKET, _RCVBUFFORCE, 1 << 29)
    tap.setsockopt(socket.SOL_SOCKET, _TIMESTAMPNS, 1)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 0, 200_000))
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    print("recording", flush=True)
    head = bytearray(_KEPT)
    with path.open("wb") as output:
        while True:
            try:
                size, stamps, _, source = tap.recvmsg_into([head], 64, socket.MSG_TRUNC)
                if source[0] != DEVICE:  # What comes back from a detour has been seen.
                    output.write(stamps[0][2] + struct.pack("q", size) + head)
            except BlockingIOError:
                if signal.sigpending():
                    break
    return int(struct.unpack("II", tap.getsockopt(_SOL_PACKET, _STATISTICS, 8))[1])


if __name__ == "__main__":
    missed = record(Path(sys.argv[1]))
    sys.exit(f"missed {missed} packets" if missed else 0)

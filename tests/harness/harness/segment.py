"""TCP segments, read from IP packets."""
import socket
import struct
from dataclasses import dataclass

FLAG_LETTERS = "FSRP.UEW"  # As tcpdump prints them, lowest bit first.
END, NOP, MSS, SCALE, SACK_PERMITTED, SACK, TIMESTAMPS = 0, 1, 2, 3, 4, 5, 8


def distance(later: int, earlier: int) -> int:
    """The signed difference of two numbers on the 32-bit circle."""
    return (later - earlier + 2**31) % 2**32 - 2**31


@dataclass
class Segment:
    source: tuple[str, int]
    destination: tuple[str, int]
    flags: str
    seq: int
    ack: int
    window: int
    options: dict[int, bytes]
    data: bytes  # A capture keeps only the start of it.
    length: int
    time: float = 0.0

    @property
    def end(self) -> int:
        return self.seq + self.length + ("F" in self.flags)

    @property
    def timestamps(self) -> tuple[int, ...]:
        """(TSval, TSecr), or nothing."""
        return struct.unpack("!II", self.options[TIMESTAMPS]) if TIMESTAMPS in self.options else ()

    @property
    def sack(self) -> list[tuple[int, ...]]:
        return list(struct.iter_unpack("!II", self.options.get(SACK, b"")))

    def __str__(self) -> str:
        extras = "".join(f" {name} {value}" for name, value in
                         (("ts", self.timestamps), ("sack", self.sack)) if value)
        return (f"{self.time % 1000:8.3f} {self.source[1]:5} > {self.destination[1]:<5}"
                f" [{self.flags}] seq {self.seq} len {self.length} ack {self.ack}"
                f" win {self.window}{extras}")


def _parse_options(raw: bytes) -> dict[int, bytes]:
    options = {}
    while len(raw) >= 2 and raw[0] != END:
        size = 1 if raw[0] == NOP else max(raw[1], 2)
        if raw[0] != NOP:
            options[raw[0]] = raw[2:size]
        raw = raw[size:]
    return options


def parse(packet: bytes, time: float = 0.0, size: int = 0) -> Segment | None:
    """None unless the packet is IP with a TCP header next. One of over 64 KiB needs `size`."""
    if len(packet) < 40:
        return None
    version = packet[0] >> 4
    jumbo = size > 65_535 and packet[6] == socket.IPPROTO_HOPOPTS  # RFC 2675.
    if version == 4 and packet[9] == socket.IPPROTO_TCP and not packet[6] & 0x1f | packet[7]:
        start, end = (packet[0] & 15) * 4, int.from_bytes(packet[2:4], "big")
        ips = [socket.inet_ntop(socket.AF_INET, packet[at:at + 4]) for at in (12, 16)]
    elif version == 6 and packet[40 if jumbo else 6] == socket.IPPROTO_TCP:
        start, end = 48 if jumbo else 40, 40 + int.from_bytes(packet[4:6], "big")
        ips = [socket.inet_ntop(socket.AF_INET6, packet[at:at + 16]) for at in (8, 24)]
    else:
        return None
    end = size if size > 65_535 else end
    source, destination, seq, ack, words, bits, window = struct.unpack_from(
        "!HHIIBBH", packet, start)
    body = start + (words >> 4) * 4
    flags = "".join(letter for bit, letter in enumerate(FLAG_LETTERS) if bits >> bit & 1)
    return Segment((ips[0], source), (ips[1], destination), flags, seq, ack, window,
                   _parse_options(packet[start + 20:body]), packet[body:end], end - body, time)

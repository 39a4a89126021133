"""What passed on the wire, and the promises as they show there."""
import select
import socket
import struct
import threading
from collections.abc import Iterable
from dataclasses import replace
from itertools import dropwhile

from . import detour
from .host_clock import HostClock
from .network import PORT, Namespace
from .segment import Segment, distance, parse

_ETH_P_ALL, _SOL_PACKET, _PACKET_STATISTICS, _PACKET_IGNORE_OUTGOING = 3, 263, 6, 23
_SO_RCVBUFFORCE, _SO_TIMESTAMPNS = 33, 35


class _Unwrapper:
    """Turns one direction's sequence numbers into stream offsets. Its SYN is at -1."""

    def __init__(self, isn: int) -> None:
        self._base = isn + 1
        self._highest = 0

    def peek(self, number: int) -> int:
        return self._highest + distance(number, self._base + self._highest)

    def follow(self, number: int) -> int:
        offset = self.peek(number)
        self._highest = max(self._highest, offset)
        return offset


class Trace:
    """One connection, from its handshake on. `seq` and `ack` are 64-bit stream offsets."""

    def __init__(self, segments: Iterable[Segment], peer_port: int) -> None:
        self._peer_port = peer_port
        self.segments: list[Segment] = []
        streams: dict[int, _Unwrapper] = {}  # By port, since a NAT changes the address.
        for each in segments:
            own = streams.setdefault(each.source[1], _Unwrapper(each.seq))
            other = streams.get(each.destination[1])
            ack = other.peek(each.ack) if other and "." in each.flags else 0
            seq = own.follow(each.seq) if each.length else own.peek(each.seq)
            self.segments.append(replace(each, seq=seq, ack=ack))
        assert self.segments and "S" in self.segments[0].flags, "the capture missed the handshake"
        self._input = streams.get(peer_port)

    @property
    def from_peer(self) -> list[Segment]:
        return [each for each in self.segments if each.source[1] == self._peer_port]

    @property
    def to_peer(self) -> list[Segment]:
        return [each for each in self.segments if each.destination[1] == self._peer_port]

    def acknowledged(self) -> int:
        """The highest input offset that the peer was told of, by an ACK field or a SACK block."""
        assert self._input
        edges = [self._input.peek(right) for each in self.to_peer for _, right in each.sack]
        return max([0, *edges, *(each.ack for each in self.to_peer)])

    def assert_no_ack_past(self, offset: int) -> None:
        """A committed FIN counts as one more byte."""
        assert self.acknowledged() <= offset, f"acknowledged past {offset}:\n{self}"

    def assert_no_flags(self, flags: str) -> None:
        """The host sent none of these (of "RFS"), repeats of its first SYN-ACK apart."""
        for each in self.to_peer:
            first_handshake = "S" in each.flags and each.seq == -1
            assert first_handshake or not set(flags) & set(each.flags), f"sent {each}:\n{self}"

    def assert_timestamps_never_fall(self) -> None:
        """If they were agreed, every segment of the host's but a reset has one."""
        sent = [each for each in self.to_peer if "R" not in each.flags]
        if not (sent and sent[0].timestamps and self.from_peer[0].timestamps):
            return
        clock = HostClock(sent[0])
        for each in self.segments:
            if each.source[1] == self._peer_port:
                clock.hear_peer(each)
            elif "R" not in each.flags:
                clock.check(each)

    def assert_only_stalled(self) -> None:
        """No reset either way, no FIN or new handshake from the host, and sound timestamps."""
        self.assert_no_flags("RFS")
        assert not any("R" in each.flags for each in self.from_peer), f"the peer reset:\n{self}"
        self.assert_timestamps_never_fall()

    def __str__(self) -> str:
        return "\n".join(map(str, self.segments[-60:]))


class Capture:
    """Every TCP segment that enters a namespace, on any device, before its firewall."""

    def __init__(self, namespace: Namespace) -> None:
        self._socket = namespace.open_socket(socket.AF_PACKET, socket.SOCK_DGRAM,
                                             socket.htons(_ETH_P_ALL))
        self._socket.setsockopt(_SOL_PACKET, _PACKET_IGNORE_OUTGOING, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 2**30 - 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._socket.setblocking(False)
        self._packets: list[tuple[bytes, float, int]] = []
        self._segments: list[Segment] = []
        self._lock = threading.Lock()
        self._stopped = False
        self._thread = threading.Thread(target=self._keep_draining, daemon=True)
        self._thread.start()

    def _keep_draining(self) -> None:
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        while not self._stopped:
            poller.poll(50)
            self._drain()

    def _drain(self) -> None:
        start = bytearray(160)
        with self._lock:
            for _ in range(1_000_000):
                try:
                    size, control, _, (device, *_) = self._socket.recvmsg_into(
                        [start], 64, socket.MSG_TRUNC)
                except BlockingIOError:
                    return
                seconds, nanoseconds = struct.unpack("qq", control[0][2])
                if device != detour.DEVICE:  # Those have been seen once already.
                    self._packets.append((bytes(start[:size]), seconds + nanoseconds / 1e9, size))

    def segments(self) -> list[Segment]:
        """All so far, with the wire's own numbers. Their times are time.time()'s."""
        self._drain()
        with self._lock:
            packets, self._packets = self._packets, []
        self._segments += filter(None, (parse(*each) for each in packets))
        return self._segments

    def trace(self, peer: socket.socket | int, port: int = PORT, reused: bool = False) -> Trace:
        """The connection of a peer's socket, or of its port. If the ports are `reused`, what
        precedes the SYN belongs to the last connection on them, and is left out."""
        segments = self.segments()
        statistics = self._socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)
        assert struct.unpack("II", statistics)[1] == 0, "the capture lost packets"
        peer_port = peer if isinstance(peer, int) else peer.getsockname()[1]
        ports = {peer_port, port}
        own = (each for each in segments if {each.source[1], each.destination[1]} == ports)
        return Trace(dropwhile(lambda each: reused and "S" not in each.flags, own), peer_port)

    def stop(self) -> None:
        self._stopped = True
        self._thread.join()

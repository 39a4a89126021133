"""Replaces the rig's veth with a link that delays each frame."""
import collections
import fcntl
import os
import select
import struct
import threading
import time
from rig import ADDRESS, sh


def delay_link(one_way: float, watch=lambda inward, frame: frame) -> None:
    """`watch` sees each frame as it is sent, and returns what the link is to carry, if anything."""
    sh("ip link del wire")
    ends = []
    for name in (b"wire", b"far"):
        ends.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(ends[-1], 0x400454CA, struct.pack("16sH", name, 0x1002))
    sh(
        f"set -e; ip link set far netns gw name eth0; ip -n gw addr add {ADDRESS[0]}/24 dev eth0; ip -n gw link set eth0 txqueuelen 10000 up;"
        f"ip addr add 198.18.0.2/24 dev wire; ip link set wire txqueuelen 10000 up"
    )

    def carry():
        queue = collections.deque()
        while True:
            for fd in select.select(
                ends, [], [], max(queue[0][0] - time.monotonic(), 0) if queue else None
            )[0]:
                if frame := watch(fd == ends[0], os.read(fd, 70000)):
                    queue.append((time.monotonic() + one_way, ends[fd == ends[0]], frame))
            while queue and queue[0][0] <= time.monotonic():
                os.write(*queue.popleft()[1:])

    threading.Thread(target=carry, daemon=True).start()


class Trace:
    """A `watch` that keeps the first TCP flow, for printing."""

    def __init__(self) -> None:
        self.lines, self.port, self.isn, self.start = [], None, {}, time.monotonic()

    def __call__(self, inward: bool, frame: bytes) -> bytes:
        if frame[12:14] == b"\x08\x00" and frame[23] == 6:
            source, destination, seq, ack, words, flags, window = struct.unpack_from(
                ">HHIIBBH", frame, 34
            )
            self.port = self.port or source
            if self.port in (source, destination):
                self.isn.setdefault(inward, seq + 1)
                near = lambda x, side: (x - self.isn.get(side, 0) + 2**31) % 2**32 - 2**31  # noqa: E731
                self.note(
                    f"{'peer>' if inward else '      <host'} {''.join(c for i, c in enumerate('FSRP.') if flags >> i & 1)} seq={near(seq, inward)} "
                    f"len={len(frame) - 34 - (words >> 4) * 4} ack={near(ack, not inward) if flags & 16 else '-'} win={window}"
                )
        return frame

    def note(self, text: str) -> None:
        self.lines.append(f"{time.monotonic() - self.start:7.3f} {text}")

"""One terminal that a test drives step by step."""
import socket
import struct
import zlib

import pytest
from harness.network import HOST, PORT

from .world import World


class Peer:
    def __init__(self, world: World, port: int = 0, silent: bool = False) -> None:
        self.link = world.network.terminal.open_socket()
        self.link.settimeout(60)
        self.link.bind(("", port))
        self.link.connect((HOST, PORT))
        self.replies = self.link.makefile("rb")
        self.number = self.crc = 0
        if not silent:
            self.exchange()

    def ask(self, body: bytes = b"", reply: int = 16) -> None:
        frame = struct.pack(">IIQ", 16 + len(body), 0, reply) + body
        self.crc = zlib.crc32(frame, self.crc)
        self.link.sendall(frame)

    def answer(self) -> int:
        number, crc, nonce = struct.unpack(">IIQ", self.replies.read(16))
        assert (number, crc) == (self.number, self.crc)
        self.number += 1
        return int(nonce)

    def exchange(self, body: bytes = b"") -> None:
        self.ask(body)
        self.answer()

    def assert_reset(self) -> None:
        with pytest.raises(ConnectionResetError):
            self.replies.read(1)

    def window(self) -> int:
        """The host's, as this terminal believes it: tcpi_snd_wnd."""
        info = self.link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232)
        return int(struct.unpack_from("I", info, 228)[0])

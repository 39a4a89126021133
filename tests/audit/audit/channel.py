"""A peer's socket, in clear text or inside TLS, and the record that it leaves of its session."""
import asyncio
import contextlib
import errno
import socket
import ssl
from dataclasses import dataclass, field
from pathlib import Path

from harness.network import PORT

UNFINISHED = 2**62


@dataclass
class Record:
    """`sent`, `received` and the offsets count bytes of TCP, and so include TLS's own."""
    habit: str
    address: str
    port: int
    ending: str
    began: float  # Zero if the host dialled: only the wire knows when.
    host: str = ""
    host_port: int = PORT
    connected: float = 0.0
    ended: float = 0.0
    sent: int = 0
    asked: int = 0
    received: int = 0
    handshake: int = 0  # The offset at which its part of the TLS handshake ends.
    requests: int = 0
    unanswered_ends: list[int] = field(default_factory=list)  # Offsets, of its last requests.
    replies: int = 0
    pushes: int = 0
    longest_wait: float = 0.0
    waits: list[tuple[float, float]] = field(default_factory=list)  # Those of over a second.
    payments: list[list[int]] = field(default_factory=list, repr=False)  # Session and number.
    misbehaved: bool = False  # It has begun to send its malformed header.
    result: str = "hung"


class WrongAnswer(Exception):
    pass


def result_of(error: OSError) -> str:
    reset = error.errno in (errno.ECONNRESET, errno.EPIPE)
    return "reset" if reset else errno.errorcode[error.errno or 0]


def tls_contexts(folder: Path, server: bool) -> list[ssl.SSLContext]:
    """One for each version and cipher. Every party has the same self-signed certificate."""
    contexts = []
    for version, ciphers in ((ssl.TLSVersion.TLSv1_3, "DEFAULT"),
                             (ssl.TLSVersion.TLSv1_2, "ECDHE+AESGCM"),
                             (ssl.TLSVersion.TLSv1_2, "ECDHE+CHACHA20")):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.maximum_version = False, version
        context.set_ciphers(ciphers)
        context.load_cert_chain(folder / "tls.pem", folder / "tls.key")
        context.load_verify_locations(folder / "tls.pem")
        contexts.append(context)
    return contexts


class Channel:
    def __init__(self, link: socket.socket, record: Record) -> None:
        self.link, self.record, self.loop = link, record, asyncio.get_running_loop()

    async def open(self) -> None:
        pass

    def seal(self, data: bytes) -> bytes:
        """What must be transmitted to send `data`."""
        return data

    def farewell(self) -> bytes:
        return b""

    def check_end(self) -> None:
        pass

    async def transmit(self, sealed: bytes, flags: int = 0) -> None:
        self.record.sent += len(sealed)
        if flags:
            self.link.sendall(sealed, flags)
        else:
            await self.loop.sock_sendall(self.link, sealed)

    async def receive(self, most: int) -> bytes:
        try:
            data = await self.loop.sock_recv(self.link, most)
        except OSError as error:
            # A Multipath socket can report an orderly close in this way.
            if error.errno == errno.ENOTCONN and self.record.habit == "modern":
                return b""
            raise
        self.record.received += len(data)
        return data


class TlsChannel(Channel):
    def __init__(self, link: socket.socket, record: Record, context: ssl.SSLContext) -> None:
        super().__init__(link, record)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing,
                                    server_side=context.protocol == ssl.PROTOCOL_TLS_SERVER)
        self.clear, self.notified = bytearray(), False
        record.handshake = UNFINISHED

    async def open(self) -> None:
        flights, done = 0, False
        while not done:
            try:
                self.tls.do_handshake()
                done = True
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError as error:
                raise WrongAnswer(f"handshake: {error}") from None
            if flight := self.outgoing.read():
                flights += 1
                if flights == 2:
                    self.record.handshake = self.record.sent + len(flight)
                await self.transmit(flight)
            if not done and not await self.fill():
                raise EOFError
        self.decrypt()

    async def fill(self) -> bool:
        return self.incoming.write(await super().receive(1 << 16)) > 0

    def decrypt(self) -> None:
        try:
            while data := self.tls.read(1 << 16):
                self.clear += data
            self.notified = True
        except ssl.SSLZeroReturnError:
            self.notified = True
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise WrongAnswer(f"record: {error}") from None

    def seal(self, data: bytes) -> bytes:
        self.tls.write(data)
        return self.outgoing.read()

    def farewell(self) -> bytes:
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.unwrap()
        return self.outgoing.read()

    def check_end(self) -> None:
        if not self.notified:
            raise WrongAnswer("a FIN without close_notify")

    async def receive(self, most: int) -> bytes:
        while not self.clear and await self.fill():
            self.decrypt()
        data = bytes(self.clear[:most])
        del self.clear[:most]
        return data


def channel_on(link: socket.socket, record: Record, context: ssl.SSLContext | None) -> Channel:
    return TlsChannel(link, record, context) if context else Channel(link, record)

"""Checks, from the packets alone, that the host never used a nonce twice, and makes records."""
import contextlib
import socket

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from harness import HOST
from harness.segment import distance, parse

_ETH_P_ALL, _SOL_PACKET, _PACKET_STATISTICS, _PACKET_IGNORE_OUTGOING = 3, 263, 6, 23
_SO_RCVBUFFORCE = 33
CHANGE_CIPHER_SPEC, ALERT, HANDSHAKE, DATA = 20, 21, 22, 23
FINISHED, KEY_UPDATE = 20, 24


class Tap:
    """The whole of every packet that reaches the router, even one that it then drops."""

    def __init__(self, rig):
        self._socket = rig.net.router.open_socket(socket.AF_PACKET, socket.SOCK_DGRAM,
                                                  socket.htons(_ETH_P_ALL))
        self._socket.setsockopt(_SOL_PACKET, _PACKET_IGNORE_OUTGOING, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 2**30 - 1)
        self._socket.setblocking(False)
        self._segments = []

    def sent_to(self, port):
        with contextlib.suppress(BlockingIOError):
            while True:
                self._segments += filter(None, [parse(self._socket.recv(1 << 17))])
        assert self._socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)[4:] == bytes(4)
        return [each for each in self._segments
                if each.source[0] == HOST and each.destination[1] == port]

    def stream_to(self, port):
        """The host's bytes, and how many were sent again. No offset ever had two values."""
        first, *segments = self.sent_to(port)
        assert "S" in first.flags
        stream, repeated = bytearray(), 0
        placed = [(distance(each.seq, first.seq + 1), each.data) for each in segments]
        for at, payload in sorted(each for each in placed if each[1]):
            assert 0 <= at <= len(stream), "the capture has a gap"
            known = stream[at:at + len(payload)]
            assert payload.startswith(known), f"other bytes were sent at offset {at}"
            repeated += len(known)
            stream += payload[len(known):]
        return bytes(stream), repeated

    def ports(self):
        self.sent_to(0)
        return {each.destination[1] for each in self._segments
                if each.source[0] == HOST and "S" in each.flags}


def _records(stream):
    while stream:
        size = 5 + int.from_bytes(stream[3:5], "big")
        assert size <= len(stream), "the last record is cut short"
        yield stream[:5], stream[5:size]
        stream = stream[size:]


def _expand(secret, label, size):
    label = b"tls13 " + label
    info = size.to_bytes(2, "big") + bytes([len(label)]) + label + b"\0"
    digest = hashes.SHA256() if len(secret) == 32 else hashes.SHA384()
    return HKDFExpand(digest, size, info).derive(secret)


def seal(secret: bytes, number: int, kind: int, data: bytes, padding: int = 0) -> bytes:
    """A record of TLS 1.3 with AES-GCM, for what OpenSSL cannot be made to send."""
    clear = data + bytes([kind]) + bytes(padding)
    header = b"\x17\3\3" + (len(clear) + 16).to_bytes(2, "big")
    nonce = int.from_bytes(_expand(secret, b"iv", 12), "big") ^ number
    key = _expand(secret, b"key", 16 if len(secret) == 32 else 32)
    return header + AESGCM(key).encrypt(nonce.to_bytes(12, "big"), clear, header)


def secret_in(key_log, label: str) -> bytes:
    """The latest of that kind."""
    lines = [line for line in key_log.read_text().splitlines() if line.startswith(label)]
    return bytes.fromhex(lines[-1].split()[2])


def _check_tls_1_2(records):
    """With AES-GCM, each record begins with the part of its nonce that changes."""
    start = [header[0] for header, _ in records].index(CHANGE_CIPHER_SPEC) + 1
    numbers = [int.from_bytes(body[:8], "big") for _, body in records[start:]]
    assert numbers == list(range(len(numbers)))
    return [header[0] for header, _ in records[start + 1:]]


def _check_tls_1_3(records, secrets):
    """Each record must be authentic under the next nonce of its key: RFC 8446, section 5.3."""
    secret, number, kinds = secrets["SERVER_HANDSHAKE_TRAFFIC_SECRET"], 0, []
    for header, body in records:
        if header[0] != DATA:
            assert not kinds and header[0] in (HANDSHAKE, CHANGE_CIPHER_SPEC)
            continue
        nonce = int.from_bytes(_expand(secret, b"iv", 12), "big") ^ number
        clear = AESGCM(_expand(secret, b"key", 16)).decrypt(nonce.to_bytes(12, "big"), body, header)
        number += 1
        kinds.append(clear[-1])
        if clear[-1] == HANDSHAKE and clear[0] == FINISHED:
            secret, number, kinds = secrets["SERVER_TRAFFIC_SECRET_0"], 0, []
        elif clear[-1] == HANDSHAKE and clear[0] == KEY_UPDATE:
            secret, number = _expand(secret, b"traffic upd", 32), 0
    return kinds


def check_nonces(stream, key_log):
    """For the only session in the key log. Returns the types of the records after its handshake."""
    lines = [line.split() for line in key_log.read_text().splitlines() if line[0] != "#"]
    secrets = {label: bytes.fromhex(secret) for label, _, secret in lines}
    records = list(_records(stream))
    if "CLIENT_RANDOM" in secrets:
        return _check_tls_1_2(records)
    return _check_tls_1_3(records, secrets)

"""Peers on OpenSSL whose records a test can split, hold back or spoil."""
import contextlib
import fcntl
import ssl
import termios

from harness import HOST, wait_until

VERSIONS = {"1.2": ssl.TLSVersion.TLSv1_2, "1.3": ssl.TLSVersion.TLSv1_3}


def context_for(side, version):
    context = ssl.SSLContext(side)
    context.minimum_version = context.maximum_version = VERSIONS[version]
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    return context


class Peer:
    """Like a socket. A FIN without close_notify raises an error."""

    def __init__(self, tcp, context):
        self.tcp = tcp
        self._in, self._out = ssl.MemoryBIO(), ssl.MemoryBIO()
        serves = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self.tls = context.wrap_bio(self._in, self._out, serves, None if serves else HOST)

    def _until_done(self, call):
        while True:
            try:
                return call()
            except ssl.SSLWantReadError:
                self.flush()
                data = self.tcp.recv(1 << 16)
                self._in.write(data) if data else self._in.write_eof()

    def flush(self):
        if self._out.pending:
            self.tcp.sendall(self._out.read())

    def skip_to_record(self, length):
        """Waits for a record with so many bytes of plaintext, without decrypting anything."""
        header = b"\x17\x03\x03" + (length + 17).to_bytes(2, "big")  # The type and the tag.
        seen = self._in.read()
        while header not in seen:
            data = self.tcp.recv(1 << 16)
            assert data
            seen += data

    def hello(self):
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
        self.flush()

    def shake_hands(self):
        self._until_done(self.tls.do_handshake)
        self.flush()
        return self

    def records(self, data):
        """For the caller to send."""
        self.tls.write(data)
        return self._out.read()

    def sendall(self, data):
        self.tcp.sendall(self.records(data))

    def recv(self, size):
        try:
            return self._until_done(lambda: self.tls.read(size))
        except ssl.SSLZeroReturnError:
            return b""

    def close_notify(self):
        waiting = self._in.read()  # OpenSSL must not meet data while it shuts down.
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.unwrap()
        self._in.write(waiting)
        self.flush()

    def shutdown(self, how):
        self.close_notify()
        self.tcp.shutdown(how)

    def unacknowledged(self):
        return fcntl.ioctl(self.tcp, termios.TIOCOUTQ, bytes(4)) != bytes(4)

    def wait_acknowledged(self):
        wait_until(lambda: not self.unacknowledged(), "the acknowledgment")

    def say(self, line):
        self.sendall(line.encode() + b"\n")

    def hear(self):
        line = b""
        while not line.endswith(b"\n"):
            line += (more := self.recv(1))
            assert more, f"the stream ended after {line}"
        return line[:-1].decode()

    def ask(self, line):
        self.say(line)
        return self.hear()

"""Runs mirror.cpp, and plays a balancer."""
import fcntl
import ipaddress
import json
import os
import socket
import ssl
import struct
import subprocess
import termios

from harness import HOST, PORT, TERMINAL, wait_until
from harness.rig import program

INTERFACES = ["steps", "callbacks", "streams"]
SIGNATURE = b"\r\n\r\n\0\r\nQUIT\n"
LOCAL = SIGNATURE + b"\x20\0\0\0"


def text_header(ip, port=40001):
    family, own = ("TCP6", "fd42:1::2") if ":" in ip else ("TCP4", HOST)
    return f"PROXY {family} {ip} {own} {port} {PORT}\r\n".encode()


def binary_header(ip, port=40001, tlvs=b""):
    source = ipaddress.ip_address(ip).packed
    body = source + bytes(len(source)) + struct.pack(">HH", port, PORT) + tlvs
    return SIGNATURE + struct.pack(">BBH", 0x21, 0x21 if ":" in ip else 0x11, len(body)) + body


def make_keys(rig):
    """Writes the server's files, and returns a terminal's context."""
    pem = rig.dir / "both.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=host",
                    "-keyout", pem, "-out", pem], check=True, capture_output=True)
    (rig.dir / "key").touch(0o600)
    (rig.dir / "key").write_bytes(os.urandom(32))
    context = ssl.create_default_context(cafile=pem)
    context.check_hostname = False
    return context


def hear(peer):
    line = b""
    while not line.endswith(b"\n") and (more := peer.recv(1)):
        line += more
    return line.decode().rstrip("\n")


def ask(peer, line):
    peer.sendall(line.encode() + b"\n")
    return hear(peer)


def sessions(rig, *selection):
    return json.loads(rig.cli("sessions", "--json", *selection).stdout)


class Mirror:
    def __init__(self, rig, interface, *words, balancers=(TERMINAL,), store="store"):
        self.rig = rig
        self.command = [program("proxy-mirror"), interface, rig.dir / store, *words, *balancers]
        if "plain" not in words and not rig.socket_path.exists():
            rig.start_daemon()
        self.start()

    def start(self):
        self.process = self.rig.spawn(*self.command)

        def listens():
            assert self.process.running(), self.process.output()
            return f"pid={self.process.pid}," in self.rig.net.host.run("ss", "-Hltnp")

        wait_until(listens, "the listener")

    def crash(self):
        self.process.kill()
        self.start()

    def connect(self, first_bytes=b"", source=None):
        peer = self.rig.net.terminal.open_socket()
        peer.settimeout(20)
        peer.bind((source or TERMINAL, 0))
        peer.connect((HOST, PORT))
        peer.sendall(first_bytes)
        return peer


def wait_for_ack(peer):
    """Until all that it has sent is acknowledged, and so is stored."""
    wait_until(lambda: fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) == bytes(4), "the ACK")


def own_address(peer: socket.socket) -> str:
    return "{}:{}".format(*peer.getsockname())

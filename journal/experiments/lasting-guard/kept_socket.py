"""Can a gateway keep the daemon's owned nftables table alive, as a guard against early ACKs?

Run it as root, with `unshare --net python3 kept_socket.py`. The table stands for the output guard,
and drops whatever the gateway's port sends. On Linux 7.3 the first line said 0, and the second 100.
"""
import ctypes
import fcntl
import os
import signal
import socket
import struct
import subprocess
import termios
import time

GUARD = b"""table inet guard { flags owner; chain out {
type filter hook output priority 0; tcp sport 7000 drop; }; }"""


def acknowledged(peer: socket.socket) -> int:
    return 100 - int(struct.unpack("i", fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)))[0])


def daemon(channel: socket.socket) -> None:
    """Makes the table, hands its netlink socket over, and ends."""
    nft = ctypes.CDLL("libnftables.so.1")
    nft.nft_ctx_new.restype = ctypes.c_void_p
    netlink = os.dup(0)
    os.close(netlink)  # The library's socket gets that number.
    assert nft.nft_run_cmd_from_buffer(ctypes.c_void_p(nft.nft_ctx_new(0)), GUARD) == 0
    socket.send_fds(channel, [b"."], [netlink])
    os._exit(0)


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    listener = socket.create_server(("127.0.0.1", 7000))
    peer = socket.create_connection(("127.0.0.1", 7000))
    ours, theirs = socket.socketpair()
    if (gateway := os.fork()) == 0:
        connection = listener.accept()[0]
        socket.recv_fds(theirs, 1, 1)
        while connection.recv(100):
            pass
    if (child := os.fork()) == 0:
        daemon(ours)
    os.waitpid(child, 0)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    peer.sendall(bytes(100))
    time.sleep(1)
    print("acknowledged after the daemon's end and a flush:", acknowledged(peer))
    os.kill(gateway, signal.SIGKILL)
    time.sleep(3)
    print("acknowledged after the gateway's death too:", acknowledged(peer))


main()

"""Gives this namespace's route to 198.18.0.0/24 the feature tcp_usec_ts, which old `ip`s lack."""
import socket
import struct


def attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value


index = next(index for index, name in socket.if_nameindex() if name in ("wire", "eth0"))
route = (struct.pack("8BI", socket.AF_INET, 24, 0, 0, 254, 3, 253, 1, 0)
         + attribute(1, socket.inet_aton("198.18.0.0")) + attribute(4, struct.pack("I", index))
         + attribute(8, attribute(12, struct.pack("I", 16))))
with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as kernel:
    kernel.send(struct.pack("IHHII", 16 + len(route), 24, 0x505, 1, 0) + route)
    assert struct.unpack_from("i", kernel.recv(4096), 16) == (0,)

"""What the scripts of this folder share, on top of ../promises/rig.py."""
import mmap
import os
import sys
import traceback

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "../promises"))
import rig
import fcntl
import socket
import struct
import subprocess
import time
from rig import ADDRESS, Host, Unstaged, libc, sh, until

CONTROL = bool(os.environ.get("CONTROL"))
now = time.monotonic


def setting(name: str, default):
    return type(default)(os.environ.get(name, default))


class Link:
    """Replaces the rig's veth with link.cpp. `delay` is one way and `queue` the longest wait, both in seconds; `rate` is in bit/s."""

    FIELDS = "delay rate queue loss duplicate reorder carried dropped".split()

    def __init__(self, host: Host, **settings: float) -> None:
        sh(f"g++ -std=c++17 -O1 -o {host.tmp}/link {HERE}/link.cpp && ip link del wire")
        ends = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
        for fd, name in zip(ends, (b"wire", b"far")):
            fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name, 0x1002))
        sh(
            f"set -e; ip link set far netns gw name eth0; ip -n gw addr add {ADDRESS[0]}/24 dev eth0;"
            "ip -n gw link set eth0 address 02:00:00:00:00:01 txqueuelen 20000 up; ip addr add 198.18.0.2/24 dev wire;"
            "ip link set wire address 02:00:00:00:00:02 txqueuelen 20000 up;"
            f"ip neigh add {ADDRESS[0]} lladdr 02:00:00:00:00:01 dev wire; ip -n gw neigh add 198.18.0.2 lladdr 02:00:00:00:00:02 dev eth0"
        )
        with open("/dev/shm/link", "w+b") as f:
            f.truncate(128)
            self.memory = mmap.mmap(f.fileno(), 128)
        self.set(**settings)
        subprocess.Popen([f"{host.tmp}/link", *map(str, ends), "/dev/shm/link"], pass_fds=ends)

    def set(self, ways: tuple[int, ...] = (0, 1), **settings: float) -> None:
        """Way 0 leads to the gateway."""
        for name, value in settings.items():
            for way in ways:
                struct.pack_into("d", self.memory, 64 * way + 8 * self.FIELDS.index(name), value)

    def count(self, name: str) -> list[int]:
        return [
            int(struct.unpack_from("d", self.memory, 64 * way + 8 * self.FIELDS.index(name))[0])
            for way in (0, 1)
        ]


def dial(congestion: bytes = b"cubic", address=ADDRESS) -> socket.socket:
    sock = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setblocking(False)
    sock.connect_ex(address)
    return sock


def dial_all(count: int, **how) -> list[socket.socket]:
    socks = [dial(**how) for _ in range(count)]
    until(
        lambda: all(
            each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == 1 for each in socks
        ),
        "the handshakes",
    )
    return socks


def run(case) -> None:
    def guarded(host):
        try:
            return case(host)
        except Unstaged:
            raise
        except Exception as error:
            traceback.print_exc()
            raise Unstaged(repr(error))

    if not os.path.exists(
        (sys.argv[1] if len(sys.argv) > 1 else "build/bin") + "/holdfast-gateway"
    ):
        print("not staged: not built")
        sys.exit(2)
    try:
        rig.run(guarded)
    except Exception as error:
        print(f"not staged: {error!r}")
        sys.exit(2)


def move_behind_nat(rules: str = "", how: str = "masquerade") -> None:
    """The script's namespace becomes `router`, a stock Linux NAT, and the script moves to a new one behind it."""
    sh("touch /run/netns/router; mount --bind /proc/self/ns/net /run/netns/router")
    if libc.unshare(0x40000000):
        raise Unstaged("no namespace for the terminals")
    sh(
        "set -e; ip link set lo up; ip link add lan type veth peer name lan netns router; ip addr add 198.19.0.2/24 dev lan; ip addr add fd42:1::2/64 dev lan nodad;"
        "ip link set lan gso_max_segs 1 up; ip -n router addr add 198.19.0.1/24 dev lan; ip -n router addr add fd42:1::1/64 dev lan nodad; ip -n router link set lan up;"
        "ip route add default via 198.19.0.1; ip route add default via fd42:1::1; ip netns exec router sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1"
    )
    subprocess.run(
        "ip netns exec router nft -f -",
        shell=True,
        check=True,
        text=True,
        input=f"table inet nat {{ chain out {{ type nat hook postrouting priority srcnat; oifname wire {how}; }}; {rules} }}\n",
    )


def start_other_download(host: Host, congestion: str) -> None:
    """An endless plain TCP download from another port of the gateway's host."""
    host.start(
        "other",
        sys.executable,
        "-c",
        "import socket\nsock = socket.create_server(('198.18.0.1', 7100)).accept()[0]\n"
        f"sock.setsockopt(6, socket.TCP_CONGESTION, b'{congestion}')\nfor _ in range(100000): sock.sendall(bytes(65536))",
    )
    until(lambda: sh("ip netns exec gw ss -Hltn sport = 7100"), "the other server")
    subprocess.Popen(
        [
            sys.executable,
            "-c",
            "import socket\ns = socket.create_connection(('198.18.0.1', 7100))\nwhile s.recv(1 << 20): pass",
        ]
    )

"""Can IPsec policies keep a marked socket's segments to the covered interfaces?

They outlast both the daemon and `nft flush ruleset`, and belong to the network namespace. One
policy allows the mark on each covered interface, and the last of all blocks it everywhere else.
Run it as root, with `unshare --net python3 ipsec_policy.py`. On Linux 7.3 it worked for IPv4,
but blocked IPv6 on both interfaces, blocked the segment that a rule moves, and sent the clear text.
"""
import socket
import subprocess

MARK = 0x1000
LAST = 2**32 - 1
PEERS = {socket.AF_INET: "198.18.9.9", socket.AF_INET6: "fd42:9::9"}


def ip(*commands: str) -> None:
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def sent_by(device: str) -> int:
    listing = subprocess.check_output(["nft", "list", "counter", "inet", "seen", device], text=True)
    return int(listing.split("packets ")[1].split()[0])


def report(case: str, device: str, family: socket.AddressFamily = socket.AF_INET) -> None:
    before = sent_by(device)
    with socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, MARK)
        sender.connect_ex((PEERS[family], 7000))
    print(f"{case}: {'sent' if sent_by(device) > before else 'blocked'}")


def route_by(device: str) -> None:
    ip(*(f"route replace {peer} dev {device}" for peer in PEERS.values()))


def main() -> None:
    for number, device in enumerate(("covered", "other")):
        ip(f"link add {device} up type veth peer end{number}", f"link set end{number} up",
           f"addr add 198.18.{number}.2/24 dev {device}",
           f"addr add fd42:{number}::2/64 dev {device} nodad")
    subprocess.run(["nft", """table inet seen { counter covered {}; counter other {}; chain out {
        type filter hook postrouting priority 0
        tcp dport 7000 oifname covered counter name covered
        tcp dport 7000 oifname other counter name other; }; }"""], check=True)
    for everywhere in "0.0.0.0/0", "::/0":
        policy = f"xfrm policy add src {everywhere} dst {everywhere} proto tcp"
        ip(f"{policy} dev covered dir out mark {MARK} mask {MARK} priority {LAST - 1}",
           f"{policy} dir out mark {MARK} mask {MARK} priority {LAST} action block")
    for device in "covered", "other":
        route_by(device)
        for family in PEERS:
            report(f"{family.name} by the {device} interface", device, family)

    ip(f"route add {PEERS[socket.AF_INET]} dev covered table 9", "rule add fwmark 1/1 table 9")
    subprocess.run(["nft", """table inet site { chain out {
        type route hook output priority mangle; tcp dport 7000 meta mark set mark | 1; }; }"""],
                   check=True)
    report("AF_INET that a rule of the host's moves to the covered interface", "covered")

    route_by("covered")
    ip("xfrm policy setdefault out block")
    report("AF_INET on a host that blocks all clear text", "covered")


main()

"""The namespaces in which terminals and upstreams run, each behind the router."""
import json
import os
import random
import sys

from harness.link import PEER, open_tun, route_peers_to
from harness.network import HOST, HOST_MAC, ROUTER_MAC, Namespace
from harness.process import wait_until

from .habits import NO_MULTIPATH, RELAYED
from .terminals import FIRST_PORT, has_multipath
from .world import BUILD, RELAYS_TO, World

STACKS = ("lwip", "slirp", "gvisor")
_TRANSLATION = """table ip translation {{
    chain out {{ type nat hook postrouting priority 100; ip saddr {} ip protocol tcp snat to {}; }}
    chain in {{ type filter hook input priority 0; iif eth0 drop; }}; }}"""


def plug_in(world: World) -> tuple[Namespace, list[str]]:
    site, n = Namespace(), len(world.sites) + 2
    addresses = [f"198.18.{n}.2", f"fd42:{n}::2"]
    world.sites.append(site)
    world.network.router.ip(
        f"link add site{n} up address {ROUTER_MAC} type veth"
        f" peer eth0 address {HOST_MAC} netns {site.path}",
        *(f"neigh replace {ip} lladdr {HOST_MAC} dev site{n}" for ip in addresses),
        f"addr add 198.18.{n}.1/24 dev site{n}", f"addr add fd42:{n}::1/64 dev site{n} nodad")
    site.ip("link set eth0 up", f"addr add 198.18.{n}.2/24 dev eth0",
            f"addr add fd42:{n}::2/64 dev eth0 nodad",
            f"route add default via 198.18.{n}.1", f"route add default via fd42:{n}::1")
    # Discovery can fail on a busy machine, and a connect with it.
    site.ip(*(f"neigh replace {ip[:-1]}1 lladdr {ROUTER_MAC} dev eth0" for ip in addresses))
    return site, addresses


def start_terminals(world: World, rng: random.Random, **plan: object) -> None:
    """In the newest site."""
    n = len(world.sites) + 1
    plan |= {"seed": str(rng.random()), "pushes": world.push_ms > 0, "relayed": world.relays}
    with (world.folder / f"terminals-{n}.jsonl").open("w") as output:
        world.terminals.append(world.spawn(world.sites[-1], f"site-{n}", sys.executable, "-m",
                                           "audit.terminals", json.dumps(plan), stdout=output))


def add_site(world: World, rng: random.Random, count: int, sysctls: dict[str, int],
             keepalive: list[int], habits: list[str]) -> None:
    """Starts `count` terminals on Linux sockets."""
    site, addresses = plug_in(world)
    world.note(f"site {len(world.sites) + 1}: {sysctls}")
    for name, value in sysctls.items():
        site.sysctl(f"ipv4.{name}", value)
    with site.entered():
        if "modern" in habits and not has_multipath():
            world.note(NO_MULTIPATH)
    if rng.random() < 0.5:
        site.ip("link set eth0 gso_max_segs 1")
    if world.relays and RELAYS_TO[0] in addresses:
        with (world.folder / "terminals-upstream.jsonl").open("w") as output:
            world.banks.append(world.spawn(site, "upstream", sys.executable, "-m",
                                           "audit.upstream", *map(str, RELAYS_TO), stdout=output))
    start_terminals(
        world, rng, count=count, keepalive=keepalive, habits=habits, hosts=world.hosts,
        addresses=[each for each in addresses
                   if any((":" in each) == (":" in host) for host in world.hosts)],
        upstreams=[each for each in world.upstreams if each[0] in addresses and not world.relays])


def add_stack(world: World, rng: random.Random, stack: str) -> None:
    """Starts one terminal on another TCP. Each such program has the same address, hence the NAT."""
    site, (address, _) = plug_in(world)
    world.note(f"site {len(world.sites) + 1}: {stack}")
    device = open_tun(site, "peers")
    route_peers_to(site, "peers")
    site.sysctl("ipv4.ip_forward", 1)
    site.nft(_TRANSLATION.format(PEER, f"{address}:{FIRST_PORT}"))
    world.spawn(site, f"{stack}-{address}", f"{BUILD}/bin/holdfast-peer-{stack}", str(device),
                pass_fds=[device])
    os.close(device)
    wait_until(lambda: site.run("ss", "-Hltn"), "the stack's listener")
    start_terminals(world, rng, count=1, keepalive=[], habits=list(RELAYED), hosts=[HOST],
                    addresses=[address], upstreams=[])

"""What an operator may do to a host while other faults go on."""
import ctypes
import socket
import time
from collections.abc import Sequence

from harness.network import Network
from harness.process import wait_until

from .excuses import MARGIN_SECONDS
from .faults import Faults

TCX_INGRESS, TCX_EGRESS = 46, 47
_HOOKS = [TCX_INGRESS, TCX_EGRESS]
_libbpf = ctypes.CDLL("libbpf.so.1")
OUTSIDERS = ("198.18.4.2", "fd42:4::2")
ROUTER_WALL = """table inet wall { chain forward {
    type filter hook forward priority 0; ct state invalid counter drop; }; }"""
HOST_WALL = """table inet wall {
    chain input { type filter hook input priority 0; policy drop; iif lo accept;
        tcp dport 7000 accept; ct state invalid drop; meta l4proto { icmp, icmpv6 } accept; }
    chain output { type filter hook output priority 0; policy drop; oif lo accept;
        tcp sport 7000 accept; ct state invalid drop; meta l4proto { icmp, icmpv6 } accept; }; }"""


def raise_firewalls(network: Network) -> None:
    network.router.nft(ROUTER_WALL)
    network.router.sysctl("netfilter.nf_conntrack_tcp_loose", 0)
    # A router that forgets a closing connection strands its peer, whatever the host does.
    for state in ("close", "close_wait", "fin_wait", "last_ack", "time_wait"):
        network.router.sysctl(f"netfilter.nf_conntrack_tcp_timeout_{state}", 600)
    network.host.nft(HOST_WALL)


def reload_with(faults: Faults, service_keys: str) -> None:
    with faults.world.using_daemon():
        faults.world.service_keys = service_keys
        faults.world.configure()
        faults.command("reload")


def canary(faults: Faults) -> None:
    """For a while, the last site's new sessions are plain TCP."""
    with faults.span("canary") as span:
        span["addresses"] = OUTSIDERS
        reload_with(faults, 'canary = ["198.18.2.0/23", "fd42:2::/31"]\n')
        time.sleep(faults.rng.uniform(1, 10))
        reload_with(faults, "")


def reset_an_address(faults: Faults) -> None:
    with faults.world.using_daemon(), faults.span("operator's reset") as span:
        span["address"] = faults.rng.choice(OUTSIDERS)
        faults.command("reset", "--peer", span["address"], "--rate", "200")


def is_hooked(network: Network, hook: int) -> bool:
    count = ctypes.c_uint32()
    with network.host.entered():
        _libbpf.bpf_prog_query(socket.if_nametoindex("eth0"), hook, 0, None, None,
                               ctypes.byref(count))
    return count.value > 0


def unhook(network: Network, hook: int) -> None:
    with network.host.entered():
        _libbpf.bpf_prog_detach2(0, socket.if_nametoindex("eth0"), hook)


def await_hooks(faults: Faults) -> None:
    wait_until(lambda: all(is_hooked(faults.world.network, hook) for hook in _HOOKS), "hooks", 60)
    faults.command("status")


def detach_by_force(faults: Faults) -> None:
    """As a tool that clears an interface's hooks does. Sessions may only stall."""
    world = faults.world
    with world.using_daemon(), faults.span("bad link"):
        with faults.span("no daemon"):
            world.daemon.freeze()
            for hook in faults.rng.sample(_HOOKS, faults.rng.randint(1, 2)):
                unhook(world.network, hook)
            faults.linger(2)
            world.daemon.thaw()
        await_hooks(faults)


def remove_both_guards(faults: Faults, hooks: Sequence[int] = _HOOKS) -> None:
    """Hooks and ruleset go while no daemon runs, so the kernel's own segments get out."""
    world = faults.world
    with world.using_daemon(), faults.span("bypass"), faults.span("no daemon"):
        world.daemon.kill()
        faults.flush_firewall()
        for hook in hooks:
            unhook(world.network, hook)
        faults.linger(2)
        world.start_daemon()
        await_hooks(faults)


def remove_the_guards_of_output(faults: Faults) -> None:
    remove_both_guards(faults, [TCX_EGRESS])
    time.sleep(MARGIN_SECONDS)  # So that each reset is charged to the bypass that caused it.


def dry_run(faults: Faults) -> None:
    faults.world.spawn_gateway("--dry-run").wait(60)

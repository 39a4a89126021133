"""Order and the operator's commands go by the terminal, and not by its balancer."""
import json
import select
import socket
import struct

import pytest
from harness import TERMINAL, expect_reset, wait_until
from proxy_bed import Mirror, ask, binary_header, hear, own_address, sessions, wait_for_ack

TILL, NEIGHBOUR = "198.18.7.9", "198.18.7.10"
SECOND_BALANCER = "198.18.0.3"


def dial(mirror, ip, port, line, source=None):
    peer = mirror.connect(binary_header(ip, port) + line.encode() + b"\n", source)
    assert hear(peer) == f"{ip}:{port} hello"
    return peer


def hold(mirror):
    """A payment that is stored, and that stays unhandled until the file `release` exists."""
    payment = dial(mirror, TILL, 1, "hold")
    wait_for_ack(payment)
    return payment


def assert_only_its_own_terminal_waits(mirror, payment, source=None):
    reversal = dial(mirror, TILL, 2, "reverse", source)
    for port in range(1, 6):
        assert hear(dial(mirror, NEIGHBOUR, port, "pay", source)) == f"{NEIGHBOUR}:{port} pay"
    assert select.select([payment, reversal], [], [], 0)[0] == []
    (mirror.rig.dir / "release").touch()
    assert [hear(payment), hear(reversal)] == [f"{TILL}:1 hold", f"{TILL}:2 reverse"]


@pytest.mark.parametrize("fault", ["none", "crash", "table", "both"])
@pytest.mark.parametrize("interface", ["steps", "streams"])
def test_a_waiting_payment_holds_back_only_its_own_terminal(rig, interface, fault):
    mirror = Mirror(rig, interface)
    payment = hold(mirror)
    if fault in ("crash", "both"):
        mirror.process.kill()
    if fault in ("table", "both"):
        rig.drop_state()
    if fault in ("crash", "both"):
        mirror.start()
    assert_only_its_own_terminal_waits(mirror, payment)


def test_so_it_does_in_another_worker_and_behind_another_balancer(rig):
    rig.net.terminal.ip(f"addr add {SECOND_BALANCER}/24 dev eth0")
    first = Mirror(rig, "steps", balancers=[TERMINAL, SECOND_BALANCER])
    other = Mirror(rig, "steps", balancers=[TERMINAL, SECOND_BALANCER], store="other")
    other.process.kill()  # So that the first one gets the payment.
    payment = hold(first)
    first.process.kill()
    other.start()
    reversal = dial(other, TILL, 2, "reverse", SECOND_BALANCER)
    assert hear(dial(other, NEIGHBOUR, 1, "pay", SECOND_BALANCER)) == f"{NEIGHBOUR}:1 pay"
    assert hear(dial(other, NEIGHBOUR, 2, "pay")) == f"{NEIGHBOUR}:2 pay"
    assert select.select([reversal], [], [], 0)[0] == []
    (rig.dir / "release").touch()
    first.start()
    assert [hear(payment), hear(reversal)] == [f"{TILL}:1 hold", f"{TILL}:2 reverse"]


@pytest.mark.parametrize("interface", ["steps", "streams"])
def test_connections_from_an_outage_keep_their_order(rig, interface):
    mirror = Mirror(rig, interface)
    assert hear(dial(mirror, NEIGHBOUR, 9, "pay")) == f"{NEIGHBOUR}:9 pay"
    mirror.process.kill()
    rig.wait_status(held=1)
    payment = mirror.connect(binary_header(TILL, 1) + b"hold\n")
    wait_until(lambda: any(each["uncommitted_bytes"] for each in sessions(rig)), "the payment")
    early = mirror.connect(binary_header(TILL, 3) + b"reverse\n")
    mirror.start()
    assert [hear(payment), hear(early)] == [f"{TILL}:1 hello", f"{TILL}:3 hello"]
    assert hear(dial(mirror, NEIGHBOUR, 8, "pay")) == f"{NEIGHBOUR}:8 pay"
    assert select.select([early], [], [], 0)[0] == []
    assert_only_its_own_terminal_waits(mirror, payment)
    assert hear(early) == f"{TILL}:3 reverse"


def test_the_operator_finds_a_terminal_by_its_own_address(rig):
    mirror = Mirror(rig, "steps")
    till, neighbour = dial(mirror, TILL, 1, "pay"), dial(mirror, NEIGHBOUR, 1, "pay")
    assert [hear(till), hear(neighbour)] == [f"{TILL}:1 pay", f"{NEIGHBOUR}:1 pay"]
    mirror.process.kill()
    rig.wait_status(held=2)
    [found] = json.loads(rig.cli("why", TILL, "--json").stdout)["sessions"]
    assert (found["peer"], found["balancer"]) == (f"{TILL}:1", own_address(till))
    assert len(sessions(rig, "--peer", TERMINAL)) == 2
    assert f"{TILL}:1" in rig.cli("store", "sessions", rig.dir / "store").stdout

    mirror.start()
    assert ask(neighbour, "again") == f"{NEIGHBOUR}:1 again"
    neighbour.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    neighbour.close()
    rig.cli("reset", "--peer", TILL)
    assert expect_reset(till) == b""
    for ip, reason in (TILL, "reset_by_operator"), (NEIGHBOUR, "reset_by_peer"):
        [reset] = wait_until(lambda: json.loads(rig.cli("why", ip, "--json").stdout)["resets"])
        assert (reset["peer"], reset["reason"]) == (f"{ip}:1", reason)

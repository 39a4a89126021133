"""What a program on Streams tells systemd."""
import select
import socket
import sys
from pathlib import Path

import pytest
from harness import PORT, wait_until
from holdfast import Owner
from test_client import GATEWAY, ROOT

STANDBY = """
import select
from holdfast import IfTaken, Owner
owner = Owner("gateway", 1, if_taken=IfTaken.STAND_BY)
while select.select([owner], [], []):
    owner.process_events()
"""


@pytest.fixture
def systemd(host):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notified:
        notified.bind(str(host.dir / "notify"))
        notified.settimeout(60)
        yield notified


def under(systemd, unit):
    lines = Path(ROOT, "packaging", unit).read_text().splitlines() if unit else []
    own = dict(line.split("=")[1:] for line in lines if line.startswith("Environment="))
    return {"NOTIFY_SOCKET": systemd.getsockname(), "WATCHDOG_USEC": "1500000", **own}


def start_counter(host, environment):
    return host.spawn(sys.executable, "-B", ROOT / "examples/resp-counter/counter.py", GATEWAY,
                      host.dir / "counters", env=environment)


def ping(host):
    peer = host.connect(timeout=60)
    peer.sendall(b"*1\r\n$4\r\nPING\r\n")
    assert peer.recv(99) == b"+PONG\r\n"


def test_under_the_shipped_unit_it_is_ready_once_it_listens_and_feeds_the_watchdog(host, systemd):
    start_counter(host, under(systemd, "gateway.service"))
    assert [systemd.recv(99) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
    ping(host)


def test_a_standby_is_ready_once_its_loop_turns(host, systemd):
    with Owner("gateway", 1):
        host.spawn(sys.executable, "-B", "-c", STANDBY, env=under(systemd, "gateway@.service"))
        assert [systemd.recv(99) for _ in range(2)] == [b"READY=1", b"WATCHDOG=1"]


def test_under_a_unit_of_its_own_it_speaks_for_itself(host, systemd):
    counter = start_counter(host, under(systemd, None))
    wait_until(lambda: f":{PORT:04X} " in Path(f"/proc/{counter.pid}/net/tcp").read_text(),
               "its listener", 60)
    ping(host)
    assert select.select([systemd], [], [], 0)[0] == []

"""For the guests of ./run, whose own network namespace has no other link."""
from collections.abc import Iterator

import pytest

from guest import run
from harness import HOST, Namespace


@pytest.fixture(scope="module")
def outside() -> Iterator[Namespace]:
    outside = Namespace()
    run("ip", "link", "add", "eth0", "up", "type", "veth", "peer", "eth0", "netns", outside.path)
    run("ip", "addr", "add", f"{HOST}/24", "dev", "eth0")
    outside.ip("link set eth0 up", "addr add 198.18.1.3/24 dev eth0")
    yield outside
    outside.close()

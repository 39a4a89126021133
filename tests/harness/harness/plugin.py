"""The pytest fixtures. Load with `-p harness.plugin`."""
from collections.abc import Iterator

import pytest

from .network import HOST, HOST6, Network
from .rig import Rig
from .stage import Stage


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--share-networks", action="store_true",
                     help="give each test the namespaces of the last, unless that one altered them")
    parser.addoption("--first-cases", action="store_true",
                     help="run each test with its first set of parameters only")


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "races_a_clock: a command or a start must end within a "
                            "short hold or another bound, so the case runs beside few others")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.getoption("first_cases"):
        first: dict[str, pytest.Item] = {}
        for item in items:
            first.setdefault(item.nodeid.partition("[")[0], item)
        items[:] = first.values()


@pytest.fixture(scope="session")
def spare_networks(pytestconfig: pytest.Config) -> list[Network] | None:
    return [] if pytestconfig.getoption("share_networks") else None


@pytest.fixture
def rig(spare_networks: list[Network] | None) -> Iterator[Rig]:
    made = Rig(spare_networks)
    yield made
    made.close()


@pytest.fixture(params=[HOST, HOST6], ids=["ipv4", "ipv6"])
def address(request: pytest.FixtureRequest) -> str:
    """Runs the test once with each of the host's addresses."""
    return str(request.param)


@pytest.fixture
def stage(rig: Rig) -> Stage:
    return Stage(rig)


def pytest_runtest_makereport(item: pytest.Item, call: "pytest.CallInfo[None]") -> None:
    used = getattr(item, "funcargs", {}).get("rig")
    if call.when == "call" and call.excinfo and used:
        item.add_report_section("call", "rig", used.report())

import pytest

from audit.world import World

pytest.register_assert_rewrite("verdicts")


def pytest_addoption(parser):
    parser.addoption("--audit-seed", default="1", help="for in_a_guest.py")


def running_world(tmp_path_factory, hold_seconds):
    world = World(tmp_path_factory.mktemp("w"), hold_seconds)
    try:
        world.start()
        yield world
    finally:
        world.close()


@pytest.fixture
def world(tmp_path_factory):
    yield from running_world(tmp_path_factory, hold_seconds=8)


@pytest.fixture
def patient_world(tmp_path_factory):
    yield from running_world(tmp_path_factory, hold_seconds=60)

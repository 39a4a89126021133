import pytest

pytest.register_assert_rewrite("known")


@pytest.fixture
def link(rig):
    """For scripted peers. It is on the router, so it outlasts the host."""
    return rig.link(rig.net.router)

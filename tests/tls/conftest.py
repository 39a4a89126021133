import pytest
from tls_site import Site


@pytest.fixture
def site(rig):
    return Site(rig)


@pytest.fixture(params=["1.2", "1.3"])
def version(request):
    return request.param

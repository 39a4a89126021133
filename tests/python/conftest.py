"""Makes `import holdfast` find the package and the library of this build."""
import ctypes
import sys
from pathlib import Path

import pytest
from harness.rig import program

PACKAGE = str(Path(__file__).parents[2] / "python")
LIBRARY = Path(program("../lib")) / "libholdfast.so.0"
ctypes.CDLL(str(LIBRARY))
sys.path.insert(0, PACKAGE)


@pytest.fixture
def host(rig, monkeypatch):
    """The test itself runs on the rig's host, beside a daemon. A mark there shows that a wait has
    ended unfinished, since the service has no time of doubt."""
    rig.env.update(PYTHONPATH=PACKAGE, LD_LIBRARY_PATH=str(LIBRARY.parent))
    rig.start_daemon(service='upstreams = ["198.18.0.2:9000"]\ndoubt_seconds = 0')
    monkeypatch.setenv("HOLDFAST_SOCKET", str(rig.socket_path))
    with rig.net.host.entered():
        yield rig

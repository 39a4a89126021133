"""A busy host goes from release 0.5.0 to this one and back, one part at a time."""
import os
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "daemon"))
from operating import traffic  # noqa: E402

BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()
OLD = BUILD / "release-0.5.0/build"


@pytest.mark.parametrize("up", ["daemon gateway", "gateway daemon"])
@pytest.mark.parametrize("down", ["daemon gateway", "gateway daemon"])
def test_no_session_is_lost_in_any_order(rig, up, down):
    go_up_and_back(rig, OLD, up, down)


def go_up_and_back(rig, old, up, down):
    running = {}

    def start(part, build):
        if part in running:
            running[part].kill()
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("HOLDFAST_BUILD_DIR", str(build))
            running[part] = (rig.start_daemon() if part == "daemon" else
                             rig.start_gateway("--mirror", str(rig.dir / "mirror")))

    start("daemon", old)
    start("gateway", old)
    busy, quiet = [rig.terminal() for _ in range(4)], [rig.terminal() for _ in range(4)]
    for order, build in (up, BUILD), (down, old):
        for part in order.split():
            with traffic(busy):
                start(part, build)
            quiet.append(rig.terminal())
            for each in quiet:
                each.exchange()
    start("gateway", old)
    for each in busy + quiet:
        each.exchange()
    assert not any(rig.status()["resets"].values())


@pytest.mark.parametrize("is_neighbour", [True, False])
def test_a_retired_services_marks_go_only_to_a_name_that_is_new(rig, is_neighbour):
    """That release saved no port with them."""
    rig.write_config()
    first = rig.config_path.read_text()
    second = first.replace('"gateway"', '"other"')
    neighbour = '\n[[service]]\nname = "other"\nport = 7100\nuser = "root"\n'
    rig.config_path.write_text(first + neighbour * is_neighbour)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(OLD))
        daemon = rig.start_daemon()
        retired = rig.start_gateway(store="retired", workers=1)
    retired.wait_for("serving with")
    assert retired.terminate() == 0 and daemon.terminate() == 0
    rig.config_path.write_text(second)
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1, wait=False)
    gateway.wait_for("serving with" if is_neighbour else "nobody is serving")

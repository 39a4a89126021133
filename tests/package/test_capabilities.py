"""The capabilities in the daemon's unit are enough, and none of them is spare."""
import re
import shutil
from pathlib import Path

import pytest
from harness.network import HOST, PORT, endpoint
from harness.process import wait_until
from harness.rig import program

UNIT = Path(__file__).parents[2] / "packaging/holdfast.service"
GRANTED = re.findall(r"cap_(\w+)", re.search(r"(?m)^CapabilityBoundingSet=.*",
                                             UNIT.read_text())[0].lower())


class Failed(Exception):
    """The daemon, or a worker, reported an error of permission."""


def wait_for(rig, probe):
    def done():
        for process in rig.processes:
            if re.search("not permitted|Permission denied", process.output()):
                raise Failed(process.output())
        return probe()

    wait_until(done)


def start_daemon(rig, capabilities):
    daemon = rig.spawn("setpriv", "--bounding-set=-all" + "".join(f",+{c}" for c in capabilities),
                       program("holdfast"), "daemon", "--config", rig.config_path)
    wait_for(rig, lambda: "is serving" in daemon.output())
    return daemon


def start_gateway(rig):
    gateway = rig.spawn(rig.dir / "holdfast-gateway", "--listen", endpoint(HOST), "--dir",
                        rig.dir / "store", user="nobody", env={"LD_LIBRARY_PATH": str(rig.dir)})
    wait_for(rig, lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"))
    return gateway


def live_a_whole_life(rig, capabilities):
    # The build may be in a folder that is closed to other users.
    shutil.copy(program("holdfast-gateway"), rig.dir)
    shutil.copy(program("../lib/libholdfast.so.0"), rig.dir / "libholdfast.so.0")
    (rig.dir / "store").mkdir()
    shutil.chown(rig.dir / "store", "nobody")
    rig.write_config(service='user = "nobody"')

    daemon, gateway = start_daemon(rig, capabilities), start_gateway(rig)
    terminal = rig.terminal()
    terminal.exchange()
    gateway.kill()
    daemon.kill()
    terminal.send()
    daemon, gateway = start_daemon(rig, capabilities), start_gateway(rig)
    terminal.exchange()
    rig.drop_state()
    terminal.exchange()
    rig.cli("detach", "--reset")
    with pytest.raises(ConnectionResetError):
        terminal.exchange()
    assert daemon.wait() == 0
    assert [each.name for each in (rig.dir / "state").iterdir()] == ["gateway.marks"]


def test_they_are_enough(rig):
    live_a_whole_life(rig, GRANTED)


@pytest.mark.parametrize("spare", GRANTED)
def test_each_is_needed(rig, spare):
    with pytest.raises(Failed) as failure:
        live_a_whole_life(rig, set(GRANTED) - {spare})
    print(failure.value)

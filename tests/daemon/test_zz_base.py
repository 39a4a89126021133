import pytest
from harness.rig import program
from operating import *
from test_upgrade import traffic
BASE = "/srv/hf/base/build/bin/holdfast"

@pytest.mark.parametrize("lose", [False, True])
def test_from_base(rig, address, lose):
    rig.write_config(top=SMALL)
    daemon = start_other_daemon(rig, BASE)
    gateway = rig.start_gateway(address=address)
    terminals = [rig.terminal(address) for _ in range(60)]
    with traffic(terminals[:6]):
        for binary in [program("holdfast"), BASE, program("holdfast")]:
            assert daemon.terminate() == 0
            daemon = start_other_daemon(rig, binary)
            assert ask(rig, "status")["filter"] == "current"
            if lose: rig.drop_state()
            gateway.kill()
            gateway = rig.start_gateway(address=address)
            for each in terminals[6:]:
                each.exchange()
    assert rig.status()["live"] == len(terminals)

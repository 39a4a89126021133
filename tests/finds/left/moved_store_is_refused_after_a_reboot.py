"""X21. A stopped store is copied with its mirror, the original is deleted, and the host reboots.

The only store must be admitted. With CONTROL=1 it is started once before the reboot.
"""
import shutil

from case import CONTROL, comes_true, run, served


def case(rig):
    def serve_once():
        gateway = rig.start_gateway(workers=1)
        served(rig).finish()
        assert gateway.terminate() == 0

    daemon = rig.start_daemon()
    serve_once()
    shutil.copytree(rig.dir / "store", rig.dir / "copy")
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "copy").rename(rig.dir / "store")
    CONTROL and serve_once()
    assert daemon.terminate() == 0
    rig.net.replace_host()
    (rig.dir / "control.sock.gateway.records").unlink()
    rig.start_daemon()
    rig.net.host_up()
    gateway = rig.start_gateway(workers=1, wait=False)
    if comes_true(lambda: "may be an old copy" in gateway.output(), 10):
        return False, "the only store was refused, since it may be an old copy"
    served(rig)
    return True, "the store was admitted"


run(case)

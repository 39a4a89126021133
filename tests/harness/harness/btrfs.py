"""A small disk that copies on write, for a gateway's directory."""
from .network import HOST, endpoint
from .process import Process
from .rig import Rig, program


class Btrfs:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.path = rig, rig.dir / "store"
        self.path.mkdir()
        keeper = rig.spawn("unshare", "--mount", "sh", "-c", "echo ready; exec sleep 600")
        keeper.wait_for("ready")
        self.inside = ("nsenter", "--mount", "--target", str(keeper.pid))
        image = rig.dir / "image"
        self.run(f"truncate -s 128M {image}; mkfs.btrfs -q {image}; mount -o loop {image} $PWD")
        rig.start_daemon()

    def run(self, commands: str) -> None:
        self.rig.net.host.run(*self.inside, "sh", "-ec", f"cd {self.path}; {commands}")

    def start_gateway(self) -> Process:
        return self.rig.spawn(*self.inside, program("holdfast-gateway"), "--listen", endpoint(HOST),
                              "--dir", self.path, "--workers", "1")

    def fill_after_snapshot(self) -> None:
        """After a snapshot, even a file that is marked to be written in place is copied once."""
        self.run("btrfs subvolume snapshot -r . snapshot;"
                 " for i in 1 2 3; do dd if=/dev/zero bs=4k >>other || :; sync -f .; done")

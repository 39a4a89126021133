"""An unchanged server behind holdfast-front. It has no issuer, and keeps the ledger itself."""
import argparse
import json
import struct

from audit import Entry
from harness import Process, Rig
from harness.rig import program
from route import LISTEN, Route

SERVER = "127.0.0.1:8000"
NOTE = struct.Struct("5q24x")  # As in server.cpp.


class BackEnd(Route):
    KIND = TABLE = ""
    HAS_ISSUER = False

    def __init__(self, rig: Rig, given: argparse.Namespace) -> None:
        super().__init__(rig, given)
        self.config = rig.dir / "front.toml"
        self.config.write_text(f"""
            listen = "{LISTEN}"
            parts = {self.parts}
            framing = {{ delimiter = "\\n", limit = 256 }}
            store.directory = "switch"
            [backend]
            {self.TABLE}""")

    def start(self, part: int, standby: bool) -> Process:
        return self.rig.spawn(program("holdfast-front"), "--config", self.config,
                              "--part", str(part), *["--standby"] * standby)

    def start_logic(self, part: int) -> Process:
        return self.rig.spawn(program("holdfast-bench-server"), self.KIND, SERVER,
                              str(self.given.bytes), str(self.given.issuer_ms),
                              self.rig.dir / "ledger")

    def notes(self) -> list[Entry]:
        """One for each time that the server has handled a payment."""
        return list(map(Entry._make, NOTE.iter_unpack((self.rig.dir / "ledger").read_bytes())))

    def listed_as_repeated(self) -> set[int]:
        rows = json.loads(self.rig.cli("store", "undelivered", self.rig.dir / "switch", "--json",
                                       "--payload").stdout)
        return {int(bytes.fromhex(row["value_hex"]).split()[1])
                for row in rows if "/repeated-" in row["key"]}

"""An EarlyBed that counts the verdicts of each start."""
from early_bed import EarlyBed


class SealedBed(EarlyBed):
    def states(self):
        """The first cell of each version record, which every verdict changes."""
        records = next(self.rig.socket_path.parent.glob("*.records")).read_bytes()
        return [records[at:at + 16] for at in range(4096, len(records), 160)]

    def answer(self, terminal):
        """Starts a gateway that makes no idle splices, and has it answer the waiting terminal."""
        self.before = self.states()
        self.start()
        terminal.receive_all()

    def verdicts(self):
        return sum(old != new for old, new in zip(self.before, self.states(), strict=True))

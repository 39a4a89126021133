"""A TCP server behind holdfast-front, which repeats the payments that are in doubt."""
from audit import Entry
from back_end import SERVER, BackEnd


class Tcp(BackEnd):
    KIND = "tcp"
    TABLE = f'tcp = "{SERVER}"\nin_doubt = "repeat"'

    def ledger(self) -> list[Entry]:
        """A repeat is forgiven, as a unique key would, only if the front has listed it."""
        notes, listed = self.notes(), self.listed_as_repeated()
        repeats = {note.id: note for note in notes if note.id in listed}
        return [note for note in notes if note.id not in listed] + list(repeats.values())


ROUTE = Tcp

"""An HTTP server behind holdfast-front, which debits once for each Idempotency-Key."""
from audit import Entry
from back_end import SERVER, BackEnd


class Http(BackEnd):
    KIND = "http"
    TABLE = f'http = "http://{SERVER}/payment"'

    def ledger(self) -> list[Entry]:
        """A key that two payments share leaves one of them undebited."""
        return list({note.due: note for note in self.notes()}.values())


ROUTE = Http

"""A server whose clients say, in a line, how large a thing it is to make."""
import dataclasses
import sys
from pathlib import Path

import holdfast


def fail_once(name: str) -> None:
    if (order := Path(sys.argv[2], name)).exists():
        order.unlink()
        raise RuntimeError("as ordered")


def throw(_: holdfast.Turn) -> None:
    raise RuntimeError("as posted")


class Limits(holdfast.Handler):
    server: holdfast.Server | None = None

    def on_input(self, connection: holdfast.Connection, data: bytes) -> int:
        line, newline, _ = data.partition(b"\n")
        if not newline:
            return 0
        what, size = line.split()
        try:
            if what == b"state":
                connection.state = bytes(int(size))
            elif what == b"record":
                connection.append_record(bytes(int(size)))
            elif what == b"output":
                connection.send(bytes(int(size)))
            elif what == b"post" and self.server:
                self.server.post(throw)
            elif what == b"later":
                connection.set_timer(int(size) / 1000)
            connection.send(b"kept %d\n" % len(connection.state))
        except holdfast.Error:
            connection.send(b"refused\n")
        return len(line) + 1

    def on_timer(self, connection: holdfast.Connection) -> None:
        connection.state = b"due"
        self.on_drain(connection)

    def on_drain(self, connection: holdfast.Connection) -> None:
        if connection.state == b"due" and connection.room:
            connection.state = b""
            connection.send(b"it is time\n")

    def on_start(self, server: holdfast.Turn) -> None:
        fail_once("fail to start")

    def on_records(self, records: list[holdfast.Record]) -> int:
        fail_once("fail once")
        with Path(sys.argv[2], "delivered").open("a") as delivered:
            delivered.writelines(f"{len(record.data)}\n" for record in records)
        return len(records)


if __name__ == "__main__":
    options = holdfast.ServerOptions(listen=sys.argv[1], directory=Path(sys.argv[2], "store"))
    if "--one-loop" in sys.argv:
        store = Path(options.directory, "store-0")  # As serve() names it.
        Limits.server = holdfast.Server(dataclasses.replace(options, directory=store), Limits())
        Limits.server.run()
    else:
        sys.exit(holdfast.serve(options, Limits()))

"""The gateway as a Python handler, which also leans on timers, pauses, records and upstreams.

It shares its state and records with handler.c, so either may resume the other's sessions.
"""
import os
import struct
import sys
from pathlib import Path

import holdfast
from holdfast import Connection

from .frames import Replies, frame_size, gateway_arguments


class Gateway(holdfast.Handler):
    def __init__(self) -> None:
        self.put_off: list[int] = []

    def on_input(self, connection: Connection, data: bytes) -> int:
        if self.put_off and (other := connection.server.find(self.put_off.pop())) and (
                other.id != connection.id and other.can_send):
            other.cancel_timer()
            self.on_drain(other)
        replies = Replies.parse(connection.state)
        assert not replies.left, "on_input while paused"
        try:
            size = frame_size(data)
        except ValueError:
            connection.abort()
            return 0
        if size:
            connection.append_record(struct.pack("Q", replies.number))
            connection.send(replies.begin(data[:size]))
            if replies.left and replies.word % 4 == 0:  # The timer brings this body,
                if replies.word % 8:  # or the callback of another session.
                    self.put_off.append(connection.id)
                connection.state = bytes(replies)
                connection.pause_input(True)
                connection.set_timer(0.2)
            else:
                self.go_on(connection, replies)
        return size

    def go_on(self, connection: Connection, replies: Replies) -> None:
        while replies.left and connection.room:
            connection.send(replies.more())
        connection.state = bytes(replies)
        connection.pause_input(replies.left > 0)
        if replies.closing and not replies.left:
            connection.close()

    def on_resume(self, connection: Connection) -> None:
        connection.pause_input(Replies.parse(connection.state).left > 0)

    def on_drain(self, connection: Connection) -> None:
        self.go_on(connection, Replies.parse(connection.state))

    def on_timer(self, connection: Connection) -> None:
        self.on_drain(connection)

    def on_end(self, connection: Connection) -> None:
        replies = Replies.parse(connection.state)
        replies.closing = 1
        self.go_on(connection, replies)

    def on_records(self, records: list[holdfast.Record]) -> int:
        with Path(os.environ["AUDIT_DIR"], "records").open("ab", buffering=0) as back_end:
            back_end.write(b"".join(struct.pack("QQQ8s", *record[:3], record.data or b"\xff" * 8)
                                    for record in records))
        return len(records)


if __name__ == "__main__":
    given = gateway_arguments()
    options = holdfast.ServerOptions(listen=given.listen, directory=given.dir,
                                     upstreams=given.upstream,
                                     if_taken=holdfast.IfTaken[given.if_taken])
    sys.exit(holdfast.serve(options, Gateway(), given.workers))

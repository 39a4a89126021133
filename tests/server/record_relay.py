"""Makes each line a record, and prints records while it has its upstream.

Usage: record_relay.py ADDR:PORT DIR WORKERS UPSTREAM. The line "exit N" ends the worker with that
status, once. With no workers it is one Server, which takes the store over and fails at its start.
"""
import os
import sys
from pathlib import Path

from holdfast import Framing, Handler, IfTaken, Server, ServerOptions, serve

listen, directory, workers, upstream = sys.argv[1:]


class Relay(Handler):
    def __init__(self):
        self.upstream = None

    def on_start(self, server):
        assert workers != "0"

    def on_message(self, connection, frame):
        exited = Path(directory + ".exited")
        if frame.body.startswith(b"exit") and not exited.exists():
            exited.touch()
            os._exit(int(frame.body.split()[1]))
        connection.append_record(frame.body)
        connection.send(b"%d\n" % os.getpid())

    def on_open(self, connection):
        if connection.outbound:
            self.upstream = connection.id

    def on_close(self, connection, reason):
        if connection.outbound:
            self.upstream = None

    def on_records(self, records):
        if self.upstream is None:
            return 0
        os.write(1, b"".join(b"delivered %s\n" % each.data for each in records))
        return len(records)


options = ServerOptions(listen=listen, directory=directory, upstreams=[upstream],
                        framing=Framing.delimiter(b"\n"), longest_retry_ms=250,
                        if_taken=IfTaken.TAKE_OVER if workers == "0" else IfTaken.REFUSE)
if workers == "0":
    Server(options, Relay()).run()
sys.exit(serve(options, Relay(), int(workers)))

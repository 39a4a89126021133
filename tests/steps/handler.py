"""Usage: handler.py ADDRESS DIRECTORY [ADDRESS]... A handler with a framing and a table.

A message is two digits of length, and then a command.
"""
import sys

from holdfast import Framing, Handler, ServerOptions, serve


class Commands(Handler):
    failures = 0

    def on_message(self, connection, frame):
        table, (name, key, *rest) = connection.server, frame.body.split()
        answer = frame.message[:2]
        if name == b"put":
            table.put(key, rest[0])
        elif name == b"soon":
            table.put(key, b"%d" % connection.id, due=0.01)
        elif name == b"rows":
            answer = b",".join(b"%s=%s" % row for row in table.rows(key).items())
        elif name == b"spoil":
            table.put(key, b"spoilt")
            table.put(b"a-new-one", b"spoilt")
            table.take(rest[0])
            raise RuntimeError("a bug")
        else:
            answer = (table.take if name == b"take" else table.get)(key) or b"none"
        connection.send(answer + b"\n")

    def on_close(self, connection, reason):
        connection.server.put(b"rest", connection.input)

    def on_due(self, server, row):
        assert server.get(row.key) is None and not row.stale
        server.find(int(row.value)).send(b"due %s %d\n" % (row.key, self.failures))
        if row.key == b"failing" and not self.failures:
            self.failures += 1
            raise RuntimeError("a bug")


sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], also_listen=sys.argv[3:],
                             framing=Framing.length(2, ascii=True, limit=40)), Commands()))

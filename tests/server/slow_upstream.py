"""Logs its upstream's life, and makes records of its lines, which nobody takes.

Usage: slow_upstream.py ADDR:PORT DIR UPSTREAM [plain].
"""
import sys
import time

from holdfast import Framing, Handler, ServerOptions, serve


class Slow(Handler):
    def on_open(self, connection):
        print("opened", flush=True)

    def on_close(self, connection, reason):
        print("closed", flush=True)

    def on_message(self, connection, frame):
        connection.append_record(frame.body)
        time.sleep(0.0005)

    def on_records(self, records):
        return 0


sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                             plain="plain" in sys.argv,
                             framing=Framing.delimiter(b"\n"), max_record_backlog=1 << 14), Slow()))

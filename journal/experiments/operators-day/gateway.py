#!/usr/bin/python3
"""Answers each line with its number in the session. The name of its folder chooses its fault."""
import os
import sys
import time
from pathlib import Path

import holdfast

FAULT = Path(__file__).resolve().parent.name.removeprefix("gateway-")


class Counter(holdfast.Handler):
    def on_start(self, server):
        self.began = time.monotonic()

    def on_open(self, connection):
        if FAULT == "open-throws":
            raise RuntimeError("a bad release")

    def on_message(self, connection, frame):
        late = time.monotonic() - self.began > 10
        if FAULT == "throws":
            raise RuntimeError("a bad release")
        if FAULT == "crashes-late" and late:
            os.abort()
        if FAULT == "hangs-late" and late:
            time.sleep(1000)
        if FAULT == "silent" or FAULT == "half-silent" and int(frame.body) % 2:
            return
        count = int(connection.state or b"0") + 1
        connection.state = b"%d" % count
        connection.send(b"%d %s\n" % (count, frame.body))
        if FAULT == "closes":
            connection.close()


sys.exit(holdfast.serve(holdfast.ServerOptions(
    listen="0.0.0.0:7000", directory="/var/lib/gateway", mirror="/var/lib/gateway-mirror",
    framing=holdfast.Framing.delimiter(b"\n"), if_taken=holdfast.IfTaken.STAND_BY), Counter(), 2))

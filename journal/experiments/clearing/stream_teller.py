#!/usr/bin/python3
"""Stands in for bin/teller in ../chains/overtake.py, in its mode `steps`, but uses Streams.

It is examples/resp-counter with another protocol, and needs that and python/ on PYTHONPATH.
"""
import os
import sys
import time

import counter

given = dict(word.split("=") for word in sys.argv[1:])


def answer(_, stream):
    while os.path.exists(f"{given['books']}.{os.getpid()}"):
        time.sleep(0.005)
    stream.pump()
    while size := bytes(stream.input).find(b"\n") + 1:
        line = bytes(stream.input)[:size]
        if (name := line.decode().strip()) != "beat":
            start = f"{time.monotonic()} {os.getpid()}"
            with open(given["books"], "a") as books:
                books.write(f"{start} pay {name} -1 0\n{start} answer {name}\n")
            if not stream.error:
                stream.send(line)
        stream.consume(size)
    if not stream.error and stream.input_ended:
        stream.end_output()


counter.answer = answer
counter.Counter("198.18.1.2:7000", given["dir"]).run()

"""A small program on Streams, for the scripts here: till.py ADDRESS STORE STORE_ID [pause].

It echoes lines. One that starts with "wait N" waits until the file STORE.go has been there for N
seconds, paused or not. With `pause`, the order has a limit of 1 s.
"""
import itertools
import os
import select
import sys
import time
from holdfast import Framing, Owner, Stream

owner, lines, poller = (
    Owner(store_id=int(sys.argv[3]), port=7000),
    Framing.delimiter(b"\n"),
    select.epoll(),
)
streams, waiting, keys, go, pauses = (
    {},
    {},
    itertools.count(1 << 20),
    float("inf"),
    sys.argv[4:] == ["pause"],
)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
poller.register(owner, select.EPOLLIN), poller.register(listener, select.EPOLLIN)
for _ in range(10_000_000):
    ready = {key for key, _ in poller.poll(0.005) if key in streams}
    if os.path.exists(sys.argv[2] + ".go"):
        go = min(go, time.monotonic())
    ready |= {key for key, delay in waiting.items() if go + delay <= time.monotonic()}
    for session in owner.process_events().accepted + owner.accept(listener):
        streams[key := next(keys)] = Stream(session)
        streams[key].watch(poller.fileno(), key)
        pauses and streams[key].set_order_limit(1000)
        ready.add(key)
    for key in ready:
        stream = streams[key]
        stream.pump()
        waiting.pop(key, None)
        while frame := stream.message(lines):
            if frame.body.startswith(b"wait") and time.monotonic() < go + (
                delay := float(frame.body[5:])
            ):
                waiting[key] = delay
                break
            stream.send(frame.message), stream.consume(len(frame.message))
        stream.pause_input(pauses and key in waiting)
        if stream.input_ended and key not in waiting:
            stream.consume(len(stream.input)), stream.end_output()
        if stream.changed:
            stream.confirm(stream.snapshot().version)
        if stream.error and key not in waiting:
            streams.pop(key).free()

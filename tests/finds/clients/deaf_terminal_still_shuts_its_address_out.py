"""Under the manual's loop, a terminal that reads nothing still shuts its address out for ever.

The loop takes every message, whatever its room(). The terminal sends requests of 200 bytes, which
are echoed, until its socket is full. CONTROL=1 has it read. WATCH is how long to wait.
"""
import os
import sys
import threading
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = r"""
import select, sys
from holdfast import Framing, Owner, Stream
owner, streams, lines = Owner(store_id=1, port=7000), [], Framing.delimiter(b"\n")
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for stream in streams:
        stream.pump()
        while frame := stream.message(lines):
            stream.send(frame.message)
            stream.consume(len(frame.message))
        if stream.changed:
            stream.confirm(stream.snapshot().version)
    select.select([owner, listener, *(each.event_fd() for each in streams)], [], [], 1)
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    old = kit.dial()
    if kit.CONTROL:
        threading.Thread(target=rig.listen_to, args=([old], 60), daemon=True).start()
    old.settimeout(3)
    try:
        for _ in range(20_000):
            old.sendall(b"x" * 199 + b"\n")
    except TimeoutError:
        pass
    socks, start = [kit.dial() for _ in range(5)], time.monotonic()
    for sock in socks:
        sock.sendall(b"hello\n")
    end = start + int(os.environ.get("WATCH", 75))
    got = [kit.line(sock, max(end - time.monotonic(), 0.1)) for sock in socks]
    took = time.monotonic() - start
    (other := kit.dial("198.18.0.9")).sendall(b"hello\n")
    return set(got) == {"hello"}, (
        f"its address, after {took:.0f} s: {rig.tally(got)}; another address: {kit.line(other)}")


kit.run(case)

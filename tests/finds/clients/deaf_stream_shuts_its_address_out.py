"""One terminal that stops reading its replies shuts its address out of a Stream program.

The program follows the manual: it takes a message only while the Stream has room(). It has no
set_order_limit(), as no program for 0.5.0 has. With CONTROL=1 the terminal reads.
"""
import threading
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = r"""
import sys, time
from holdfast import Framing, Owner, Stream
owner, streams, lines = Owner(store_id=1, port=7000), [], Framing.delimiter(b"\n")
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for stream in streams:
        stream.pump()
        while stream.room and (frame := stream.message(lines)):
            stream.send(b"x" * (1 << 20) if frame.body == b"download" else frame.message), stream.consume(len(frame.message))
        if stream.changed:
            stream.confirm(stream.snapshot().version)
    time.sleep(0.01)
"""


def case(host):
    host.start_daemon()
    host.start_python(APP), host.listening()
    (old := kit.dial()).sendall(b"download\n" * 20)
    if kit.CONTROL:
        threading.Thread(target=old.makefile("rb").read, args=(20 << 20,), daemon=True).start()
    time.sleep(2)
    socks = [kit.dial() for _ in range(5)]
    for sock in socks:
        sock.sendall(b"hello\n")
    end = time.monotonic() + 40
    got = [kit.line(sock, max(end - time.monotonic(), 0.1)) for sock in socks]
    (other := kit.dial("198.18.0.9")).sendall(b"hello\n")
    return set(got) == {"hello"}, f"its address, within 40 s: {rig.tally(got)}; another address: {kit.line(other)}"


kit.run(case)

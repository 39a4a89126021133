"""A Stream that has only part of a message holds its address back, if its parser consumed the header.

The parser consumes a length, finds the body incomplete and calls roll_back(). One terminal stops
in the middle of a message, and five more connect from its address. With CONTROL=1 the parser only looks.
"""
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

APP = r"""
import sys, time
from holdfast import Owner, Stream
owner, streams, looks = Owner(store_id=1, port=7000), [], sys.argv[3] == "True"
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
def take(stream):
    if len(data := stream.input) < 2 or looks and len(data) < 2 + int(data[:2]):
        return
    stream.consume(2)
    if len(body := stream.input[:int(data[:2])]) < int(data[:2]):
        return stream.roll_back()
    stream.consume(len(body)), stream.send(body + b"\n")
while True:
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    for stream in streams:
        stream.pump(), take(stream)
        if stream.changed:
            stream.confirm(stream.snapshot().version)
    time.sleep(0.01)
"""


def case(host):
    host.start_daemon()
    host.start_python(APP, str(kit.CONTROL)), host.listening()
    (old := kit.dial()).sendall(b"05hello")
    if kit.line(old) != "hello":
        raise rig.Unstaged("the first message")
    old.sendall(b"05he"), time.sleep(1)
    socks = [kit.dial() for _ in range(5)]
    for sock in socks:
        sock.sendall(b"05hello")
    end = time.monotonic() + 35
    got = [kit.line(sock, max(end - time.monotonic(), 0.1)) for sock in socks]
    (other := kit.dial("198.18.0.9")).sendall(b"05hello")
    return set(got) == {"hello"}, f"its address, within 35 s: {rig.tally(got)}; another address: {kit.line(other)}"


kit.run(case)

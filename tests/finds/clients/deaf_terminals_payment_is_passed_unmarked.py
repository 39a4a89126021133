"""A reversal passes a payment that a deaf terminal's TCP still has, and the payment gets no mark.

The terminal asks for a download, reads nothing, and sends 200 kB of reports and then a payment.
It dials again for the reversal, and then reads. CONTROL=1 leaves out the reports.
"""
import os
import socket
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

os.environ.setdefault("DOUBT_SECONDS", "0")  # Or a slow turn would mark everything.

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
        while stream.room and (frame := stream.message(lines)):
            if frame.body in (b"payment", b"reversal"):
                print(frame.body.decode(), stream.may_overtake, stream.overtaken)
            stream.send(bytes(600_000) if frame.body == b"download" else b"ok\n")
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
    old.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    old.sendall(b"download\n")
    time.sleep(2)
    old.sendall((b"r" * 999 + b"\n") * (0 if kit.CONTROL else 200) + b"payment\n")
    time.sleep(2)
    (new := kit.dial()).sendall(b"reversal\n")
    assert kit.line(new, 60) == "ok"
    rig.listen_to([old], 5)
    kit.said(host, "payment")
    got = host.log("app").splitlines()
    return got == ["reversal True False", "payment False True"], (
        f"in order, with may_overtake and overtaken: {got}")


kit.run(case)

"""BB7. A Stream's roll_back() loses no input, and an ended Stream gives its waiting messages.

Five payments wait in a paused Stream, acknowledged. A malformed frame and a FIN follow them. The
program then runs the manual's loop. Its first transaction fails, so it calls roll_back() and
handles the input again. With CONTROL=1 the last frame is too long, and not malformed.
"""
import socket
import time
import kit
import rig

APP = r"""
import os, sys, time
from holdfast import *
owner, framing = Owner(store_id=1, port=7000), Framing.length(2, ascii=True, limit=50)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
while not (accepted := owner.accept(listener)):
    time.sleep(0.01)
stream = Stream(accepted[0])
def save():
    if stream.changed:
        snapshot = stream.snapshot()
        with open(sys.argv[2], "wb") as row:
            row.write(snapshot.blob)
        stream.confirm(snapshot.version)
while not os.path.exists(sys.argv[2] + ".go"):
    owner.process_events(), stream.pump(), stream.pause_input(bool(stream.message(framing))), save(), time.sleep(0.01)
stream.pause_input(False)
for fails in True, False:
    transaction = []
    stream.pump()
    while frame := stream.message(framing):
        transaction.append(frame.body)
        if not stream.output_ended:
            stream.send(b"ok")
        stream.consume(len(frame.message))
    if stream.input_ended:
        stream.consume(len(stream.input)), stream.end_output()
    stream.roll_back() if fails else save()
print("booked", transaction, "undelivered", stream.undelivered, "end", stream.error)
"""


def case(host):
    host.start_daemon(), host.start_python(APP), host.listening()
    sock = kit.dial()
    sock.sendall(b"03pay" * 5 + (b"99" if kit.CONTROL else b"\r\n")), sock.shutdown(socket.SHUT_WR)
    rig.until(lambda: rig.unacknowledged(sock) == 0, "the ACK")
    open(host.store + ".go", "w").close()
    kit.said(host, "booked"), time.sleep(0.2)
    return (
        host.log("app").count("pay") == 5,
        "of 5 acknowledged payments: " + host.log("app").strip(),
    )


kit.run(case)

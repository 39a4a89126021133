"""A request that crosses a drain's FIN must be handled. Twenty terminals read only when they
wait for a reply, so they have not seen the FIN. The operator cancels the drain. Each terminal
then sends one more request, sees the FIN and closes. The back end must get every one of those
requests.

CONTROL=1 leaves the drain on. RESTART=1 restarts the gateway during the drain.
"""
import os
import struct
import time
from rig import CONTROL, Broken, Untried, run, until

COUNT = 20
GATEWAY = """
import holdfast, os, sys
class Advices(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.append_record(frame.body)
        connection.send(b"ok\\n")
    def on_records(self, records):
        with open(sys.argv[2], "ab") as f:
            f.write(b"".join(each.data + b"\\n" for each in records))
        return len(records)
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], framing=holdfast.Framing.delimiter(b"\\n")), Advices(), 1))
"""


def case(lab):
    lab.daemon()
    lab.python(GATEWAY, book := lab.write("book", ""))
    socks = []
    for number in range(COUNT):
        socks.append(lab.dial())
        socks[-1].sendall(b"first %d\n" % number)
        if socks[-1].recv(9) != b"ok\n":
            raise Untried("no first reply")
    lab.cli("drain", "--rate", 200, "--patience", 2)
    if lab.sh("ss -Htn state close-wait", far=True).count("\n") != COUNT:
        raise Untried("the drain did not send its FINs")
    if os.environ.get("RESTART"):
        lab.stop()
        lab.python(GATEWAY, book, wait=False)
        if not until(lambda: lab.status()["live"] == COUNT, 20):
            raise Untried("the sessions were not resumed")
    if not CONTROL:
        lab.cli("drain", "--cancel")
        lab.listening()
    time.sleep(1)
    acknowledged, reset = [], 0
    for number, sock in enumerate(socks):
        sock.sendall(b"second %d\n" % number)
    time.sleep(6)
    for number, sock in enumerate(socks):
        # tcpi_bytes_acked, which counts the SYN.
        if struct.unpack_from("Q", sock.getsockopt(6, 11, 160), 120)[0] > len(
            b"first %d\nsecond %d\n" % (number, number)
        ):
            acknowledged.append(f"second {number}")
        reset += sock.getsockopt(6, 11, 1)[0] == 7
        sock.close()
    booked = lambda: [each for each in open(book).read().splitlines() if each.startswith("second")]  # noqa: E731
    until(lambda: len(booked()) == COUNT, 10)
    status = lab.status()
    figure = (
        f"{len(booked())} of {COUNT} requests behind the drain's FIN were handled; {len(acknowledged)} were acknowledged, {reset} terminals were reset, "
        f"resets {status['resets']}, set aside {status['health']['set_aside']}, undelivered rows {status['health']['undelivered']}"
    )
    if len(booked()) < COUNT:
        raise Broken(figure)
    return figure


run(case)

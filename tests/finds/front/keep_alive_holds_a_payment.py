"""TA11. An ISO 8583 terminal sends a length of zero, as a keep-alive, and then a payment.

The server ignores the former. The payment must not wait for `timeout_ms`. With CONTROL=1 there is no
keep-alive.
"""
from kit import CONTROL, TCP, read_for, run, start_front, start_server


def frames_of(link):
    stream = link.makefile("rb")
    while header := stream.read(2):
        yield stream.read(int.from_bytes(header, "big"))


def case(rig):
    seen = start_server(rig, lambda link, frame: frame and link.sendall(b"\0\x040210"), frames_of)
    start_front(rig, TCP, top='protocol = "iso8583"')
    terminal = rig.connect()
    terminal.sendall((b"" if CONTROL else b"\0\0") + b"\0\x040200")
    got = read_for(terminal, 5)
    return got.endswith(b"0210"), f"after 5 s the server has {seen}, and the terminal {got!r}"


run(case)

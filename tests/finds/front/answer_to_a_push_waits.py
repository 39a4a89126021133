"""TA5. The server asks a terminal for its PIN before it replies to a payment.

The terminal's answer has no reply of its own, and must reach the server while the payment is open.
With CONTROL=1 the server does not wait for that answer.
"""
from kit import CONTROL, TCP, read_for, run, start_front, start_server


def case(rig):
    def answer(link, message):
        if message == b"pay\n":
            link.sendall(b"ASK pin\n")
        if message == (b"pay\n" if CONTROL else b"TELL 1234\n"):
            link.sendall(b"approved\n")

    seen = start_server(rig, answer)
    start_front(rig, TCP + 'no_reply = ["TELL *"]\npushes = ["ASK *"]\n')
    terminal = rig.connect()
    terminal.sendall(b"pay\n")
    assert terminal.recv(8) == b"ASK pin\n"
    terminal.sendall(b"TELL 1234\n")
    got = read_for(terminal, 5)
    return got == b"approved\n", f"after 5 s the server has {seen}, and the terminal {got!r}"


run(case)

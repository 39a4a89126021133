"""SR11. A TLS 1.2 terminal sends a request, and then user_canceled and close_notify in one
record, as RFC 5246, section 6.2.1, allows. After close_notify "replies continue", so it must be
answered. With CONTROL=1 each alert has a record of its own.
"""
import struct
from common import verdict
from rig import run
from kit import CONTROL, Raw, Site


def case(host):
    site = Site(host)
    host.start_gateway(1, *site.flags()), host.listening()
    terminal, alerts = Raw(site, "1.2", suites="ECDHE+AESGCM"), [b"\1\x5a", b"\1\0"]
    request = terminal.out.seal(struct.pack(">IIQ", 16, 0, 100))
    terminal.sock.sendall(
        request
        + b"".join(
            terminal.out.seal(each, 21) for each in (alerts if CONTROL else [b"".join(alerts)])
        )
    )
    try:
        answered = terminal.record()[0] == 23
    except ConnectionError:
        answered = False
    return verdict(
        answered, f"the terminal was {'answered' if answered else 'reset, with no answer'}"
    )


run(case)

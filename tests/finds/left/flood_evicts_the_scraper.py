"""G4. While a scraper's request is half sent, 300 idle connections come to the metrics port.

The scraper must get its page. With CONTROL=1 only 30 come.
"""
import contextlib
import time

from case import CONTROL, run
from operating import SMALL


def case(rig):
    rig.start_daemon(top=SMALL)

    def visit():
        peer = rig.connect("127.0.0.1", 9747, namespace=rig.net.host)
        peer.sendall(b"GET /metrics HTTP/1.1\r\n")
        return peer

    began, scraper, page = time.monotonic(), visit(), b""
    for _ in range(30 if CONTROL else 300):
        visit()
    time.sleep(0.5)
    assert time.monotonic() - began < 9, "the request's own time is up"
    with contextlib.suppress(ConnectionError):
        scraper.sendall(b"Host: x\r\nConnection: close\r\n\r\n")
        page = scraper.makefile("rb").read()
    return b"holdfast_sessions" in page, f"the scraper got {len(page)} bytes"


run(case)

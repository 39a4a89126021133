"""TL10. Steps feed a TLS 1.3 upstream that only reads, and issues no tickets. The session is 31
s old when the application is killed.

Its successor sends 300 MiB, at a pace that the upstream keeps up with. The session must go on.
With CONTROL=1 there is no kill.
"""
import re
import socket
import threading
import time
from kit import CONTROL, PRELUDE, Site, UPSTREAM, ask
from rig import Unstaged, run, until

APP = (
    PRELUDE
    + """
up = "198.18.0.2:9000"
steps = Steps(options(no_mirror=True, upstreams=[up], upstream_tls={up: Tls.client(authorities=site + "/ca.pem")}))
for step in steps:
    if step.kind == StepKind.MESSAGE:
        sent = steps.upstream() and all([step.send(steps.upstream(), b"x" * 65535 + b"\\n") for _ in range(16)])
        step.send(step.connection, b"sent\\n" if sent else b"declined\\n")
    elif step.kind == StepKind.CLOSED and step.upstream is not None:
        print("CLOSED", step.reason, "with", len(step.unacknowledged), "messages listed")
    step.commit()
"""
)


def case(host):
    site, read, fate = Site(host), 0, "open"
    listener, context = socket.create_server(UPSTREAM), site.context("1.3", "up", serves=True)
    context.num_tickets = 0
    host.start_python(APP, site.dir)
    listener.settimeout(30)
    upstream = context.wrap_socket(listener.accept()[0], True)
    listener.close()

    def drain():
        nonlocal read, fate
        try:
            while chunk := upstream.recv(1 << 16):
                read += len(chunk)
        except OSError:
            pass
        fate = "lost"

    threading.Thread(target=drain, daemon=True).start()
    host.listening()
    terminal = site.terminal()
    until(lambda: ask(terminal, "feed") == "sent", "the upstream")
    time.sleep(31)
    if not CONTROL:
        host.kill("app")
        host.start_python(APP, site.dir)
    began, sent = time.monotonic(), 1
    while sent < 300 and fate == "open" and ask(terminal, "feed") == "sent":
        sent += 1
        until(lambda: sent - (read >> 20) < 8 or fate != "open", "the upstream to read")
    took = time.monotonic() - began
    time.sleep(3)
    held = fate == "open" and read == 300 << 20
    if held and took > 29 and not CONTROL:
        raise Unstaged("this machine was too slow")
    return (
        held,
        f"{'held' if held else 'BROKEN'}: the upstream read {read >> 20} MiB in {took:.0f} s, and its session is {fate} {re.findall('CLOSED.*', host.log('app'))}",
    )


run(case)

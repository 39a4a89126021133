"""TL5. A TLS 1.3 upstream is held up for 32 s before it looks at our certificate, and then
refuses it.

Its kernel has acknowledged what we sent meanwhile, and its program never reads that. The closed
step must list all of it. With CONTROL=1 it is held up for 3 s.
"""
import re
import socket
import ssl
import time
from kit import CONTROL, PRELUDE, Site, UPSTREAM, ask
from rig import Unstaged, run, until

APP = (
    PRELUDE
    + """
up = "198.18.0.2:9000"
steps = Steps(options(upstreams=[up], upstream_tls={up: Tls.client(site + "/own.pem", site + "/own.key", authorities=site + "/ca.pem")}))
for step in steps:
    if step.kind == StepKind.MESSAGE and step.upstream is None:
        sent = steps.upstream() and step.send(steps.upstream(), step.data)
        step.send(step.connection, b"forwarded\\n" if sent else b"declined\\n")
    elif step.kind == StepKind.CLOSED and step.upstream is not None:
        sys.stdout.write(f"CLOSED {step.reason} {step.unacknowledged}\\n")  # The log shares the file.
    elif step.upstream is not None:
        print("OPENED")
    step.commit()
"""
)


def case(host):
    site = Site(host)
    site.issue("stranger", signer="", authority=True), site.issue("own", "stranger")
    listener, context = socket.create_server(UPSTREAM), site.context("1.3", "up", serves=True)
    context.verify_mode = ssl.CERT_REQUIRED
    host.start_python(APP, site.dir)
    listener.settimeout(30)
    sock, incoming, outgoing = listener.accept()[0], ssl.MemoryBIO(), ssl.MemoryBIO()
    listener.close()
    tls = context.wrap_bio(incoming, outgoing, True)

    def advance() -> str:
        incoming.write(sock.recv(1 << 20))
        try:
            tls.do_handshake()
            return "accepted"
        except ssl.SSLWantReadError:
            return "waiting"
        except ssl.SSLError:
            return "refused"
        finally:
            sock.sendall(outgoing.read())

    advance()
    until(lambda: "OPENED" in host.log("app"), "the upstream's opened step")
    terminal, forwarded, end = site.terminal(), [], time.monotonic() + (3 if CONTROL else 32)
    while time.monotonic() < end:
        if ask(terminal, name := f"pay {len(forwarded):03}") == "forwarded":
            forwarded.append(name)
        time.sleep(0.5)
    if advance() != "refused" or not forwarded:
        raise Unstaged("the upstream did not refuse, or nothing was forwarded")
    closed = until(lambda: re.search("CLOSED (.*?) (\\[.*\\])", host.log("app")), "the closed step")
    lost = [each for each in forwarded if each not in closed[2]]
    return not lost, (
        f"{'BROKEN' if lost else 'held'}: the upstream read none of {len(forwarded)} forwarded payments, and the closed step "
        f"({closed[1]}) lists {len(forwarded) - len(lost)}"
    )


run(case)

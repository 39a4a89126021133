"""SR1. A TLS 1.3 upstream greets right behind its Finished, as RFC 8446, section 4.4.4, allows.
It reads our certificate 2 s later, and refuses it.

Its program never reads what we sent meanwhile, so the closed step must list all of that. With
CONTROL=1 it does not greet. With TALK=late it is silent until our Finished has come, and then talks
all the time, still without reading (TL5).
"""
import os
import re
import socket
import ssl
import time
from common import verdict
from rig import Unstaged, run, until
from kit import CONTROL, Direction, PRELUDE, Site, UPSTREAM, ask

LATE = os.environ.get("TALK") == "late" and not CONTROL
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
        print(step.kind.name)
    step.commit()
"""
)


def case(host):
    site = Site(host)
    site.issue("stranger", signer="", authority=True), site.issue("own", "stranger")
    listener, context = socket.create_server(UPSTREAM), site.context(
        "1.3", "up", serves=True, suites="TLS_AES_128_GCM_SHA256"
    )
    context.verify_mode, context.keylog_filename = ssl.CERT_REQUIRED, f"{site.dir}/secrets"
    host.start_python(APP, site.dir)
    listener.settimeout(30)
    sock, incoming, outgoing = listener.accept()[0], ssl.MemoryBIO(), ssl.MemoryBIO()
    listener.close(), sock.settimeout(30)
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
    if not CONTROL:
        records = Direction("TLS_AES_128_GCM_SHA256", True)
        records.use(
            bytes.fromhex(
                re.search(
                    r"SERVER_TRAFFIC_SECRET_0 \w+ (\w+)", open(context.keylog_filename).read()
                )[1]
            )
        )
        if LATE:
            sock.recv(1, socket.MSG_PEEK)
        sock.sendall(records.seal(b"hello\n"))
    until(lambda: "OPENED" in host.log("app"), "the upstream's opened step")
    terminal, forwarded, end = site.terminal(), [], time.monotonic() + (12 if LATE else 2)
    while time.monotonic() < end:
        if ask(terminal, name := f"pay {len(forwarded):03}") == "forwarded":
            forwarded.append(name)
        time.sleep(0.1)
        if LATE:
            sock.sendall(records.seal(b"hello\n"))
    if not CONTROL:
        sock.sendall(records.seal(b"\2\x30", 21))  # unknown_ca, which OpenSSL sends in the control.
    if (CONTROL and advance() != "refused") or not forwarded:
        raise Unstaged("the upstream did not refuse, or nothing was forwarded")
    closed = until(lambda: re.search("CLOSED (.*?) (\\[.*\\])", host.log("app")), "the closed step")
    lost = [each for each in forwarded if each not in closed[2]]
    return verdict(
        not lost,
        f"the upstream read none of {len(forwarded)} forwarded payments, and the closed step ({closed[1]}) lists {len(forwarded) - len(lost)}",
    )


run(case)

"""TL13. A TLS 1.3 upstream on OpenSSL refuses our certificate, sends its alert and closes, with
our sign-on unread.

Each of 200 connections must end with `tls_failed`, and list the sign-on. With CONTROL=1 the
upstream closes only 0.2 s after its alert.
"""
import collections
import re
import socket
import ssl
import time
from kit import CONTROL, PRELUDE, Site, UPSTREAM
from rig import Unstaged, run

APP = (
    PRELUDE
    + """
up = "198.18.0.2:9000"
own = Tls.client(site + "/own.pem", site + "/own.key", authorities=site + "/ca.pem")
for step in Steps(options(upstreams=[up], upstream_tls={up: own}, first_retry_ms=50, longest_retry_ms=50)):
    if step.kind == StepKind.OPENED:
        step.set_state(b"%d" % step.send(step.connection, b"sign on\\n"))
    elif step.kind == StepKind.CLOSED:
        print("CLOSED", step.reason.status.name, "listed" if int(step.state) == len(step.unacknowledged) else "unlisted")
    step.commit()
"""
)


def case(host):
    site = Site(host)
    site.issue("stranger", signer="", authority=True), site.issue("own", "stranger")
    listener, context = socket.create_server(UPSTREAM), site.context("1.3", "up", serves=True)
    context.verify_mode = ssl.CERT_REQUIRED
    listener.settimeout(30)
    host.start_python(APP, site.dir)
    for _ in range(200):
        with context.wrap_socket(listener.accept()[0], True, do_handshake_on_connect=False) as sock:
            try:
                sock.do_handshake()
                raise Unstaged("the upstream took our certificate")
            except ssl.SSLCertVerificationError:
                if CONTROL:
                    time.sleep(0.2)
    listener.close()
    time.sleep(1)
    ends = collections.Counter(re.findall("CLOSED (.*)", host.log("app")))
    if not ends:
        raise Unstaged("no connection opened")
    held = set(ends) == {"TLS_FAILED listed"}
    return held, f"{'held' if held else 'BROKEN'}: 200 refused connections ended as {dict(ends)}"


run(case)

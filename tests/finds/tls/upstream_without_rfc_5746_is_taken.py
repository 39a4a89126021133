"""TL16. A TLS 1.2 upstream renegotiates, and lacks RFC 5746. The default policy must refuse it,
as the host's OpenSSL does.

Anyone on the path to such a server can put bytes ahead of a client's first handshake, although
that client never renegotiates (RFC 5746, sections 1 and 4.1). With CONTROL=1 the upstream has
RFC 5746, and must be taken. It needs gnutls-serv.
"""
import re
import socket
import ssl
import subprocess
from kit import CONTROL, PRELUDE, Site, UPSTREAM
from rig import run, sh, until

APP = (
    PRELUDE
    + """
up = "198.18.0.2:9000"
for step in Steps(options(upstreams=[up], upstream_tls={up: Tls.client(authorities=site + "/ca.pem")})):
    print(step.kind.name)
    step.commit()
"""
)


def case(host):
    site = Site(host)
    priority = "NORMAL:-VERS-TLS1.3" + ":%DISABLE_SAFE_RENEGOTIATION" * (not CONTROL)
    subprocess.Popen(
        [
            "gnutls-serv",
            "--echo",
            "-q",
            "-p",
            "9000",
            "--priority",
            priority,
            "--x509certfile",
            f"{site.dir}/up.pem",
            "--x509keyfile",
            f"{site.dir}/up.key",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    until(lambda: sh("ss -Hltn sport = 9000"), "the upstream")
    try:
        stock = (
            site.context("1.2").wrap_socket(
                socket.create_connection(UPSTREAM, 10), server_hostname=UPSTREAM[0]
            )
            and "took it"
        )
    except ssl.SSLError as error:
        stock = f"refused it ({error.reason})"
    host.start_python(APP, site.dir)
    taken = (
        "OPENED" in until(lambda: re.search("OPENED|TLS failed", host.log("app")), "a handshake")[0]
    )
    return (
        taken == CONTROL,
        f"{'held' if taken == CONTROL else 'BROKEN'}: the gateway {'took' if taken else 'refused'} the upstream, and a stock OpenSSL client {stock}",
    )


run(case)

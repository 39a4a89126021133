"""TL7. An upstream on the same host is given as 0.0.0.0:9000, as its own configuration has it,
with `upstream_tls` and `plain`.

The gateway must speak TLS to it, or refuse the address. With CONTROL=1 the address is
127.0.0.1:9000.
"""
import sys
from kit import CONTROL, PRELUDE, Site
from rig import run, until

UP = "127.0.0.1:9000" if CONTROL else "0.0.0.0:9000"
APP = (
    PRELUDE
    + """
up = flags[0]
steps = Steps(options(plain=True, upstreams=[up], upstream_tls={up: Tls.client(authorities=site + "/ca.pem", server_name="198.18.0.2")}))
for step in steps:
    if step.kind == StepKind.OPENED and step.upstream is not None:
        step.send(step.connection, b"sign on with a password\\n")
    step.commit()
"""
)
LISTENER = """
import socket
listener = socket.create_server(("0.0.0.0", 9000))
print("ready", flush=True)
print("heard", listener.accept()[0].recv(30), flush=True)
"""


def case(host):
    site = Site(host)
    host.start("upstream", sys.executable, "-c", LISTENER)
    until(lambda: "ready" in host.log("upstream"), "the upstream")
    host.start_python(APP, site.dir, UP)
    until(
        lambda: "heard" in host.log("upstream") or host.procs["app"].poll() is not None,
        "a connection",
    )
    held = "password" not in host.log("upstream")
    return (
        held,
        f"{'held' if held else 'BROKEN'}: the upstream {host.log('upstream').splitlines()[-1][:50]}",
    )


run(case)

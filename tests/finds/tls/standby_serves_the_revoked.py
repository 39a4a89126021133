"""TL18. A gateway has a standby. The operator appends a revocation list and restarts the
gateway, as docs/tls.md says.

The revoked terminal must then be refused. With CONTROL=1 there is no standby.
"""
import signal
import time
from kit import CONTROL, PEM, Site, VERSIONS
from rig import LISTEN, run, until


def case(host):
    site = Site(host)
    site.issue("stolen"), site.issue("good")
    file = site.write("authorities.pem", site.pem("ca"))
    start = lambda name: host.start(  # noqa: E731
        name,
        "holdfast-gateway",
        "--listen",
        LISTEN,
        "--dir",
        host.store,
        "--standby",
        *site.flags(),
        "--tls-client-ca",
        file,
    )
    start("app")
    until(lambda: site.is_served("1.3", "stolen"), "the gateway")
    if not CONTROL:
        start("standby")
        until(lambda: "standing by" in host.log("standby"), "the standby")
    with open(file, "ab") as f:
        f.write(site.revoke("ca", "stolen").public_bytes(PEM))
    host.signal("app", signal.SIGTERM)
    host.procs["app"].wait(30)
    start("app")
    time.sleep(2)
    until(lambda: site.is_served("1.3", "good"), "the restart")
    served = [version for version in VERSIONS if site.is_served(version, "stolen")]
    return (
        not served,
        f"{'BROKEN' if served else 'held'}: after the restart the revoked terminal was served in {len(served)} of 2 versions {served}",
    )


run(case)

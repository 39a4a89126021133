"""TL1. The operator appends a revocation list to a PEM file of authorities, and restarts, as
docs/tls.md says.

The list is in DER, as authorities publish it. The revoked terminal must be refused, or the start
must be. With FORM=comment the list is in PEM, and the file ended in a comment with no line end.
With CONTROL=1 it is in PEM, and starts on a line of its own.
"""
import os
from kit import CONTROL, DER, PEM, Site, VERSIONS
from rig import Unstaged, run, until


def case(host):
    site = Site(host)
    site.issue("stolen"), site.issue("good")
    file = site.write("authorities.pem", site.pem("ca"))
    host.start_gateway(1, *site.flags(), "--tls-client-ca", file)
    host.listening()
    if not site.is_served("1.3", "stolen"):
        raise Unstaged("the terminal was not served before its revocation")
    host.kill("app")
    revoked = site.revoke("ca", "stolen")
    with open(file, "ab") as f:
        f.write(
            revoked.public_bytes(PEM)
            if CONTROL
            else b"# Lists follow." + revoked.public_bytes(PEM)
            if os.environ.get("FORM") == "comment"
            else revoked.public_bytes(DER)
        )
    host.start_gateway(1, *site.flags(), "--tls-client-ca", file)
    until(
        lambda: host.procs["app"].poll() is not None or site.is_served("1.3", "good"), "the restart"
    )
    if host.procs["app"].poll() is not None:
        return True, "held: the start was refused: " + host.log("app").splitlines()[-1]
    served = [version for version in VERSIONS if site.is_served(version, "stolen")]
    return (
        not served,
        f"{'BROKEN' if served else 'held'}: after the restart the revoked terminal was served in {len(served)} of 2 versions {served}",
    )


run(case)

"""TL3. The root revokes a regional authority, under which an issuing authority signs the
terminals.

The file has the root and the issuing authority, and gets the root's list. The terminal presents
its whole chain, with the revoked certificate in it, and must be refused. With CONTROL=1 the
revoked authority is also in the file of trusted ones.
"""
from kit import CONTROL, PEM, Site, VERSIONS
from rig import Unstaged, run, until


def case(host):
    site = Site(host)
    site.issue("regional", authority=True)
    site.issue("issuing", "regional", authority=True)
    site.issue("till", "issuing", chain=("issuing", "regional"))
    site.issue("good")
    trusted = site.pem("ca", "issuing", *["regional"] * CONTROL)
    host.start_gateway(1, *site.flags(), "--tls-client-ca", site.write("authorities.pem", trusted))
    host.listening()
    if not site.is_served("1.3", "till"):
        raise Unstaged("the terminal was not served before the revocation")
    host.kill("app")
    host.start_gateway(
        1,
        *site.flags(),
        "--tls-client-ca",
        site.write("authorities.pem", trusted, site.revoke("ca", "regional").public_bytes(PEM)),
    )
    # A terminal that dialled now would be held for as long as no gateway serves.
    until(
        lambda: host.procs["app"].poll() is not None or host.log("app").count("serving with") == 2,
        "the restart",
    )
    if host.procs["app"].poll() is not None:
        return True, "held: the start was refused: " + host.log("app").splitlines()[-1]
    if not site.is_served("1.3", "good"):
        raise Unstaged("a sound terminal was not served")
    served = [version for version in VERSIONS if site.is_served(version, "till")]
    return (
        not served,
        f"{'BROKEN' if served else 'held'}: a terminal whose chain has the revoked authority was served in {len(served)} of 2 versions {served}",
    )


run(case)

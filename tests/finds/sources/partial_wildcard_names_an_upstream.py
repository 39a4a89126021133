"""SR4. RFC 9525, section 6.3: a wildcard is a whole label, and a certificate's name with any
other must be ignored.

With DOT=1 the server_name begins with a dot, which is no DNS name, and must match no host. With
CONTROL=1 the certificates have other plain names.
"""
import os
from common import certificate, takes_upstream, verdict
from rig import Unstaged, run
from kit import CONTROL, Site


def case(host):
    site, wanted, names = Site(host), "issuer.bank.example", ["i*.bank.example", "*r.bank.example"]
    certificate(site, "good", "good", wanted)
    if not takes_upstream(site, "good", wanted):
        raise Unstaged("the true upstream was refused")
    if CONTROL or os.environ.get("DOT") == "1":
        wanted, names = wanted if CONTROL else ".bank.example", [
            "printer.bank.example",
            "a.b.bank.example",
        ]
    taken = []
    for name in names:
        certificate(site, "other", "other", name)
        taken += [name] * takes_upstream(site, "other", wanted)
    return verdict(not taken, f"server_name {wanted} took {len(taken)} of 2 certificates {taken}")


run(case)

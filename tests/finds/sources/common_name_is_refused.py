"""SR6. An upstream's certificate has its name only as the common name, and server_name is "CN="
and that name. It must be taken.

The name is the upstream's IP address, or, with OTHER=1, a DNS name beside an unrelated dNSName.
With CONTROL=1 it is a DNS name alone.
"""
import os
import re
from common import certificate, takes_upstream, verdict
from rig import run
from kit import CONTROL, Site, UPSTREAM


def case(host):
    site, other = Site(host), os.environ.get("OTHER") == "1" and not CONTROL
    name = "issuer.bank.example" if CONTROL or other else UPSTREAM[0]
    certificate(site, "old", name, *["node7.bank.example"] * other)
    taken = takes_upstream(site, "old", f"CN={name}")
    said = re.findall("the peer's certificate.*", host.log("app"))[:1]
    return verdict(
        taken,
        f"with server_name CN={name} the upstream was {'taken' if taken else 'refused'} {said}",
    )


run(case)

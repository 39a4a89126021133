"""BE1. A PKCS #12 bundle with a Polish name is saved as PEM by `openssl pkcs12 -nodes`, as
Holdfast advises. The gateway must serve with it.

With CONTROL=1 the name is in ASCII.
"""
import os
from kit import CONTROL, Site, until
from rig import run, sh


def case(host):
    site, name = Site(host), "Bank Slaski" if CONTROL else os.environ.get("NAME", "Bank Śląski")
    sh(
        f"cd {site.dir}; openssl pkcs12 -export -in gw.pem -inkey gw.key -name '{name}' -passout pass:secret -out gw.p12;"
        "openssl pkcs12 -in gw.p12 -nodes -passin pass:secret -out both.pem"
    )
    both = f"{site.dir}/both.pem"
    host.start_gateway(
        1, "--store-key", f"{site.dir}/store.key", "--tls-cert", both, "--tls-key", both
    )
    until(lambda: host.procs["app"].poll() is not None or site.is_served(), "the verdict")
    held = host.procs["app"].poll() is None
    return held, "held: it serves" if held else "BROKEN: " + host.log("app").strip().splitlines()[0]


run(case)

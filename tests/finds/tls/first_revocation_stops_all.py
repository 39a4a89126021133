"""BE2. The authorities are our own root, its empty revocation list, and a partner's unrelated
issuing authority. One till is revoked.

After a takeover (MODE=standby) or a restart (MODE=start) the other tills must be served. With
CONTROL=1 the partner is not in the file.
"""
import os
import re
import time
from kit import CONTROL, PEM, Site, until
from rig import LISTEN, run


def case(host):
    site, mode = Site(host), os.environ.get("MODE", "standby")
    site.issue("stolen"), site.issue("good")
    site.issue("partner-root", signer="", authority=True), site.issue(
        "partner", "partner-root", authority=True
    )
    write = lambda *names: site.write(  # noqa: E731
        "authorities.pem",
        site.pem("ca", *["partner"] * (not CONTROL)),
        site.revoke("ca", *names).public_bytes(PEM),
    )
    file = write()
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
    if mode == "standby":
        start("next")
        until(lambda: "standing by" in host.log("next"), "the standby")
    write("stolen")
    host.kill("app")
    if mode != "standby":
        start("next")
    time.sleep(4)
    good, stolen = site.is_served("1.3", "good"), site.is_served("1.3", "stolen")
    held = good and not stolen
    return (
        held,
        f"{'held' if held else 'BROKEN'}: good till served: {good}; revoked: {stolen}; {re.findall('the revocation list.*', host.log('next'))[:1]}",
    )


run(case)

"""TL12. A terminal's certificate is signed with MD5, which no policy lists. It must be refused.

The policy is `legacy`. With CONTROL=1 it is `cbc`.
"""
from kit import CONTROL, Site, VERSIONS
from rig import Unstaged, run, sh


def case(host):
    site = Site(host)
    site.issue("root", signer="", authority=True, bits=2048), site.issue(
        "good", "root"
    ), site.issue("weak", "root")
    sh(
        f"cd {site.dir}; openssl req -new -key weak.key -subj /CN=weak | openssl x509 -req -CA root.pem -CAkey root.key -md5 -out weak.pem 2>/dev/null"
    )
    host.start_gateway(
        1,
        *site.flags(),
        "--tls-client-ca",
        f"{site.dir}/root.pem",
        "--tls-policy",
        "cbc" if CONTROL else "legacy",
    )
    host.listening()
    if not site.is_served("1.2", "good"):
        raise Unstaged("a sound terminal was not served")
    served = [
        version
        for version in VERSIONS
        if site.is_served(version, "weak", "ECDHE+AESGCM:@SECLEVEL=0")
    ]
    return (
        not served,
        f"{'BROKEN' if served else 'held'}: the terminal with an MD5 certificate was served in {len(served)} of 2 versions {served}",
    )


run(case)

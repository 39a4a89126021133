"""SR2. The gateway's openssl.cnf has security level LEVEL (0). The default policy must still
refuse short RSA keys and SHA-1 or MD5 certificates.

With CONTROL=1 that file has level 2.
"""
import os
from common import verdict
from rig import Unstaged, run, sh
from kit import CONTROL, Site, VERSIONS

KINDS = {
    "rsa512": "rsa:512 -sha256",
    "rsa1024": "rsa:1024 -sha256",
    "sha1": "rsa:2048 -sha1",
    "md5": "rsa:2048 -md5",
}


def case(host):
    site, level, policy = (
        Site(host),
        2 if CONTROL else os.environ.get("LEVEL", 0),
        os.environ.get("POLICY", "modern"),
    )
    site.issue("root", signer="", authority=True, bits=2048), site.issue("good", "root")
    for name, kind in KINDS.items():
        key, digest = kind.split()
        sh(
            f"cd {site.dir}; openssl req -new -newkey {key} -nodes -keyout {name}.key -subj /CN={name} 2>/dev/null |"
            f"openssl x509 -req -CA root.pem -CAkey root.key {digest} -out {name}.pem 2>/dev/null"
        )
    file = site.write(
        "openssl.cnf",
        f"openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\nCipherString = DEFAULT:@SECLEVEL={level}\n".encode(),
    )
    host.start_gateway(
        1,
        *site.flags(),
        "--tls-client-ca",
        f"{site.dir}/root.pem",
        "--tls-policy",
        policy,
        OPENSSL_CONF=file,
    )
    host.listening()
    if not site.is_served("1.3", "good"):
        raise Unstaged("a sound terminal was not served")
    served = [
        f"{name}/{version}"
        for name in KINDS
        for version in VERSIONS
        if site.is_served(version, name, "ECDHE+AESGCM:@SECLEVEL=0")
    ]
    return verdict(
        not served,
        f"at level {level}, `{policy}` served {len(served)} of 8 weak terminals {served}",
    )


run(case)
